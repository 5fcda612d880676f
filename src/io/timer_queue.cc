#include "io/timer_queue.h"

#include <algorithm>
#include <optional>

namespace stripecast {

class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(TimerQueue& queue, Callback<> on_expiry)
      : queue_(queue), on_expiry_(std::make_shared<Callback<>>(std::move(on_expiry))) {}
  ~QueuedTimer() override { Cancel(); }

  void StartAt(TimePoint expiry_time) override {
    expiry_time_ = std::max(expiry_time, queue_.last_run_time_ + Duration(1));
    if (!key_ || expiry_time_ < key_->first) Enqueue();
  }
  void StartAfter(Duration delay) override { StartAt(queue_.loop_.Now() + delay); }
  void Cancel() override {
    if (key_) queue_.entries_.erase(*key_);
    key_.reset();
  }
  [[nodiscard]] bool IsRunning() const override { return key_.has_value(); }

  void RunOrRequeue(TimePoint queue_time) {
    if (expiry_time_ > queue_time) return Enqueue();
    Cancel();
    const auto on_expiry = on_expiry_;  // The callback may destroy this timer.
    (*on_expiry)();
  }

 private:
  void Enqueue() {
    Cancel();
    key_.emplace(expiry_time_, ++queue_.last_sequence_);
    queue_.entries_.emplace(*key_, this);
    queue_.AdvanceWakeup(expiry_time_);
  }

  TimerQueue& queue_;
  std::shared_ptr<Callback<>> on_expiry_;
  TimePoint expiry_time_;
  std::optional<QueueKey> key_;
};

std::unique_ptr<Timer> TimerQueue::CreateTimer(Callback<> on_expiry) {
  return std::make_unique<QueuedTimer>(*this, std::move(on_expiry));
}

void TimerQueue::RunExpired() {
  last_run_time_ = loop_.Now();
  wakeup_time_ = TimePoint::min();  // Timers that the callbacks start share the one wakeup that is set below.
  while (!entries_.empty() && entries_.begin()->first.first <= last_run_time_) {
    entries_.begin()->second->RunOrRequeue(entries_.begin()->first.first);
  }
  wakeup_time_ = TimePoint::max();
  if (!entries_.empty()) AdvanceWakeup(entries_.begin()->first.first);
}

void TimerQueue::AdvanceWakeup(TimePoint time) {
  if (time >= wakeup_time_) return;
  wakeup_time_ = time;
  set_wakeup_(time);
}

}  // namespace stripecast
