#pragma once

#include <algorithm>
#include <memory>

#include "io/event_loop.h"

namespace stripecast {

// A timer for actions that depend on what has arrived on sockets. If it expires late, the process was paused or busy,
// so it first gives the event loop time to read them. The callback must not destroy the timer. Not thread-safe.
class PauseTolerantTimer {
 public:
  PauseTolerantTimer(EventLoop& loop, Callback<> on_expiry)
      : loop_(loop), on_expiry_(std::move(on_expiry)), timer_(loop.CreateTimer([this] { OnTimerExpired(); })) {}
  PauseTolerantTimer(const PauseTolerantTimer&) = delete;
  PauseTolerantTimer& operator=(const PauseTolerantTimer&) = delete;

  // TimePoint::max() cancels the timer.
  void StartAt(TimePoint expiry_time) {
    if (expiry_time == TimePoint::max()) return timer_->Cancel();
    expiry_time_ = expiry_time;
    timer_->StartAt(std::max(expiry_time, grace_end_time_));
  }

  [[nodiscard]] TimePoint expiry_time() const { return expiry_time_; }

 private:
  static constexpr Duration kLateThreshold = 100ms;
  static constexpr Duration kGracePeriod = 20ms;

  void OnTimerExpired() {
    const TimePoint now = loop_.Now();
    is_in_grace_period_ = !is_in_grace_period_ && now - expiry_time_ > kLateThreshold;
    if (!is_in_grace_period_) return on_expiry_();
    grace_end_time_ = now + kGracePeriod;
    timer_->StartAt(grace_end_time_);
  }

  EventLoop& loop_;
  Callback<> on_expiry_;
  std::unique_ptr<Timer> timer_;
  TimePoint expiry_time_;
  TimePoint grace_end_time_;
  bool is_in_grace_period_ = false;
};

}  // namespace stripecast
