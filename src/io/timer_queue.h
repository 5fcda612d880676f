#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "io/event_loop.h"

namespace stripecast {

// The timers of one event loop, multiplexed on one wakeup. Postponing a running timer, which a timeout does on every
// message, takes constant time: the timer keeps its position and is inserted again when that is reached.
// It must outlive its timers. Not thread-safe.
class TimerQueue {
 public:
  // `set_wakeup` must arrange a call of RunExpired at the given time, replacing the previous one.
  TimerQueue(const EventLoop& loop, Callback<TimePoint> set_wakeup) : loop_(loop), set_wakeup_(std::move(set_wakeup)) {}

  std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry);
  // Runs the callbacks of the expired timers in order of expiry time.
  void RunExpired();

 private:
  class QueuedTimer;
  // A time that is not later than the timer's expiry, and a sequence number.
  using QueueKey = std::pair<TimePoint, uint64_t>;

  void AdvanceWakeup(TimePoint time);

  const EventLoop& loop_;
  Callback<TimePoint> set_wakeup_;
  absl::btree_map<QueueKey, QueuedTimer*> entries_;  // A search touches no timer, so it has few cache misses.
  uint64_t last_sequence_ = 0;
  TimePoint wakeup_time_ = TimePoint::max();
  TimePoint last_run_time_;
};

}  // namespace stripecast
