#pragma once

#include <boost/intrusive/set.hpp>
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
  struct Entry : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TimePoint queue_time;  // Not later than the timer's expiry time.
    bool operator<(const Entry& other) const { return queue_time < other.queue_time; }
  };

  void AdvanceWakeup(TimePoint time);

  const EventLoop& loop_;
  Callback<TimePoint> set_wakeup_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> entries_;
  TimePoint wakeup_time_ = TimePoint::max();
  TimePoint last_run_time_;
};

}  // namespace stripecast
