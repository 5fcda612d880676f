#include "io/timer_queue.h"

#include <algorithm>

namespace stripecast {

class TimerQueue::QueuedTimer final : public Timer, public Entry {
 public:
  QueuedTimer(TimerQueue& queue, Callback<> on_expiry)
      : queue_(queue), on_expiry_(std::make_shared<Callback<>>(std::move(on_expiry))) {}

  void StartAt(TimePoint expiry_time) override {
    expiry_time_ = std::max(expiry_time, queue_.last_run_time_ + Duration(1));
    if (!is_linked() || expiry_time_ < queue_time) Enqueue();
  }
  void StartAfter(Duration delay) override { StartAt(queue_.loop_.Now() + delay); }
  void Cancel() override { unlink(); }
  [[nodiscard]] bool IsRunning() const override { return is_linked(); }

  void RunOrRequeue() {
    if (expiry_time_ > queue_time) return Enqueue();
    unlink();
    const auto on_expiry = on_expiry_;  // The callback may destroy this timer.
    (*on_expiry)();
  }

 private:
  void Enqueue() {
    unlink();
    queue_time = expiry_time_;
    queue_.entries_.insert(*this);
    queue_.AdvanceWakeup(queue_time);
  }

  TimerQueue& queue_;
  std::shared_ptr<Callback<>> on_expiry_;
  TimePoint expiry_time_;
};

std::unique_ptr<Timer> TimerQueue::CreateTimer(Callback<> on_expiry) {
  return std::make_unique<QueuedTimer>(*this, std::move(on_expiry));
}

void TimerQueue::RunExpired() {
  last_run_time_ = loop_.Now();
  wakeup_time_ = TimePoint::min();  // Timers that the callbacks start share the one wakeup that is set below.
  while (!entries_.empty() && entries_.begin()->queue_time <= last_run_time_) {
    static_cast<QueuedTimer&>(*entries_.begin()).RunOrRequeue();
  }
  wakeup_time_ = TimePoint::max();
  if (!entries_.empty()) AdvanceWakeup(entries_.begin()->queue_time);
}

void TimerQueue::AdvanceWakeup(TimePoint time) {
  if (time >= wakeup_time_) return;
  wakeup_time_ = time;
  set_wakeup_(time);
}

}  // namespace stripecast
