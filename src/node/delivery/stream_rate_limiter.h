#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "base/token_bucket.h"

namespace stripecast {

// Bounds the media time that one node sends to one stream, across its connections, so that a viewer which seeks in a
// loop or reports a false playhead delays only itself. Real-time playback never reaches the bound, even straight after
// such a loop.
//
// A person who scrubs through a title would reach it after about ten seeks. Streams near their bound therefore share a
// part of the node's idle capacity, for which they are not charged.
//
// Retries have a budget of their own, so that an outage of the viewer's path leaves no debt. Not thread-safe.
class StreamRateLimiter {
 public:
  struct Request {
    StreamId stream{};
    uint32_t group_size = 0;
    Duration unit_duration{};
    bool is_startup = false;
    Duration service_time{};  // Of the unit, on the slower of the node's link and disk.
    uint64_t generation = 0;
    UnitIndex unit = 0;
    bool is_uncertain_failover = false;  // Counts as a retry.
    bool is_playing = false;
  };

  // `get_backlog` returns the time that the node needs for the scheduled units in its queue.
  explicit StreamRateLimiter(std::function<Duration()> get_backlog);

  // Charges the unit and returns zero, or returns the time after which to ask again.
  Duration TryAcquire(const Request& request, TimePoint now);
  // Pays for the retry of a unit that could not be reconstructed.
  void Refund(StreamId stream, Duration unit_duration, TimePoint now);

 private:
  // Both buckets count seconds of media.
  struct Budget {
    TokenBucket playback;
    TokenBucket retries;
    uint64_t generation = 0;
    UnitIndex end_unit = 0;  // A request for an earlier unit of that generation is a retry.
  };

  bool TryAcquireIdleCapacity(Duration service_time, TimePoint now);

  std::function<Duration()> get_backlog_;
  TokenBucket idle_capacity_;  // In seconds of service time.
  std::map<StreamId, Budget> budgets_;
  TimePoint next_cleanup_time_;
};

}  // namespace stripecast
