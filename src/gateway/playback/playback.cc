#include "gateway/playback/playback.h"

#include "auth/credentials.h"
#include "base/task_completion.h"
#include "gateway/playback/segment_index.h"
#include "protocol/gateway_lease.h"

namespace stripecast {
namespace {

using enum GatewayCapacity::Claimant;
using enum StreamAccess::Restart;

constexpr Duration kUnusedTimeout = 30s;
constexpr Duration kPlayerTimeout = 60s;
constexpr Duration kPausedPlayerTimeout = 30min;
// A reservation outlasts the nodes' hold by the head-ends' reconnect_grace_s, which has this default.
constexpr Duration kReconnectGrace = 30s;
// Outlasts a round of the owner's polls.
constexpr Duration kMinHold = 2s;
// A hold is renewed once it has less than half of this left, or falls short of the downloaded media.
constexpr Duration kHoldStep = 8s;
// See SegmentReader.
constexpr Duration kMaxRequestGap = 4s;
// The gateway does not see what a player behind a CDN has downloaded, and assumes this much unplayed media.
constexpr Duration kAssumedCdnBuffer = 2min;
// A player that stops also aborts its downloads, but the stop can overtake such a request and the end of its
// connection. For this long after a stop, a download therefore waits instead of admitting the stream again.
constexpr Duration kStopSettleDelay = 1s;
constexpr size_t kMaxRequestCount = 64;
// Stands for a manifest or a segment map that is written only after its turn on the link.
constexpr int64_t kAssumedManifestLength = 64 << 10;

}  // namespace

Playback::Playback(const PlaybackContext& context, proto::PlaybackClaims claims, Quota& url_quota,
                   uint32_t max_playbacks_per_url)
    : context_(context),
      loop_(context.runtime.loop),
      claims_(std::move(claims)),
      delivery_(ReadUnverifiedTicket(claims_.ticket()).value_or(proto::Ticket()).delivery()),
      url_quota_(url_quota),
      max_playbacks_per_url_(max_playbacks_per_url),
      waiter_(loop_),
      access_(
          context, claims_, waiter_, [this] { return positions_.GetPosition(); },
          std::bind_front(&Playback::CheckRestart, this), max_playbacks_per_url),
      reader_(context, access_, waiter_, claims_.stream_id(), delivery_),
      positions_(loop_, claims_.resume_epoch(), access_, waiter_),
      use_time_(loop_.Now()) {}

Playback::~Playback() {
  if (experience_) experience_->LogRecord(/*is_closed=*/positions_.GetPlayerState() == PlayerState::kStopped);
}

template <typename T>
void Playback::RunRequest(AbortFlag is_aborted, Completion<T> done, auto make_task) {
  // A request whose player has left must not claim the playback from the gateway that serves it now.
  if (*is_aborted && !has_reservation()) return done(MakeAbortError());
  if (requests_.running_count() >= kMaxRequestCount)
    return done(MakeError(ErrorCode::kUnavailable, "{} requests of the playback are waiting", kMaxRequestCount));
  requests_.AddTask(ReportCompletion(make_task(RequestScope{std::move(is_aborted), loop_.Now()}), std::move(done)));
}

void Playback::Start(const StreamGrant& grant, GatewayReservation reservation, AbortFlag is_aborted,
                     Completion<PlaybackMedia*> done) {
  reservation_ = std::move(reservation);
  RecordRequest();
  access_.AdoptGrant(grant);
  RunRequest(std::move(is_aborted), std::move(done), std::bind_front(&Playback::RunStart, this));
}

void Playback::OpenMedia(AbortFlag is_aborted, Completion<PlaybackMedia*> done) {
  RunRequest(std::move(is_aborted), std::move(done), std::bind_front(&Playback::RunOpen, this));
}

void Playback::AuthorizeEdge(Duration lifetime, AbortFlag is_aborted, Completion<PlaybackMedia*> done) {
  RunRequest(std::move(is_aborted), std::move(done),
             [this, lifetime](RequestScope scope) { return RunAuthorization(std::move(scope), lifetime); });
}

void Playback::InspectMedia(AbortFlag is_aborted, Completion<PlaybackMedia*> done) {
  RunRequest(std::move(is_aborted), std::move(done),
             [this](RequestScope scope) { return AcquireMedia(std::move(scope), &StreamAccess::Identify, {kNever}); });
}

void Playback::ReadFile(std::string path, const proto::PlaybackClaims& token, std::optional<Cmcd> cmcd,
                        AbortFlag is_aborted, Completion<File> done) {
  RunRequest(std::move(is_aborted), std::move(done), [&](RequestScope scope) {
    return RunRead(std::move(scope), std::move(path), token, cmcd, /*is_head=*/false);
  });
}

void Playback::InspectFile(std::string path, const proto::PlaybackClaims& token, AbortFlag is_aborted,
                           Completion<File> done) {
  RunRequest(std::move(is_aborted), std::move(done), [&](RequestScope scope) {
    return RunRead(std::move(scope), std::move(path), token, std::nullopt, /*is_head=*/true);
  });
}

void Playback::ReportPosition(const PlayerReport& report, Completion<> done) {
  // A numbered stop counts even if its player has left, as a closed page has.
  const bool outlives_connection = report.sequence && report.state == PlayerState::kStopped;
  const AbortFlag is_aborted = outlives_connection ? std::make_shared<std::atomic<bool>>(false) : report.is_aborted;
  RunRequest(is_aborted, std::move(done), [&](RequestScope scope) { return RunReport(std::move(scope), report); });
}

Task<PlaybackMedia*> Playback::AcquireMedia(RequestScope scope, decltype(&StreamAccess::Authorize) acquire,
                                            StreamAccess::Need need) {
  while (true) {
    const Result<> acquired = co_await (access_.*acquire)(scope, need);
    if (!acquired) co_return ForwardError(acquired);
    // The stream was active after the download was requested, so a stop during the load of the media is the later one.
    if (need.restart == kWithRetry) need.restart = kNever;
    const Task<MediaHandle> load = access_.LoadMedia(scope);
    const bool has_waited = !load.IsDone();
    const Result<MediaHandle> media = co_await load;
    if (!media) co_return ForwardError(media);
    if (*media && !has_waited) co_return media->get();
  }
}

Task<PlaybackMedia*> Playback::Open(RequestScope scope, StreamAccess::Need need) {
  while (loop_.Now() < GetStopSettleTime()) {
    const Result<> woken = co_await waiter_.Wait(scope, "the player has stopped", GetStopSettleTime());
    if (!woken) co_return ForwardError(woken);
  }
  const bool had_reservation = has_reservation();
  Result<> reserved = ReserveUrl();
  if (reserved) reserved = ReserveCapacity();
  Result<PlaybackMedia*> media = reserved ? Result<PlaybackMedia*>() : ForwardError(reserved);
  if (reserved) {
    RecordRequest();
    media = co_await AcquireMedia(std::move(scope), &StreamAccess::Authorize, need);
  }
  if (!media && (!had_reservation || media.error().code == ErrorCode::kPermissionDenied)) ReleaseGateway();
  // A concurrent request may have failed.
  if (media && !has_reservation() && ReserveUrl() && !ReserveCapacity()) ReleaseGateway();
  co_return media;
}

Task<PlaybackMedia*> Playback::RunStart(RequestScope scope) {
  const StreamAccess::Need need{kOnce};
  for (bool is_use_stored = claims_.link().account().empty();;) {
    const Result<PlaybackMedia*> media = co_await AcquireMedia(scope, &StreamAccess::Authorize, need);
    if (!media) ReleaseGateway();
    if (!media || is_use_stored) co_return media;
    const Result<bool> stored = co_await positions_.StoreUse(scope);
    if (!stored) co_return ForwardError(stored);
    is_use_stored = *stored;
  }
}

Task<PlaybackMedia*> Playback::RunOpen(RequestScope scope) {
  TransferQueue& link = context_.capacity.GetLinkQueue(loop_.Now());
  const TransferQueue::Transfer transfer{.byte_count = kAssumedManifestLength, .client_id = claims_.link().link_id()};
  const Result<> has_turn = co_await waiter_.AwaitTurn(scope, "the gateway's link is busy", link, transfer);
  if (!has_turn) co_return ForwardError(has_turn);
  const StreamAccess::Need need{kOnce};
  const Result<PlaybackMedia*> media = co_await Open(std::move(scope), need);
  link.Charge(-kAssumedManifestLength, loop_.Now());  // The response is charged with its own length.
  co_return media;
}

Task<PlaybackMedia*> Playback::RunAuthorization(RequestScope scope, Duration lifetime) {
  const StreamAccess::Need need{kWithRetry};
  const Result<PlaybackMedia*> media = co_await Open(std::move(scope), need);
  if (!media) co_return media;
  media_end_time_ = loop_.Now() + lifetime + kAssumedCdnBuffer;
  download_end_time_ = loop_.Now() + lifetime + kMaxSegmentDuration;
  RenewHold();
  StoreDownloadState(/*has_finished=*/false);
  positions_.StoreDownload(proto::ViewingSample::AUTHORIZATION, {}, lifetime);
  co_return media;
}

Task<Playback::File> Playback::RunRead(RequestScope scope, std::string path, proto::PlaybackClaims token,
                                       std::optional<Cmcd> cmcd, bool is_head) {
  StreamAccess::Need need{is_head ? kNever : kWithRetry};
  const Task<PlaybackMedia*> first_open =
      is_head ? AcquireMedia(scope, &StreamAccess::Authorize, need) : Open(scope, need);
  for (Result<PlaybackMedia*> opened = co_await first_open;;
       opened = co_await AcquireMedia(scope, &StreamAccess::Authorize, need)) {
    if (!opened) co_return ForwardError(opened);
    const MediaHandle media = access_.media();
    if (const Result<> checked = CheckSegmentIndexes(media->files.presentation(), token); !checked)
      co_return ForwardError(checked);
    Result<FilePlan> plan = media->files.PlanFile(path, token);
    if (!plan) co_return ForwardError(plan);
    File file{plan->content_type, std::move(plan->body), std::nullopt, plan->is_immutable};
    if (!plan->units && is_head) co_return file;
    if (!plan->units) {
      Result<> permitted = co_await AwaitLinkTurn(scope, *plan, file);
      need.restart = kNever;
      if (permitted) permitted = co_await access_.Authorize(scope, need);
      if (!permitted) co_return ForwardError(permitted);
      co_return file;
    }

    const bool is_cdn = delivery_ == proto::Ticket::CDN;
    if (is_cdn && plan->rendition != nullptr && !plan->is_immutable)
      co_return MakeError(ErrorCode::kNotFound, "the playback is for a CDN; use the URLs that its manifests list");
    // A CDN's cache misses say nothing about its player's progress.
    const bool shows_progress = plan->is_video && !is_cdn && !is_head;
    if (shows_progress) RecordVideoRequest(scope, *plan, cmcd);
    Result<BufferList> units = co_await reader_.ReadUnits(scope, *media, *plan, GetBitrate());
    need.restart = kNever;
    if (!units &&
        (units.error().code == ErrorCode::kStaleTicket || units.error().code == ErrorCode::kUnauthenticated)) {
      access_.DistrustTicket(units.error());
      const Result<> woken = co_await waiter_.Wait(scope, units.error().message);
      if (!woken) co_return ForwardError(woken);
      continue;
    }
    if (units) units = media->files.AssembleFile(*plan, std::move(*units));
    if (!units) co_return ForwardError(units);
    file.body = std::move(*units);
    if (!is_head) {
      const Result<> has_turn = co_await AwaitLinkTurn(scope, *plan, file);
      if (!has_turn) co_return ForwardError(has_turn);
    }
    // The stream may have been revoked meanwhile, and a cache hit has asked no node.
    const Result<> authorized = co_await access_.Authorize(scope, need);
    if (!authorized) co_return ForwardError(authorized);
    if (shows_progress) {
      const Timeline& timeline = plan->rendition->timeline;
      const Duration start_time = timeline.GetStartTime(plan->first_unit);
      const Duration end_time = timeline.GetEndTime(plan->units->last);
      const bool is_last = plan->units->last >= plan->rendition->tracks[kVideoTrack].segments.back().last_unit;
      RecordSegment(start_time, end_time);
      StoreDownloadState(is_last);
      positions_.StoreDownload(is_last ? proto::ViewingSample::LAST_SEGMENT : proto::ViewingSample::SEGMENT, end_time,
                               end_time - start_time);
    }
    if (plan->rendition != nullptr ||
        plan->is_preview) {  // Within a title version, the bytes of a track and a unit never change.
      const std::string name = fmt::format("{}/{}/{}/{}-{}", claims_.title_id(), claims_.title_version(),
                                           FormatTrackName(plan->track), plan->first_unit, plan->units->last);
      file.entity_tag = ComputeChecksum(AsBytes(name));
    }
    co_return file;
  }
}

Task<> Playback::AwaitLinkTurn(const RequestScope& scope, const FilePlan& plan, File& file) {
  const TimePoint now = loop_.Now();
  for (const Buffer& part : file.body) file.charged_byte_count += part.size();
  // No reservation covers the size of a playlist or of cues, so those have no deadline.
  TransferQueue::Transfer transfer{.byte_count = file.charged_byte_count, .client_id = claims_.link().link_id()};
  PlayoutClock& clock = plan.is_video ? video_clock_ : audio_clock_;
  std::optional<Duration> duration;
  if (plan.units && (plan.is_preview || delivery_ == proto::Ticket::DOWNLOAD)) {
    transfer.deadline = now + PlayoutClock::kMaxSlack;
  } else if (plan.units && plan.rendition != nullptr) {
    const Duration start_time = plan.rendition->timeline.GetStartTime(plan.first_unit);
    duration = plan.rendition->timeline.GetEndTime(plan.units->last) - start_time;
    transfer.deadline = clock.ScheduleSegment(start_time, start_time + *duration, now, scope.is_aborted);
    // The gateway sees only some of these players' requests. A loader asks it only as a last resort.
    if (delivery_ == proto::Ticket::CDN) transfer.deadline = now + PlayoutClock::kStartSlack;
    if (delivery_ == proto::Ticket::DIRECT) transfer.deadline = now;
  }
  const Result<> has_turn =
      co_await waiter_.AwaitTurn(scope, "the gateway's link is busy", context_.capacity.GetLinkQueue(now), transfer);
  if (has_turn && duration) clock.RecordSend(*duration, loop_.Now());
  co_return has_turn;
}

Task<> Playback::RunReport(RequestScope scope, PlayerReport report) {
  if (report.sequence && positions_.latest_report() && !positions_.latest_report()->sequence) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "an earlier report of the playback had no \"sequence\"; send it in all or none");
  }
  // The player may have sent later reports since it gave up, here or to another gateway. Only a sequence tells that.
  if (*report.is_aborted && !report.sequence) co_return MakeAbortError();
  const bool was_open = has_reservation();
  const auto make_outdated_error = [this] {
    return MakeError(ErrorCode::kAlreadyExists, "stream {} has a report with a higher sequence",
                     FormatId(StreamId{claims_.stream_id()}));
  };
  const std::optional<PlayerState> previous_state = positions_.GetPlayerState();
  positions_.AddReport(report);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const PlayerReport latest = *positions_.latest_report();
    const bool is_stop = latest.state == PlayerState::kStopped;
    if (is_stop) {
      access_.RecordStop();
    } else if (is_first_attempt) {
      if (const Result<> reserved = ReserveUrl(); !reserved) co_return reserved;
      // A report transfers no media, so it is stored even if the gateway is full.
      std::ignore = ReserveCapacity();
      if (previous_state != latest.state) use_time_ = loop_.Now();
      RecordRequest();
    }
    const StreamAccess::Need need{is_stop ? kForStop : kOnce, latest.sequence, /*is_for_report=*/true};
    Result<PlaybackMedia*> media = co_await AcquireMedia(scope, &StreamAccess::Authorize, need);
    if (media && !was_open && is_first_attempt && positions_.IsOutdated(latest)) media = make_outdated_error();
    if (!media && (!was_open || media.error().code == ErrorCode::kPermissionDenied)) ReleaseGateway();
    if (!media) co_return ForwardError(media);
    // A later report has arrived meanwhile, which may need another lease.
    if (latest.Precedes(*positions_.latest_report())) continue;

    if (experience_) experience_->RecordState(latest.viewing_state, latest.presentation_time);
    const Result<bool> is_stored = co_await positions_.StoreLatestReport(scope, (*media)->GetTimingRendition());
    if (!is_stored) co_return ForwardError(is_stored);
    if (!*is_stored) continue;
    if (positions_.GetPlayerState() == PlayerState::kStopped) ReleaseGateway();
    co_return {};
  }
}

Result<> Playback::ReserveUrl() {
  if (!reservation_.url) reservation_.url = url_quota_.TryReserve(1, max_playbacks_per_url_, claims_.link().link_id());
  return reservation_.url ? Result<>() : MakeUrlLimitError(max_playbacks_per_url_);
}

Result<> Playback::ReserveCapacity() {
  if (reservation_.capacity) return {};
  auto capacity = context_.capacity.ReservePlayback(GetBitrate(), delivery_, claimant_);
  if (!capacity) return ForwardError(capacity);
  reservation_.capacity = std::move(*capacity);
  is_takeover_pending_ = std::exchange(claimant_, kAdmittedPlayback) == kAdmittedPlayback;
  return {};
}

void Playback::CheckRestart(StreamAccess::Need need, Completion<> done) {
  const std::shared_ptr<StreamLease>& lease = access_.lease();
  const bool has_ended = lease && lease->refusal() && lease->refusal()->code == ErrorCode::kStaleTicket;
  const Result<> reserved = ReserveCapacity();
  if (has_ended) is_takeover_pending_ = false;
  auto finish = lifetime_.Bind([this, need, has_ended, done = std::move(done)](const Result<>& checked) mutable {
    if (!checked && need.is_for_report && has_ended) {
      reservation_.capacity.reset();
      claimant_ = kNewPlayback;
    }
    done(need.is_for_report ? Result<>() : checked);
  });
  reserved ? context_.capacity.ConfirmNewPlayback(GetBitrate(), delivery_, loop_, std::move(finish)) : finish(reserved);
}

double Playback::GetPausedRate() const {
  const bool may_be_silent = reservation_.capacity && GetExpiryTime() > loop_.Now() + (2 * kPlayerTimeout);
  return may_be_silent && delivery_ != proto::Ticket::CDN ? GetGatewayShare(delivery_) * GetBitrate() : 0;
}

void Playback::ReserveFullRate() {
  if (delivery_ != proto::Ticket::DIRECT) return;
  auto capacity = context_.capacity.ReservePlayback(GetBitrate(), proto::Ticket::GATEWAY,
                                                    GatewayCapacity::Claimant::kAdmittedPlayback);
  if (!capacity) return;
  delivery_ = proto::Ticket::GATEWAY;
  reader_.UseFullRate();
  if (reservation_.capacity) reservation_.capacity = std::move(*capacity);
}

void Playback::RecordRequest() {
  if (!experience_) experience_.emplace(context_.runtime, claims_);
  // Further requests do not extend a pause, just as they do not at the head-ends.
  if (positions_.GetPlayerState() != PlayerState::kPaused) use_time_ = loop_.Now();
  if (const auto& lease = access_.lease(); lease && lease->is_served_elsewhere()) {
    positions_.ForgetProgress();
    use_time_ = loop_.Now();
    hold_end_time_ = {};
  }
  if (hold_end_time_ <= loop_.Now()) access_.HoldStream(hold_end_time_ = loop_.Now() + kMinHold);
}

void Playback::RecordVideoRequest(const RequestScope& scope, const FilePlan& plan, const std::optional<Cmcd>& cmcd) {
  const Timeline& timeline = plan.rendition->timeline;
  // The player may have sent later requests since it gave this one up.
  if (cmcd && *scope.is_aborted) return;
  experience_->RecordVideoRequest(timeline.GetStartTime(plan.first_unit), timeline.GetEndTime(plan.units->last), cmcd);
  if (!cmcd) return;
  const std::vector<Segment>& segments = plan.rendition->tracks[kVideoTrack].segments;
  const auto segment = std::ranges::lower_bound(segments, plan.first_unit, {}, &Segment::last_unit);
  prefetch_detector_.RecordRequest(segment - segments.begin(), cmcd->buffer_length.value_or(0s) == 0s);
  StreamLease& lease = *access_.lease();
  if (prefetch_detector_.depth() > PrefetchDetector::kMinDepth) lease.RaisePrefetchDepth(prefetch_detector_.depth());
  if (!cmcd->buffer_length) return;
  const ptrdiff_t depth = std::max<ptrdiff_t>(prefetch_detector_.depth(), lease.prefetch_depth());
  const UnitIndex unit = std::ranges::prev(segment, depth, segments.begin())->first_unit;
  positions_.StoreEstimate(
      plan.rendition->ConvertToPresentationTime(timeline.GetStartTime(unit)) - *cmcd->buffer_length, scope.start_time,
      access_.media()->GetTimingRendition());
}

void Playback::RecordSegment(Duration start_time, Duration end_time) {
  const TimePoint now = loop_.Now();
  experience_->RecordVideoResponse(end_time);
  if (!media_end_time_) {
    // The player still has what an earlier gateway has sent.
    media_end_time_ = access_.lease()->inherited_hold_end_time() - (kPlayerTimeout - kReconnectGrace);
    served_end_time_ = start_time;
  } else if (start_time > served_end_time_ + kMaxRequestGap || end_time < served_end_time_ - (*media_end_time_ - now)) {
    media_end_time_ = now;  // A seek beyond its buffer.
    served_end_time_ = start_time;
  }
  media_end_time_ = std::max(*media_end_time_, now) + std::max<Duration>(end_time - served_end_time_, 0s);
  served_end_time_ = std::max(served_end_time_, end_time);
  RenewHold();
}

void Playback::StoreDownloadState(bool has_finished) {
  // Only max_streams depends on it.
  if (!claims_.link().account().empty()) positions_.StoreDownloadState(has_finished);
}

TimePoint Playback::GetExpiryTime() const {
  const std::optional<PlayerState> state = positions_.GetPlayerState();
  if (state) return use_time_ + (state == PlayerState::kPaused ? kPausedPlayerTimeout : kPlayerTimeout);
  // A player without reports looks the same whether it has paused, is playing from a long buffer, or has left.
  if (!media_end_time_) return use_time_ + kUnusedTimeout;
  return std::max(use_time_ + kUnusedTimeout, std::min(*media_end_time_ + kPlayerTimeout, use_time_ + kMaxStreamHold));
}

TimePoint Playback::GetStopSettleTime() const {
  const std::optional<PlayerReport>& report = positions_.latest_report();
  return report && report->state == PlayerState::kStopped ? report->receive_time + kStopSettleDelay : TimePoint::min();
}

void Playback::RenewHold() {
  const TimePoint now = loop_.Now();
  const TimePoint end_time = GetExpiryTime() - kReconnectGrace;
  if (!has_reservation() || end_time <= hold_end_time_ || end_time <= now || access_.lease()->is_served_elsewhere())
    return;
  // A player without reports may send no request for as long as its buffer lasts, so its hold must outlast this
  // gateway.
  if (!positions_.GetPlayerState()) {
    access_.HoldStream(hold_end_time_ = end_time + (kHoldStep / 2));
  } else if (hold_end_time_ < now + (kHoldStep / 2)) {
    access_.HoldStream(hold_end_time_ = std::min(end_time, now + kHoldStep));
  }
}

bool Playback::Update() {
  const bool is_idle = requests_.running_count() == 0;
  const bool has_expired = loop_.Now() >= GetExpiryTime();
  const std::shared_ptr<StreamLease> lease = access_.lease();
  const bool has_ended = !lease || (lease->refusal() && !lease->CheckValidity());
  if (is_idle && (has_expired || has_ended || lease->is_served_elsewhere())) ReleaseGateway();
  if (lease && has_reservation()) {
    // CDN playbacks share one reservation, which follows their misses.
    if (reservation_.capacity && lease->CheckValidity() && std::exchange(is_takeover_pending_, false) &&
        delivery_ != proto::Ticket::CDN)
      context_.capacity.RecordTakeover(GetGatewayShare(delivery_) * GetBitrate());
    RenewHold();
    positions_.RepeatDroppedEstimate();
    access_.RefreshTicket();
    if (loop_.Now() >= download_end_time_) StoreDownloadState(/*has_finished=*/true);
  }
  if (experience_) experience_->ExportMetrics();
  // The state of a playback that another gateway serves is kept for a while, since its requests may alternate.
  const bool may_return = !has_ended && lease->is_served_elsewhere() && loop_.Now() < use_time_ + kUnusedTimeout;
  return !is_idle || has_reservation() || may_return || loop_.Now() < GetStopSettleTime();
}

}  // namespace stripecast
