#include "node/scheduling/input_scheduler.h"

namespace stripecast {

void InputScheduler::ScheduledConnection::WaitReadable(Callback<> on_ready) {
  if (!is_scheduled_) return inner()->WaitReadable(std::move(on_ready));
  on_ready_ = std::move(on_ready);
  inner()->WaitReadable([this] { Enqueue(); });
}

InputScheduler::ScheduledConnection::~ScheduledConnection() {
  if (entry_) (on_read_ ? scheduler_.expedited_queue_ : scheduler_.queue_).erase(*entry_);
}

void InputScheduler::ScheduledConnection::RunAfterInput(Callback<> on_read) {
  if (!entry_ && !is_in_turn_) return on_read();
  if (!std::exchange(on_read_, std::move(on_read)) && entry_)
    scheduler_.expedited_queue_.splice(scheduler_.expedited_queue_.end(), scheduler_.queue_, *entry_);
}

void InputScheduler::ScheduledConnection::Enqueue() {
  if (entry_) return;
  scheduler_.QueueTask([this] { RunTurn(); });
  entry_ = std::prev(scheduler_.queue_.end());
  ready_time_ = (*entry_)->time;
  if (on_queued_) on_queued_();
}

void InputScheduler::ScheduledConnection::RunTurn() {
  entry_.reset();
  delay_ = scheduler_.loop_.Now() - ready_time_;
  is_in_turn_ = true;
  const auto token = lifetime_.GetToken();
  if (on_ready_) std::exchange(on_ready_, nullptr)();
  if (token.expired()) return;
  is_in_turn_ = false;
  if (on_read_) std::exchange(on_read_, nullptr)();
}

void InputScheduler::QueueTask(Callback<> task) {
  queue_.push_back({loop_.Now(), std::move(task)});
  PostTurn();
}

void InputScheduler::PostTurn() {
  if ((queue_.empty() && expedited_queue_.empty()) || std::exchange(is_turn_posted_, true)) return;
  loop_.Post(lifetime_.Bind([this] {
    if (std::list<Entry>& queue = expedited_queue_.empty() ? queue_ : expedited_queue_; !queue.empty()) {
      Callback<> task = std::move(queue.front().task);
      queue.pop_front();
      task();
    }
    is_turn_posted_ = false;
    PostTurn();
  }));
}

}  // namespace stripecast
