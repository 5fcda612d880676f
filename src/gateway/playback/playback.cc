#include "gateway/playback/playback.h"

#include <spdlog/spdlog.h>

#include "auth/credentials.h"

namespace stripecast {
namespace {

constexpr Duration kUnusedTimeout = 30s;
constexpr Duration kReportingPlayerTimeout = 60s;
constexpr Duration kPausedPlayerTimeout = 30min;
// A report that takes this long asks for a renewal, because the nodes may have moved.
constexpr Duration kPositionTimeout = 2s;
// Sessions that wait for a renewal do not report a revocation, so the playback looks its stream up at this interval.
constexpr Duration kFenceCheckInterval = 3s;
// A load balancer takes a much longer wait for a failure of the gateway.
constexpr Duration kWaiterTimeout = 25s;
// Longer than the longest segment.
constexpr Duration kMinInferredPause = 15s;
// Longer than a node takes to sync a position that is not durable.
constexpr Duration kSyncDelay = 600ms;
// A group that returns keeps its reservation, and a replaced title's replica, for only 30 s without a connection.
constexpr Duration kCoverageInterval = 10s;
constexpr size_t kMaxWaiterCount = 64;

template <typename Waiter>
void AddWaiter(std::vector<Waiter>& waiters, Waiter waiter) {
  if (waiters.size() < kMaxWaiterCount) return waiters.push_back(std::move(waiter));
  waiter(MakeRetryable(MakeError(ErrorCode::kUnavailable, "{} requests are waiting for the nodes", waiters.size())));
}

uint64_t GetResumeEpoch(const Admission& admission) {
  return ReadUnverifiedTicket(admission.ticket).value_or(proto::Ticket()).resume_epoch();
}

// Returns 0 unless the playback lists `rendition`.
RenditionMask GetListedBit(const proto::PlaybackClaims& claims, RenditionIndex rendition) {
  const bool is_valid = std::cmp_less(rendition, std::numeric_limits<RenditionMask>::digits);
  return is_valid ? claims.renditions() & GetRenditionBit(rendition) : 0;
}

void DescribeFiles(PresentationFiles& files, proto::PlaybackClaims& claims) {
  claims.set_duration_s(std::chrono::ceil<std::chrono::seconds>(files.presentation().GetDuration()).count());
  claims.set_has_common_audio(files.HasCommonAudio());
  for (const RenditionIndex index : files.presentation().ListRenditions()) {
    if (files.HasAllSubtitles(index))
      claims.set_subtitle_renditions(claims.subtitle_renditions() | GetRenditionBit(index));
  }
}

ApiError MakeUncoveredRenditionError() {
  return {
      {ErrorCode::kResourceExhausted, "a rendition of the playback has no capacity or no available group; retry later"},
      kRefusalRetryDelay};
}

template <typename T>
bool NeedsTakeover(const Retryable<T>& result) {
  return !result && result.error().code == ErrorCode::kNeedsTakeover;
}

}  // namespace

RenditionMask GetCoveredRenditions(const Admission& admission) {
  RenditionMask renditions = 0;
  for (const proto::RenditionGrant& grant : admission.renditions) renditions |= GetRenditionBit(grant.rendition());
  return renditions;
}

Playback::Connection::Connection(Playback& playback, Admission admission, bool is_takeover)
    : pool(playback.context_, playback.GetTitleVersion(), playback.claims_.renditions(), std::move(admission),
           is_takeover, playback) {}

Playback::Playback(PlaybackContext context, proto::PlaybackClaims claims, Reserver reserve_gateway)
    : context_(context),
      loop_(context.runtime.loop),
      claims_(std::move(claims)),
      reserve_gateway_(std::move(reserve_gateway)),
      use_time_(loop_.Now()) {}

Playback::~Playback() {
  if (experience_) experience_->LogRecord(/*is_closed=*/HasState(PlayerState::kStopped));
}

void Playback::AdoptAdmission(Admission admission, GatewayReservation reservation) {
  reservation_ = std::move(reservation);
  OpenSessions(std::move(admission), /*is_takeover=*/false);
}

void Playback::OpenFiles(AbortFlag is_aborted, FilesCallback done) {
  OpenRenditions(claims_.renditions(), claims_.has_common_audio() ? claims_.subtitle_renditions() : 0,
                 {std::move(is_aborted), std::move(done)});
}

void Playback::OpenNewPlayback(AbortFlag is_aborted, FilesCallback done) {
  OpenFiles(is_aborted, [this, is_aborted, done = std::move(done)](const Retryable<PresentationFiles*>& files) mutable {
    if (!files || claims_.link().account().empty()) return done(files);
    connection_->pool.StoreUse();
    AwaitPosition([this, is_aborted, done = std::move(done)](const Retryable<>& stored) mutable {
      stored || NeedsTakeover(stored) ? OpenFiles(is_aborted, std::move(done)) : done(std::unexpected(stored.error()));
    });
  });
}

void Playback::OpenTrack(TrackLocation location, bool is_for_playlist, AbortFlag is_aborted, FilesCallback done) {
  const RenditionMask rendition = GetListedBit(claims_, location.rendition);
  // A media playlist states the longest segment of all renditions, which those with common audio share.
  OpenRenditions(is_for_playlist && !claims_.has_common_audio() ? claims_.renditions() : rendition,
                 location.track != kVideoTrack && claims_.has_common_audio() ? claims_.renditions() : 0,
                 {std::move(is_aborted), std::move(done)});
}

TrackLocation Playback::ResolveTrack(TrackLocation location) const {
  if ((GetListedBit(claims_, location.rendition) & ~connection_->loaded_renditions) == 0) return location;
  return {connection_->files->presentation().FindLowestRendition(), location.track};
}

void Playback::OpenRenditions(RenditionMask renditions, RenditionMask substitutes, OpenWaiter waiter) {
  const auto lacks_rendition = [this, renditions, substitutes] {
    return (renditions & ~connection_->loaded_renditions) != 0 && (substitutes & connection_->loaded_renditions) == 0;
  };
  if (connection_ && connection_->files && lacks_rendition() && !is_stopping_ &&
      loop_.Now() >= connection_->restore_time) {
    Disconnect({{ErrorCode::kNeedsTakeover, "the stream's ticket lacks a rendition"}});
  }
  waiter.done = [lacks_rendition, done = std::move(waiter.done)](const Retryable<PresentationFiles*>& files) mutable {
    files&& lacks_rendition() ? done(std::unexpected(MakeUncoveredRenditionError())) : done(files);
  };
  OpenFilesFor(std::move(waiter));
}

bool Playback::IsTakeoverAborted() const {
  return !is_stopping_ &&
         std::ranges::all_of(open_waiters_, [](const OpenWaiter& waiter) { return waiter.is_aborted->load(); });
}

Retryable<> Playback::ReserveGateway(const OpenWaiter& waiter) {
  if (reservation_) {
    if (reservation_->link || waiter.report) return {};
    auto link = context_.link_budget.ReserveBitrate(claims_.reserved_bits_per_second(), /*is_new_playback=*/false);
    if (!link) return std::unexpected(link.error());
    reservation_->link = std::move(*link);
    return {};
  }
  auto reservation = waiter.report && waiter.report->is_stopping ? GatewayReservation() : reserve_gateway_(claims_);
  if (!reservation && waiter.report) {
    // The takeover may reserve the stream in the cluster again, so it still counts toward the URL's limit.
    proto::PlaybackClaims claims = claims_;
    claims.clear_reserved_bits_per_second();
    reservation = reserve_gateway_(claims);
    if (reservation) reservation->link.reset();
  }
  if (!reservation) return std::unexpected(reservation.error());
  reservation_ = std::move(*reservation);
  return {};
}

void Playback::OpenFilesFor(OpenWaiter waiter) {
  const TakeoverOptions options = waiter.report.value_or(TakeoverOptions());
  if (is_stopping_ && !options.is_stopping) {
    if (waiters_after_stop_.empty()) stop_wait_start_time_ = loop_.Now();
    return AddWaiter(waiters_after_stop_, std::move(waiter));
  }
  const bool needs_takeover = !reservation_;
  if (const Retryable<> reserved = ReserveGateway(waiter); !reserved) return waiter(std::unexpected(reserved.error()));
  // Repeated reports do not extend a pause, just as they do not at the head-ends.
  if (!HasState(PlayerState::kPaused) || needs_takeover) use_time_ = loop_.Now();
  if (connection_ && connection_->files) return waiter(connection_->files.get());
  if (open_waiters_.empty() || waiting_report_sequence_) waiting_report_sequence_ = options.report_sequence;
  if (open_waiters_.empty()) open_wait_start_time_ = loop_.Now();
  AddWaiter(open_waiters_, std::move(waiter));
  if (!needs_takeover) return;
  is_stopping_ = options.is_stopping;
  RequestTakeover(options);
}

void Playback::RequestTakeover(TakeoverOptions options) {
  options.link_signed_unix_ms = GetSigningTime(claims_.link());
  options.is_aborted = [this, token = lifetime_.GetToken()] { return token.expired() || IsTakeoverAborted(); };
  auto handle_admission = lifetime_.Bind([this, options](AdmissionResult admission) {
    // The report that began this takeover is outdated, but another request has joined it.
    if (!admission && admission.error().code == ErrorCode::kAlreadyExists && options.report_sequence &&
        waiting_report_sequence_ != options.report_sequence) {
      return RequestTakeover({.is_stopping = options.is_stopping, .report_sequence = waiting_report_sequence_});
    }
    if (!admission) return Disconnect(admission.error());
    // A connection to the nodes would count the stream toward max_streams.
    if (IsTakeoverAborted()) return Disconnect(MakeAbortError().error());
    if (!CoversAllRenditions(*admission)) {
      // Another replica may have capacity, and otherwise each retry would keep the incomplete reservation.
      if (!options.needs_new_replicas) return RequestTakeover({options.is_stopping, /*needs_new_replicas=*/true});
      if ((claims_.renditions() & GetCoveredRenditions(*admission)) == 0)
        return Disconnect(MakeUncoveredRenditionError());
    }
    was_paused_at_takeover_ = admission->is_paused;
    // The previous gateway has served a segment too recently to have inferred a pause.
    if (admission->download_state != proto::DOWNLOAD_STATE_NONE && !admission->is_paused) segment_time_ = loop_.Now();
    OpenSessions(std::move(*admission), /*is_takeover=*/true);
  });
  StreamApi(context_.headend)
      .TakeOverStream(StreamId{claims_.stream_id()}, claims_.resume_epoch(), options, std::move(handle_admission));
}

void Playback::OpenSessions(Admission admission, bool is_takeover) {
  if (!experience_) experience_.emplace(context_.runtime, claims_);
  connection_ = std::make_unique<Connection>(*this, std::move(admission), is_takeover);
  OnSessionOpened();
}

void Playback::OnSessionOpened() {
  Connection& connection = *connection_;
  if (connection.fetcher) return connection.fetcher->DispatchRequests();
  const Presentation* presentation = connection.pool.GetPresentation();
  if (presentation == nullptr) return;
  for (const RenditionIndex index : presentation->ListRenditions())
    connection.loaded_renditions |= GetRenditionBit(index);
  if (!CoversAllRenditions(connection.pool.admission())) {
    connection.restore_time = loop_.Now() + kRefusalRetryDelay;
    connection.coverage_time = loop_.Now() + kCoverageInterval;
  }
  auto& cached_files = context_.media.presentations[{GetTitleVersion(), connection.loaded_renditions}];
  connection.files = cached_files.lock();
  if (!connection.files) cached_files = connection.files = std::make_shared<PresentationFiles>(*presentation);
  if (connection.loaded_renditions == claims_.renditions()) DescribeFiles(*connection.files, claims_);
  connection.fetcher = std::make_unique<SegmentFetcher>(
      context_, connection.pool, *connection.files, claims_.reserved_bits_per_second(), connection.pool.is_takeover());
  for (auto& waiter : std::exchange(open_waiters_, {})) waiter(connection.files.get());
}

void Playback::FetchSegment(const SegmentRequest& request, Callback<Retryable<BufferList>> done) {
  segment_time_ = use_time_ = loop_.Now();
  auto fetch_segment = [this, request = request,
                        done = std::move(done)](const Retryable<PresentationFiles*>& files) mutable {
    if (!files) return done(std::unexpected(files.error()));
    request.location = ResolveTrack(request.location);
    const bool is_video = request.location.track == kVideoTrack;
    const bool is_last = request.segment.last_unit == (*files)->FindTrack(request.location)->segments.back().last_unit;
    const bool stays_finished = !is_video && connection_->pool.download_state() == proto::DOWNLOAD_STATE_FINISHED;
    StoreInferredState(/*is_paused=*/false,
                       stays_finished ? proto::DOWNLOAD_STATE_FINISHED : proto::DOWNLOAD_STATE_STARTED);
    const Timeline& timeline = (*files)->presentation().renditions[request.location.rendition]->timeline;
    const Duration end_time = timeline.GetStartTime(request.segment.last_unit + 1);
    if (is_video) experience_->RecordVideoRequest(timeline.GetStartTime(request.segment.first_unit));
    connection_->fetcher->FetchSegment(request, [=, this, done = std::move(done)](auto segment) mutable {
      if (NeedsTakeover(segment) && !*request.is_aborted) return FetchSegment(request, std::move(done));
      if (segment && is_video) experience_->RecordVideoResponse(end_time);
      if (segment && is_video && is_last) StoreInferredState(/*is_paused=*/false, proto::DOWNLOAD_STATE_FINISHED);
      done(std::move(segment));
    });
    RestoreNeededRenditions();
    RenewIfNeeded();
    if (!CoversAllRenditions(connection_->pool.admission()) && loop_.Now() >= connection_->coverage_time)
      RequestRenewal();
  };
  OpenTrack(request.location, /*is_for_playlist=*/false, request.is_aborted, std::move(fetch_segment));
}

void Playback::OnUnitReceived(SessionPool::Session& session, const ReceivedUnit& unit) {
  if (const Result<> added = connection_->fetcher->AddUnit(session, unit); !added) OnError(added.error());
}

void Playback::ReportPosition(const PlayerReport& report, Callback<Retryable<>> done) {
  if (report.sequence && latest_report_ && !latest_report_->sequence) {
    return done(MakeRetryable(MakeError(
        ErrorCode::kInvalidArgument, "an earlier report of the playback had no \"sequence\"; send it in all or none")));
  }
  // The player may have sent later reports since it gave up, here or to another gateway. Only a sequence tells that.
  if (*report.is_aborted && !report.sequence) return done(MakeAbortError());
  if (!latest_report_ || !report.Precedes(*latest_report_)) {
    if (!HasState(report.state)) use_time_ = loop_.Now();
    latest_report_ = report;
    if (experience_) experience_->RecordState(report.viewing_state, report.presentation_time);
  }
  StoreLatestReport(std::move(done));
}

void Playback::StoreLatestReport(Callback<Retryable<>> done) {
  auto store_position = [this, done = std::move(done)](const Retryable<PresentationFiles*>& files) mutable {
    if (!files) return done(std::unexpected(files.error()));
    if (*latest_report_->is_aborted && !latest_report_->sequence) {
      if (is_stopping_) loop_.Post(lifetime_.Bind([this] { CloseStream(); }));
      return done(MakeAbortError());
    }
    StorePosition([this, done = std::move(done)](const Retryable<>& stored) mutable {
      if (NeedsTakeover(stored)) {
        return *latest_report_->is_aborted ? done(MakeAbortError()) : StoreLatestReport(std::move(done));
      }
      loop_.Post(lifetime_.Bind([this] {
        if (HasState(PlayerState::kStopped) || is_stopping_) CloseStream();
      }));
      done(stored);
    });
  };
  const TakeoverOptions options{.is_stopping = HasState(PlayerState::kStopped),
                                .report_sequence = latest_report_->sequence};
  OpenFilesFor({latest_report_->is_aborted, std::move(store_position), options});
}

void Playback::StorePosition(Callback<Retryable<>> done) {
  Connection& connection = *connection_;
  const PlayerReport& report = *latest_report_;
  // The disks would be two units behind if a unit ended before its first report is synced.
  const UnitIndex unit = connection.pool.FindUnit(report.presentation_time);
  const bool is_late = std::exchange(connection.reported_unit, unit) < unit &&
                       connection.pool.FindUnit(report.presentation_time + kSyncDelay) > unit;
  const bool has_played_on = connection.progress.AddReport(report) && !is_late && connection.position_waiters.empty() &&
                             !connection.needs_renewal;
  const auto version = report.sequence.transform(std::bind_front(GetReportVersion, claims_.resume_epoch()));
  connection.pool.StorePosition(report.presentation_time, version, HasState(PlayerState::kPaused),
                                /*is_durable=*/!has_played_on);
  has_played_on ? done({}) : AwaitPosition(std::move(done));
}

void Playback::AwaitPosition(Callback<Retryable<>> done) {
  Connection& connection = *connection_;
  if (connection.position_waiters.empty()) connection.position_deadline = loop_.Now() + kPositionTimeout;
  AddWaiter(connection.position_waiters, std::move(done));
  RenewIfNeeded();
}

void Playback::OnPositionDurable() {
  for (auto& waiter : std::exchange(connection_->position_waiters, {})) waiter({});
}

void Playback::OnRenewalNeeded() {
  connection_->needs_renewal = true;
  RenewIfNeeded();
  DisconnectIfFenced();
}

void Playback::DisconnectIfFenced() {
  if (!connection_->needs_renewal || connection_->is_renewing || loop_.Now() < connection_->fence_check_time) return;
  connection_->fence_check_time = TimePoint::max();
  auto handle_stream = lifetime_.Bind([this](const Result<proto::StreamInfo>& stream) {
    connection_->fence_check_time = loop_.Now() + kFenceCheckInterval;
    if (!stream) return;
    const bool has_reservation = stream->state() == "playing" || stream->state() == "paused";
    if (!has_reservation || stream->resume_epoch() != GetResumeEpoch(connection_->pool.admission())) {
      Disconnect({{ErrorCode::kNeedsTakeover, "the stream's ticket is fenced"}});
    }
  });
  StreamApi(context_.headend).LookUpStream(StreamId{claims_.stream_id()}, std::move(handle_stream));
}

void Playback::RenewIfNeeded() {
  Connection& connection = *connection_;
  const bool is_player_waiting = connection.fetcher
                                     ? connection.fetcher->HasRequests() || !connection.position_waiters.empty()
                                     : !IsTakeoverAborted();
  if (connection.needs_renewal && is_stopping_) {
    // Only a report that already has its sessions starts again.
    const ErrorCode code = connection.fetcher ? ErrorCode::kNeedsTakeover : ErrorCode::kUnavailable;
    return loop_.Post(
        lifetime_.Bind([this, code] { Disconnect({{code, "the nodes have not accepted the stream's ticket"}}); }));
  }
  if (connection.needs_renewal && is_player_waiting) RequestRenewal();
}

void Playback::RequestRenewal() {
  if (std::exchange(connection_->is_renewing, true)) return;
  connection_->coverage_time = loop_.Now() + kCoverageInterval;
  StreamApi(context_.headend)
      .RenewActiveStream(StreamId{claims_.stream_id()}, claims_.resume_epoch(),
                         lifetime_.Bind(std::bind_front(&Playback::HandleRenewal, this)));
}

void Playback::HandleRenewal(const AdmissionResult& admission) {
  SessionPool& pool = connection_->pool;
  connection_->needs_renewal = connection_->is_renewing = false;
  if (!admission) {
    const ErrorCode code = admission.error().code;
    // Only a takeover may restart the stream, because it ends when its player stops waiting.
    if (code == ErrorCode::kSupersededRequest)
      return Disconnect({{ErrorCode::kNeedsTakeover, "the stream has stopped"}});
    const bool is_final =
        code == ErrorCode::kPermissionDenied || code == ErrorCode::kNotFound || code == ErrorCode::kResourceExhausted;
    if (is_final) return Disconnect(admission.error());
  } else if (GetResumeEpoch(*admission) != GetResumeEpoch(pool.admission()) ||
             (!connection_->fetcher && !CoversAllRenditions(*admission))) {
    // Another gateway may hold the new ticket too.
    return Disconnect({{ErrorCode::kNeedsTakeover, "the stream has another ticket"}});
  }
  pool.CompleteRenewal(admission);
  if (!connection_->fetcher) return;
  connection_->fetcher->DispatchRequests();
  RestoreNeededRenditions();
}

void Playback::RestoreNeededRenditions() {
  if (!connection_->fetcher->NeedsUncoveredRendition()) return;
  if (loop_.Now() < connection_->restore_time)
    return connection_->fetcher->FailUncoveredRequests(MakeUncoveredRenditionError());
  loop_.Post(
      lifetime_.Bind([this] { Disconnect({{ErrorCode::kNeedsTakeover, "the stream's ticket lacks a rendition"}}); }));
}

// Posted, because a session must not be destroyed inside its events.
void Playback::OnError(const Error& error) {
  loop_.Post(lifetime_.Bind([this, error] {
    spdlog::info("stream {} has ended: {}", FormatId(StreamId{claims_.stream_id()}), error.message);
    // Players repeat a request after status 409, and this one would fail in the same way.
    Disconnect({{error.code == ErrorCode::kFailedPrecondition ? ErrorCode::kInternal : error.code, error.message}});
  }));
}

Duration Playback::GetIdleTimeout() const {
  if (HasState(PlayerState::kPaused)) return kPausedPlayerTimeout;
  if (latest_report_) return kReportingPlayerTimeout;
  // A player without reports looks the same whether it has paused, is playing from a long buffer, or has left.
  return segment_time_ ? kPausedPlayerTimeout : kUnusedTimeout;
}

std::optional<TimePoint> Playback::GetAbandonmentTime() const {
  const bool is_abandoned =
      reservation_ && !latest_report_ && !was_paused_at_takeover_ && loop_.Now() >= use_time_ + kReportingPlayerTimeout;
  return is_abandoned ? std::optional(use_time_) : std::nullopt;
}

void Playback::CheckTimeouts(TimePoint now) {
  if (now >= use_time_ + GetIdleTimeout()) CloseStream();
  if (connection_) {
    connection_->pool.CloseIdleSessions(now);
    if (!connection_->position_waiters.empty() && now >= connection_->position_deadline) OnRenewalNeeded();
    DisconnectIfFenced();
    InferPause();
  }
  FailOverdueWaiters(now);
  if (!experience_) return;
  if (reservation_) return experience_->ExportMetrics();
  experience_->LogRecord(/*is_closed=*/HasState(PlayerState::kStopped));
  experience_.reset();
}

void Playback::InferPause() {
  const proto::DownloadState download_state = connection_->pool.download_state();
  if (download_state == proto::DOWNLOAD_STATE_NONE || !segment_time_ || !connection_->fetcher) return;
  if (connection_->fetcher->HasRequests()) segment_time_ = loop_.Now();
  StoreInferredState(/*is_paused=*/loop_.Now() - *segment_time_ >= kMinInferredPause, download_state);
}

void Playback::StoreInferredState(bool is_paused, proto::DownloadState download_state) {
  if (latest_report_ || connection_->pool.admission().has_player_report) return;
  connection_->pool.StoreInferredState(is_paused, download_state);
}

void Playback::FailOverdueWaiters(TimePoint now) {
  const auto make_error = [] {
    return MakeRetryable(MakeError(ErrorCode::kUnavailable, "the stream's nodes have not answered within {} s",
                                   ToSeconds(kWaiterTimeout)));
  };
  if (!waiters_after_stop_.empty() && now >= stop_wait_start_time_ + kWaiterTimeout) {
    for (auto& waiter : std::exchange(waiters_after_stop_, {})) waiter(make_error());
  }
  if (!open_waiters_.empty() && now >= open_wait_start_time_ + kWaiterTimeout) {
    for (auto& waiter : std::exchange(open_waiters_, {})) waiter(make_error());
    // No report remains that would end this ticket.
    if (is_stopping_) CloseStream();
  }
  if (!connection_ || connection_->position_waiters.empty()) return;
  if (now < connection_->position_deadline - kPositionTimeout + kWaiterTimeout) return;
  connection_->progress = {};  // The next report must wait for a quorum too.
  for (auto& waiter : std::exchange(connection_->position_waiters, {})) waiter(make_error());
}

void Playback::CloseStream() {
  if (connection_) connection_->pool.CloseStream();
  Disconnect({{ErrorCode::kUnavailable, "the playback was closed before its nodes answered"}});
}

void Playback::Disconnect(const ApiError& error) {
  lifetime_.Reset();
  reservation_.reset();
  const std::unique_ptr<Connection> connection = std::move(connection_);
  if (connection && connection->files && !CoversAllRenditions(connection->pool.admission())) {
    previous_files_ = connection->files;
  }
  is_stopping_ = false;
  auto later_waiters = std::exchange(waiters_after_stop_, {});
  TimePoint wait_start_time = later_waiters.empty() ? loop_.Now() : stop_wait_start_time_;
  if (error.code == ErrorCode::kNeedsTakeover && !open_waiters_.empty()) {
    wait_start_time = std::min(wait_start_time, open_wait_start_time_);
    later_waiters.insert(later_waiters.begin(), std::move_iterator(open_waiters_.begin()),
                         std::move_iterator(open_waiters_.end()));
    open_waiters_.clear();
  }
  for (auto& waiter : std::exchange(open_waiters_, {})) waiter(std::unexpected(error));
  if (connection) {
    if (connection->fetcher) connection->fetcher->FailRequests(error);
    for (auto& waiter : connection->position_waiters) waiter(std::unexpected(error));
  }
  for (auto& waiter : later_waiters) *waiter.is_aborted ? waiter(MakeAbortError()) : OpenFilesFor(std::move(waiter));
  if (!later_waiters.empty()) open_wait_start_time_ = stop_wait_start_time_ = wait_start_time;
}

}  // namespace stripecast
