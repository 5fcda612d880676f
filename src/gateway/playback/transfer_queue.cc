#include "gateway/playback/transfer_queue.h"

#include <algorithm>
#include <utility>

namespace stripecast {
namespace {

// The unused rate that later transfers may use at once. It covers the delays of timers on a busy host, but
// a link drops the packets of a longer burst.
constexpr Duration kMaxCredit = 40ms;

}  // namespace

TransferQueue::Turn::Turn(TransferQueue& queue, const Transfer& transfer, std::function<void()> notify, TimePoint now)
    : queue_(queue), transfer_(transfer), notify_(std::move(notify)), retry_time_(now) {
  const std::scoped_lock lock(queue_.mutex_);
  TimePoint deadline = transfer.deadline.value_or(now);
  if (!transfer.deadline) {
    const uint64_t byte_count = queue_.waiting_byte_counts_[transfer.client_id] += transfer.byte_count;
    const double fair_rate = queue_.bytes_per_second_ / static_cast<double>(queue_.turns_.size() + 1);
    deadline += FromSeconds(static_cast<double>(byte_count) / fair_rate);
  }
  entry_ = queue_.turns_.emplace(deadline, this);
}

TransferQueue::Turn::~Turn() {
  const std::scoped_lock lock(queue_.mutex_);
  if (!entry_) return;
  const bool was_first = *entry_ == queue_.turns_.begin();
  queue_.RemoveTurn(*this);
  if (was_first && !queue_.turns_.empty()) queue_.turns_.begin()->second->notify_();
}

bool TransferQueue::Turn::TryAcquire(TimePoint now) {
  const std::scoped_lock lock(queue_.mutex_);
  queue_.Refill(now);
  while (!queue_.turns_.empty() && queue_.balance_ >= 0) {
    Turn& first = *queue_.turns_.begin()->second;
    queue_.balance_ -= static_cast<double>(first.transfer_.byte_count);
    queue_.RemoveTurn(first);
    if (&first != this) first.notify_();
    // The next turn has to poll from now on.
    if (queue_.balance_ < 0 && !queue_.turns_.empty()) queue_.turns_.begin()->second->notify_();
  }
  if (!entry_) return true;
  retry_time_ = *entry_ == queue_.turns_.begin() ? now + FromSeconds(-queue_.balance_ / queue_.bytes_per_second_) + 1us
                                                 : TimePoint::max();
  return false;
}

void TransferQueue::SetRate(double bits_per_second, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (refill_time_) Refill(now);
  bytes_per_second_ = bits_per_second / 8;
}

bool TransferQueue::TryAcquire(uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Refill(now);
  if (!turns_.empty() || balance_ < 0) return false;
  balance_ -= static_cast<double>(byte_count);
  return true;
}

void TransferQueue::Charge(int64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Refill(now);
  balance_ -= static_cast<double>(byte_count);
  if (byte_count < 0 && !turns_.empty()) turns_.begin()->second->notify_();
}

void TransferQueue::Refill(TimePoint now) {
  // Each thread has read the clock at the start of its own callback.
  const TimePoint previous_time = refill_time_.value_or(now - kMaxCredit);
  refill_time_ = std::max(now, previous_time);
  balance_ = std::min(balance_ + (bytes_per_second_ * ToSeconds(*refill_time_ - previous_time)),
                      bytes_per_second_ * ToSeconds(kMaxCredit));
}

void TransferQueue::RemoveTurn(Turn& turn) {
  turns_.erase(*std::exchange(turn.entry_, std::nullopt));
  if (!turn.transfer_.deadline && (waiting_byte_counts_[turn.transfer_.client_id] -= turn.transfer_.byte_count) == 0)
    waiting_byte_counts_.erase(turn.transfer_.client_id);
}

}  // namespace stripecast
