#include "gateway/playback/segment_fetcher.h"

namespace stripecast {
namespace {

// One feed serves a player's tracks if they are at most this many units apart, and a change of its audio track, which
// starts at its playhead.
constexpr size_t kRecentUnitCount = 32;
// Audio that leads by more would leave too much video waiting in memory.
constexpr UnitIndex kMaxAudioLead = kRecentUnitCount / 2;
// Covers a player that probes a segment before it fetches it. A later repetition is a seek.
constexpr Duration kServedVideoRetention = 300ms;
// A player that aborts a waiting request is probably dragging its seek bar, and will abort the next one within this
// time.
constexpr Duration kSeekDebounceDelay = 150ms;
constexpr Duration kRequestTimeout = 25s;
// A player that still reads a position asks for its next segment within this time.
constexpr Duration kMaxRequestInterval = 500ms;
constexpr size_t kMaxRequestCount = 64;
// The mean bitrate of served segments can exceed that of the stored units, which is reserved.
constexpr double kBitrateTolerance = 1.1;

std::unexpected<ApiError> MakeUnavailableError(std::string_view cause) {
  return MakeRetryable(MakeError(ErrorCode::kUnavailable, "cannot deliver the segment: {}", cause));
}

}  // namespace

SegmentFetcher::SegmentFetcher(PlaybackContext context, SessionPool& pool, PresentationFiles& files,
                               uint64_t reserved_bits_per_second, bool is_takeover)
    : loop_(context.runtime.loop),
      pool_(pool),
      files_(files),
      max_bits_per_second_(static_cast<uint64_t>(kBitrateTolerance * static_cast<double>(reserved_bits_per_second))),
      is_takeover_(is_takeover),
      limiter_(context.link_budget, loop_.Now()),
      timer_(loop_.CreateTimer([this] { DispatchRequests(); })) {}

void SegmentFetcher::FetchSegment(SegmentRequest request, Callback<Retryable<BufferList>> done) {
  if (request.location.track == kVideoTrack) latest_video_request_ = request;
  requests_.remove_if([this](PendingRequest& pending) { return TryComplete(pending); });
  if (requests_.size() >= kMaxRequestCount) {
    return done(MakeUnavailableError(fmt::format("{} requests are waiting", requests_.size())));
  }
  const UnitIndex first_unit = request.segment.first_unit;
  requests_.push_back({std::move(request), first_unit, {}, 0, loop_.Now() + kRequestTimeout, std::move(done)});
  DispatchRequests();
}

Result<> SegmentFetcher::AddUnit(SessionPool::Session& session, const ReceivedUnit& unit) {
  auto fragments = session.feed->AddUnit(unit);
  if (!fragments) return ForwardError(fragments);
  if (fragments->empty()) return {};
  if (recent_units_.size() == kRecentUnitCount) recent_units_.pop_front();
  recent_units_.push_back({session.rendition, unit.index, session.feed->id(), std::move(*fragments)});
  for (PendingRequest& request : requests_) CollectFragments(request);
  timer_->StartAfter(0s);
  return {};
}

void SegmentFetcher::RecordLoss(SessionPool::Session& session, const Error& error) {
  if (!session.feed) return;
  session.feed->RecordLoss(error);
  timer_->StartAfter(0s);
}

void SegmentFetcher::RecordCrowd(SessionPool::Session& session) {
  if (!session.feed) return;
  session.feed->RecordCrowd(loop_.Now());
  timer_->StartAfter(0s);
}

void SegmentFetcher::FailRequests(const ApiError& error) {
  for (PendingRequest& request : std::exchange(requests_, {})) request.done(std::unexpected(error));
}

bool SegmentFetcher::NeedsUncoveredRendition() {
  return std::ranges::any_of(
      requests_, [this](const PendingRequest& request) { return !pool_.CoversRendition(ChooseSource(request)); });
}

void SegmentFetcher::FailUncoveredRequests(const ApiError& error) {
  requests_.remove_if([&](PendingRequest& request) {
    if (pool_.CoversRendition(ChooseSource(request))) return false;
    request.done(std::unexpected(error));
    return true;
  });
}

void SegmentFetcher::DispatchRequests() {
  requests_.remove_if([this](PendingRequest& request) { return TryComplete(request); });
  requests_.sort([](const auto& first, const auto& second) { return first.next_unit < second.next_unit; });
  for (SessionPool::Session& session : pool_.sessions()) session.awaited_end_unit = 0;
  // The running feeds are claimed first, so that no seek ends one that a request needs.
  for (const PendingRequest& request : requests_) TryAwaitFeed(request);

  TimePoint next_time = ExpireServedVideo();
  for (const PendingRequest& request : requests_) {
    next_time = std::min({next_time, request.expiry_time, TryAwaitFeed(request) ? next_time : StartFeed(request)});
  }
  next_time = std::min(next_time, UpdateFeedSchedules());
  if (next_time != TimePoint::max()) timer_->StartAt(next_time);
}

bool SegmentFetcher::FitsReservation(const PendingRequest& request, const SessionPool::Session& session) {
  const TimePoint min_use_time = std::max(request.expiry_time - kRequestTimeout, loop_.Now() - kMaxRequestInterval);
  uint64_t other_bitrate = 0;
  for (const SessionPool::Session& other : pool_.sessions()) {
    const bool is_in_use = other.awaited_end_unit != 0 || other.use_time > min_use_time;
    if (other.feed && other.feed->next_unit() < request.next_unit && is_in_use &&
        (&other != &session || other.use_time > min_use_time)) {
      other_bitrate += GetBitrate(other);
    }
  }
  return other_bitrate == 0 || other_bitrate + GetBitrate(session) <= max_bits_per_second_;
}

uint64_t SegmentFetcher::GetBitrate(const SessionPool::Session& session) const {
  return files_.presentation().renditions[session.rendition]->mean_bits_per_second;
}

// The reservation goes first to the feeds that the player waits for, from the earliest position, and then to those that
// it has used last.
TimePoint SegmentFetcher::UpdateFeedSchedules() {
  std::vector<SessionPool::Session*> sessions;
  for (SessionPool::Session& session : pool_.sessions()) {
    if (session.feed) sessions.push_back(&session);
  }
  std::ranges::sort(sessions, {}, [](const SessionPool::Session* session) {
    return std::pair(session->awaited_end_unit == 0 ? UINT32_MAX : session->awaited_end_unit,
                     -session->use_time.time_since_epoch());
  });
  TimePoint next_time = TimePoint::max();
  for (uint64_t bits_per_second = 0; SessionPool::Session * session : sessions) {
    bits_per_second += GetBitrate(*session);
    const bool is_reserved = session == sessions.front() || bits_per_second <= max_bits_per_second_;
    next_time = std::min(next_time,
                         session->feed->UpdateSchedule(session->awaited_end_unit, is_reserved, limiter_, loop_.Now()));
  }
  return next_time;
}

// A unit holds all tracks, so audio comes from the units that the player's video is about to need, if they have it.
RenditionIndex SegmentFetcher::ChooseSource(const PendingRequest& request) {
  const auto can_supply = [&](RenditionIndex rendition) {
    return pool_.CoversRendition(rendition) && files_.HasSameAudio(request.location, rendition);
  };
  const bool is_covered = pool_.CoversRendition(request.location.rendition);
  if (latest_video_request_) {
    const RenditionIndex video_rendition = latest_video_request_->location.rendition;
    const UnitIndex video_unit = latest_video_request_->segment.first_unit;
    const bool is_near = request.next_unit >= video_unit && request.next_unit < video_unit + kMaxAudioLead;
    if ((is_near || !is_covered) && can_supply(video_rendition)) return video_rendition;
  }
  if (is_covered) return request.location.rendition;
  const std::vector<RenditionIndex> renditions = files_.presentation().ListRenditions();
  const auto source = std::ranges::find_if(renditions, can_supply);
  return source != renditions.end() ? *source : request.location.rendition;
}

SegmentFetcher::RecentUnit* SegmentFetcher::FindUnit(TrackLocation location, UnitIndex index) {
  const auto unit = std::ranges::find_if(recent_units_, [&](const RecentUnit& recent) {
    if (recent.index != index) return false;
    if (location.track != kVideoTrack) return files_.HasSameAudio(location, recent.rendition);
    return recent.rendition == location.rendition && loop_.Now() < recent.video_expiry_time;
  });
  return unit == recent_units_.end() ? nullptr : &*unit;
}

SessionPool::Session* SegmentFetcher::FindFeed(uint64_t feed_id) {
  for (SessionPool::Session& session : pool_.sessions()) {
    if (session.feed && session.feed->id() == feed_id) return &session;
  }
  return nullptr;
}

// Only the first feed to deliver a unit advances when it is served, so of two feeds that meet, the second stops.
void SegmentFetcher::CollectFragments(PendingRequest& request) {
  for (; request.next_unit <= request.segment.last_unit; ++request.next_unit) {
    RecentUnit* unit = FindUnit(request.location, request.next_unit);
    if (unit == nullptr) return;
    const BufferList& fragment = unit->fragments[request.location.track];
    request.parts.insert(request.parts.end(), fragment.begin(), fragment.end());
    request.feed_id = unit->feed_id;
    if (request.location.track == kVideoTrack) {
      unit->video_expiry_time = std::min(unit->video_expiry_time, loop_.Now() + kServedVideoRetention);
      video_feed_id_ = unit->feed_id;
    }
    SessionPool::Session* session = FindFeed(unit->feed_id);
    if (session == nullptr || session->rendition != ChooseSource(request)) continue;
    session->feed->RecordServedUnit(unit->index);
    session->use_time = loop_.Now();
  }
}

const Error* SegmentFetcher::FindLoss(const PendingRequest& request) {
  for (const SessionPool::Session& session : pool_.sessions()) {
    if (!session.feed || session.feed->next_unit() != request.next_unit) continue;
    if (const std::optional<Error>& loss = session.feed->loss(); loss && session.rendition == ChooseSource(request))
      return &*loss;
  }
  return nullptr;
}

bool SegmentFetcher::TryComplete(PendingRequest& request) {
  if (*request.is_aborted) {
    debounce_end_time_ = loop_.Now() + kSeekDebounceDelay;
    request.done(MakeAbortError());
    return true;
  }
  CollectFragments(request);
  const SessionPool::Session* source = FindFeed(request.feed_id);
  const bool has_expired = loop_.Now() >= request.expiry_time;
  if (request.next_unit > request.segment.last_unit &&
      (source == nullptr || !source->feed->IsStarting() || has_expired)) {
    request.done(std::move(request.parts));
    return true;
  }
  if (const Error* loss = request.next_unit <= request.segment.last_unit ? FindLoss(request) : nullptr) {
    request.done(MakeRetryable(std::unexpected(*loss)));
    return true;
  }
  if (has_expired) {
    request.done(MakeUnavailableError(fmt::format("unit {} has not arrived from the nodes", request.next_unit)));
  }
  return has_expired;
}

bool SegmentFetcher::TryAwaitFeed(const PendingRequest& request) {
  const bool is_complete = request.next_unit > request.segment.last_unit;
  const RenditionIndex rendition = ChooseSource(request);
  for (SessionPool::Session& session : pool_.sessions()) {
    // Its first feed may serve this request too.
    if (!session.is_open && session.rendition == rendition && session.awaited_end_unit != 0) return true;
    if (!session.feed) continue;
    const UnitIndex next_unit = session.feed->next_unit();
    const UnitIndex last_unit = session.feed->loss() ? next_unit : std::max(next_unit + 1, session.awaited_end_unit);
    const bool is_in_reach =
        session.rendition == rendition && request.next_unit >= next_unit && request.next_unit <= last_unit;
    if (is_complete ? session.feed->id() == request.feed_id : is_in_reach) {
      session.awaited_end_unit = std::max(session.awaited_end_unit, request.segment.last_unit + 1);
      return true;
    }
  }
  return false;
}

TimePoint SegmentFetcher::StartFeed(const PendingRequest& request) {
  if (loop_.Now() < debounce_end_time_) return debounce_end_time_;
  const bool is_video = request.location.track == kVideoTrack;
  const RenditionIndex index = ChooseSource(request);
  SessionPool::Session* session = pool_.AcquireSession(index, is_video ? nullptr : FindFeed(video_feed_id_));
  if (session == nullptr) return TimePoint::max();
  session->awaited_end_unit = request.segment.last_unit + 1;
  if (!session->is_open) return TimePoint::max();
  const Rendition& rendition = *files_.presentation().renditions[index];
  const uint64_t byte_count = EstimateByteCount(rendition, kViewerBuffer);
  const TimePoint now = loop_.Now();
  const bool is_reserved = FitsReservation(request, *session);
  if (!(is_reserved ? limiter_.TryAcquireSeek(byte_count, now) : limiter_.TryAcquireTransfer(byte_count, now))) {
    session->awaited_end_unit = 0;
    return is_reserved ? limiter_.GetNextSeekTime(now) : std::min(limiter_.next_time(), now + kMaxRequestInterval);
  }

  const bool is_first_feed = last_feed_id_ == 0;
  UnitFeed::Options options{
      .id = ++last_feed_id_, .first_unit = request.next_unit, .video_timescale = request.video_timescale};
  // After a seek, some players start at the very end of the second segment that they fetch, and need the third at once.
  if (!is_first_feed) {
    options.startup_end_unit = std::min(request.segment.last_unit + 3, rendition.timeline.unit_count());
  }
  // Reading ahead for all playbacks of a dead gateway at once would delay the units that are needed first.
  options.read_ahead_unit = request.next_unit + (is_first_feed && is_takeover_ ? 1 : 0);
  const SessionPool::Session* video_session = FindFeed(video_feed_id_);
  options.is_quality_change = is_video && video_session != nullptr && video_session->rendition != index;
  session->feed.emplace(*session->stream, rendition, options, loop_.Now());
  session->use_time = loop_.Now();
  return TimePoint::max();
}

// Video is most of a gateway's memory.
TimePoint SegmentFetcher::ExpireServedVideo() {
  TimePoint next_time = TimePoint::max();
  for (const TimePoint now = loop_.Now(); RecentUnit & unit : recent_units_) {
    if (now >= unit.video_expiry_time) {
      unit.fragments[kVideoTrack] = BufferList();
    } else {
      next_time = std::min(next_time, unit.video_expiry_time);
    }
  }
  return next_time;
}

}  // namespace stripecast
