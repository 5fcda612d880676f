#include "gateway/playback/segment_feed.h"

namespace stripecast {
namespace {

// A player that changes its audio track asks for it from its playhead, which is behind the latest unit.
constexpr Duration kRetention = 40s;
// Covers a player that probes a segment before it fetches it. A later repetition is a seek.
constexpr Duration kServedVideoRetention = 300ms;
constexpr Duration kRequestTimeout = 25s;
constexpr size_t kMaxRequestCount = 64;

std::unexpected<ApiError> MakeUnavailableError(std::string_view cause) {
  return MakeRetryable(MakeError(ErrorCode::kUnavailable, "cannot deliver the segment: {}", cause));
}

// A player that starts at the end of a segment needs that one and the next at once.
Duration GetMaxLead(const Rendition& rendition) {
  return std::max<Duration>(2 * rendition.tracks[kVideoTrack].max_duration, 4s);
}

}  // namespace

SegmentFeed::SegmentFeed(EventLoop& loop, StreamSession& session, const Rendition& rendition)
    : loop_(loop),
      session_(session),
      rendition_(rendition),
      extractor_(*rendition.media),
      buffer_(rendition.media->track_count()),
      timer_(loop.CreateTimer([this] { CompleteRequests(); })) {}

SegmentFeed::~SegmentFeed() {
  for (Request& request : requests_) request.done(MakeUnavailableError("the stream has ended on this gateway"));
}

void SegmentFeed::FetchSegment(TrackIndex track, const Segment& segment, Callback<Retryable<BufferList>> done) {
  if (requests_.size() >= kMaxRequestCount) return done(MakeUnavailableError("too many requests are waiting"));
  if (!IsSequential(track, segment)) SeekToSegment(segment);
  requested_end_unit_ = std::max(requested_end_unit_, segment.last_unit + 1);
  requests_.push_back({track, segment, loop_.Now() + kRequestTimeout, std::move(done)});
  CompleteRequests();
}

void SegmentFeed::RecordPlayerTime(Duration media_time) {
  player_time_ = media_time;
  UpdateClock();
}

Result<> SegmentFeed::AddUnit(const ReceivedUnit& unit) {
  Result<std::vector<BufferList>> fragments = extractor_.ExtractTracks(unit.index, unit.data);
  if (!fragments) return ForwardError(fragments);
  buffer_.AddUnit(unit.index, std::move(*fragments));
  next_received_unit_ = unit.index + 1;
  CompleteRequests();
  const UnitIndex oldest_unit = rendition_.timeline.FindUnit(rendition_.timeline.GetStartTime(unit.index) - kRetention);
  for (TrackIndex track = 0; track < rendition_.tracks.size(); ++track) buffer_.RemoveUnitsBefore(track, oldest_unit);
  return {};
}

bool SegmentFeed::IsSequential(TrackIndex track, const Segment& segment) const {
  const std::optional<UnitIndex> missing_unit = buffer_.FindMissingUnit(track, segment);
  if (!missing_unit) return true;
  // The tracks of one player can be a segment apart, and a seek for one would fail the other's request.
  const Duration tolerance = requests_.empty() ? Duration::zero() : rendition_.tracks[kVideoTrack].max_duration + 1s;
  const Timeline& timeline = rendition_.timeline;
  return clock_ && *missing_unit >= next_received_unit_ &&
         timeline.GetStartTime(segment.first_unit) <= timeline.GetStartTime(requested_end_unit_) + tolerance;
}

void SegmentFeed::SeekToSegment(const Segment& segment) {
  may_be_takeover_ = !clock_ && segment.first_unit > 0;
  // The player may start at the very end of the segment, which would leave no time for a failover of the next unit.
  startup_end_unit_ = clock_ ? std::min(segment.last_unit + 2, rendition_.timeline.unit_count()) : 0;
  seek_unit_ = next_received_unit_ = segment.first_unit;
  requested_end_unit_ = segment.last_unit + 1;
  player_time_ = {};
  eviction_time_ = TimePoint::max();
  buffer_ = FragmentBuffer(rendition_.media->track_count());
  clock_.emplace(rendition_.timeline.GetStartTime(seek_unit_), GetMaxLead(rendition_), loop_.Now());
  session_.Seek(seek_unit_, /*needs_pre_roll=*/false);
  for (const Request& request : requests_) {
    if (!IsSequential(request.track, request.segment)) continue;
    requested_end_unit_ = std::max(requested_end_unit_, request.segment.last_unit + 1);
  }
}

void SegmentFeed::CompleteRequests() {
  std::optional<Segment> served_video;
  requests_.remove_if([&](Request& request) {
    if (next_received_unit_ >= startup_end_unit_ && !buffer_.FindMissingUnit(request.track, request.segment)) {
      request.done(buffer_.GetSegment(request.track, request.segment));
      if (request.track == kVideoTrack) served_video = request.segment;
    } else if (!IsSequential(request.track, request.segment)) {
      request.done(MakeUnavailableError("the player has requested another position"));
    } else if (loop_.Now() >= request.expiry_time) {
      request.done(MakeUnavailableError(fmt::format("unit {} has not arrived from the nodes", next_received_unit_)));
    } else {
      return false;
    }
    return true;
  });
  EvictServedVideo(served_video);
  UpdateClock();
}

// Video is most of a gateway's memory.
void SegmentFeed::EvictServedVideo(const std::optional<Segment>& served_segment) {
  if (served_segment) {
    buffer_.RemoveUnitsBefore(kVideoTrack, served_segment->first_unit);
    served_end_unit_ = served_segment->last_unit + 1;
    eviction_time_ = loop_.Now() + kServedVideoRetention;
  } else if (loop_.Now() >= eviction_time_) {
    buffer_.RemoveUnitsBefore(kVideoTrack, served_end_unit_);
    eviction_time_ = TimePoint::max();
  }
}

void SegmentFeed::UpdateClock() {
  TimePoint next_update_time =
      requests_.empty() ? eviction_time_ : std::min(eviction_time_, requests_.front().expiry_time);
  // A takeover fetches ahead only when the player asks for its next segment. Filling the buffers of all playbacks of a
  // dead gateway at once would delay the units that are needed first.
  if (next_received_unit_ > seek_unit_ && (!may_be_takeover_ || requested_end_unit_ > seek_unit_ + 1)) {
    const Timeline& timeline = rendition_.timeline;
    Duration target = player_time_;
    for (const Request& request : requests_)
      target = std::max(target, timeline.GetReleaseTime(request.segment.last_unit));
    if (next_received_unit_ < startup_end_unit_)
      target = std::max(target, timeline.GetReleaseTime(startup_end_unit_ - 1));
    // A jump past the last received unit would give the next an earlier deadline than other viewers' units have.
    target = std::min(target, timeline.GetStartTime(next_received_unit_ - 1));
    const PlaybackClock::Demand demand{timeline.GetStartTime(requested_end_unit_),
                                       timeline.GetStartTime(next_received_unit_), target};
    if (clock_->Update(demand, loop_.Now())) session_.SetPlayback(clock_->playhead(), clock_->state());
    next_update_time = std::min(next_update_time, clock_->GetNextUpdateTime());
  }
  if (next_update_time != TimePoint::max()) timer_->StartAt(next_update_time);
}

}  // namespace stripecast
