#pragma once

#include <list>

#include "gateway/playback/fragment_buffer.h"
#include "gateway/playback/playback_clock.h"
#include "gateway/playback/retryable.h"

namespace stripecast {

// Answers a player's segment requests from the units that one session receives, and moves that session's playhead.
//
// A request for the segment after those requested so far waits until the PlaybackClock releases its units. A request
// for any other segment that is not buffered is a seek. Destruction fails the waiting requests.
class SegmentFeed {
 public:
  // `session` is open. It and `rendition` must outlive the feed.
  SegmentFeed(EventLoop& loop, StreamSession& session, const Rendition& rendition);
  ~SegmentFeed();

  // `done` may run inside this call, and must not destroy the feed.
  void FetchSegment(TrackIndex track, const Segment& segment, Callback<Retryable<BufferList>> done);
  // The playhead catches up with `media_time`, as is needed after a seek within the player's buffer.
  void RecordPlayerTime(Duration media_time);
  Result<> AddUnit(const ReceivedUnit& unit);

 private:
  struct Request {
    TrackIndex track = 0;
    Segment segment;
    TimePoint expiry_time;
    Callback<Retryable<BufferList>> done;
  };

  [[nodiscard]] bool IsSequential(TrackIndex track, const Segment& segment) const;
  void SeekToSegment(const Segment& segment);
  void CompleteRequests();
  void EvictServedVideo(const std::optional<Segment>& served_segment);
  void UpdateClock();

  EventLoop& loop_;
  StreamSession& session_;
  const Rendition& rendition_;
  TrackExtractor extractor_;
  FragmentBuffer buffer_;
  std::list<Request> requests_;
  std::unique_ptr<Timer> timer_;

  // Since the last seek.
  std::optional<PlaybackClock> clock_;
  bool may_be_takeover_ = false;
  UnitIndex seek_unit_ = 0;
  UnitIndex startup_end_unit_ = 0;  // No segment is served until the units before it have arrived.
  UnitIndex next_received_unit_ = 0;
  UnitIndex requested_end_unit_ = 0;
  Duration player_time_{};
  UnitIndex served_end_unit_ = 0;  // The video before it is removed at `eviction_time_`.
  TimePoint eviction_time_ = TimePoint::max();
};

}  // namespace stripecast
