#pragma once

#include <deque>
#include <map>
#include <memory>

#include "io/event_loop.h"

namespace stripecast {

// The order in which an overloaded head-end refuses requests.
enum class RequestPriority : uint8_t {
  kBeforeStart,  // Such as signing a URL. A refusal wastes no earlier work.
  kStart,
  kAdmitted,  // Of an admitted viewer or an operator. It is never delayed or refused.
};

// Bounds the requests of new viewers that are in progress, so that they meet their timeouts however many arrive, and
// whether this process or the nodes are short of capacity.
//
// Further requests wait in a queue, which absorbs a burst. A queue that does not empty shows an overload, during which
// only requests that would wait briefly are accepted. Not thread-safe.
class LoadShedder {
 public:
  // The request is in progress until its last copy is destroyed. It is null if the request is refused.
  using Permit = std::shared_ptr<void>;

  // `loop` must outlive this object.
  explicit LoadShedder(EventLoop& loop);

  // Calls `on_decided` at once or later. `priority` is below kAdmitted.
  void RequestPermit(RequestPriority priority, Callback<Permit> on_decided);

  static constexpr size_t kMaxActiveCount = 256;
  // A request that takes longer no longer counts, since it probably waits for a failed server.
  static constexpr Duration kMaxActiveTime = 1s;
  static constexpr Duration kMaxBurstWait = 2s;

 private:
  struct QueuedRequest {
    TimePoint arrival_time;
    Callback<Permit> on_decided;
  };

  Permit IssuePermit();
  void ServeQueue();

  EventLoop& loop_;
  std::map<uint64_t, TimePoint> start_times_;  // Of the active requests, by their rising ids.
  uint64_t last_id_ = 0;
  std::deque<QueuedRequest> queue_;
  TimePoint backlog_start_time_;  // Since then, the queue has been empty only briefly.
  TimePoint last_backlog_time_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
