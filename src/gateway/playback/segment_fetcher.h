#pragma once

#include <deque>

#include "gateway/playback/session_pool.h"

namespace stripecast {

struct SegmentRequest {
  TrackLocation location;
  Segment segment;
  AbortFlag is_aborted;
  uint32_t video_timescale = 0;  // See PlaybackClaims. It is the same in all requests of a playback.
};

// Answers a player's segment requests, in any order and for any track, from the units that its sessions receive.
//
// A request takes its fragments from the recent units. If one is missing, the request waits for the feed that delivers
// that unit next, or else starts a feed there. The demand on each feed is derived anew from the waiting requests at
// every event, so an aborted request leaves none. Not thread-safe.
class SegmentFetcher {
 public:
  // `pool` has a presentation, which is that of `files`. Both must outlive the fetcher. `is_takeover` means that the
  // player already has a buffer.
  SegmentFetcher(PlaybackContext context, SessionPool& pool, PresentationFiles& files,
                 uint64_t reserved_bits_per_second, bool is_takeover);

  // `done` may run inside this call, and must not call or destroy the fetcher.
  void FetchSegment(SegmentRequest request, Callback<Retryable<BufferList>> done);
  Result<> AddUnit(SessionPool::Session& session, const ReceivedUnit& unit);
  // See StreamObserver::OnUnitLost. Only the requests that need that unit fail.
  void RecordLoss(SessionPool::Session& session, const Error& error);
  // See StreamObserver::OnCrowded.
  void RecordCrowd(SessionPool::Session& session);
  // Call when a session has opened. It may close sessions, so it must not run inside an event of one.
  void DispatchRequests();
  void FailRequests(const ApiError& error);

  [[nodiscard]] bool HasRequests() const { return !requests_.empty(); }
  // Returns true if a request waits for a rendition that the pool no longer covers.
  bool NeedsUncoveredRendition();
  void FailUncoveredRequests(const ApiError& error);

 private:
  struct PendingRequest : SegmentRequest {
    UnitIndex next_unit = 0;  // `parts` has the fragments before it.
    BufferList parts;
    uint64_t feed_id = 0;  // The source of the last of them.
    TimePoint expiry_time;
    Callback<Retryable<BufferList>> done;
  };

  struct RecentUnit {
    RenditionIndex rendition = 0;
    UnitIndex index = 0;
    uint64_t feed_id = 0;
    std::vector<BufferList> fragments;  // By track.
    TimePoint video_expiry_time = TimePoint::max();
  };

  // Returns the rendition from which to fetch the next unit of `request`.
  RenditionIndex ChooseSource(const PendingRequest& request);
  RecentUnit* FindUnit(TrackLocation location, UnitIndex index);
  SessionPool::Session* FindFeed(uint64_t feed_id);
  void CollectFragments(PendingRequest& request);
  // Returns null unless the nodes report the next unit of `request` as lost.
  const Error* FindLoss(const PendingRequest& request);
  bool TryComplete(PendingRequest& request);
  bool TryAwaitFeed(const PendingRequest& request);
  // Returns the time at which to try again, unless an event comes first.
  TimePoint StartFeed(const PendingRequest& request);
  // Returns whether a feed of `session` for `request` fits beside the earlier positions that the player still reads.
  bool FitsReservation(const PendingRequest& request, const SessionPool::Session& session);
  [[nodiscard]] uint64_t GetBitrate(const SessionPool::Session& session) const;
  // Returns the time for the next call.
  TimePoint UpdateFeedSchedules();
  // Returns the time of the next expiry.
  TimePoint ExpireServedVideo();

  EventLoop& loop_;
  SessionPool& pool_;
  PresentationFiles& files_;
  uint64_t max_bits_per_second_;  // Of the feeds that the reservation covers.
  bool is_takeover_;
  ExcessLimiter limiter_;
  std::list<PendingRequest> requests_;
  std::deque<RecentUnit> recent_units_;  // In the order of their arrival.
  std::optional<SegmentRequest> latest_video_request_;
  uint64_t video_feed_id_ = 0;  // The source of the latest video fragment.
  uint64_t last_feed_id_ = 0;
  TimePoint debounce_end_time_;  // No feed starts before it.
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
