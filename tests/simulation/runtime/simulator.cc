#include "tests/simulation/runtime/simulator.h"

namespace stripecast {

void Simulator::Schedule(Duration delay, Callback<> callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  callbacks_[free_callback_indexes_.back()] = std::move(callback);
  events_.push({now_ + std::max(delay, Duration::zero()), event_count_++, free_callback_indexes_.back()});
  free_callback_indexes_.pop_back();
}

void Simulator::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Simulator::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!is_done()) {
    if (events_.empty() || events_.top().time > deadline) {
      now_ = deadline;
      return false;
    }
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    AddToTrace(now_.time_since_epoch().count());
    free_callback_indexes_.push_back(event.callback_index);
    std::exchange(callbacks_[event.callback_index], nullptr)();
  }
  return true;
}

}  // namespace stripecast
