#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace stripecast {

// Starts transfers at a limited byte rate, earliest deadline first. A transfer is charged when it starts, and none
// starts while there is a debt, so waiting transfers never add to the debt. It has no timer: the owner of the first
// waiting turn polls at its retry_time(). Thread-safe.
class TransferQueue {
 public:
  struct Transfer {
    uint64_t byte_count = 0;
    // Without it, the transfer is due when it would end if its client had an equal share of the rate.
    std::optional<TimePoint> deadline;
    uint64_t client_id = 0;
  };

  // One waiting transfer. Destruction cancels it. The queue must outlive it.
  class Turn {
   public:
    // `notify` asks for an early call of TryAcquire. It runs on any thread, and must not use the queue.
    Turn(TransferQueue& queue, const Transfer& transfer, std::function<void()> notify, TimePoint now);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    // Returns false if the caller must wait for retry_time() or `notify`.
    bool TryAcquire(TimePoint now);
    [[nodiscard]] TimePoint retry_time() const { return retry_time_; }

   private:
    friend class TransferQueue;

    TransferQueue& queue_;
    const Transfer transfer_;
    const std::function<void()> notify_;
    TimePoint retry_time_;
    // Absent once the transfer has started. The queue's lock guards it.
    std::optional<std::multimap<TimePoint, Turn*>::iterator> entry_;
  };

  // `bits_per_second` must be positive. It also applies to the present debt.
  void SetRate(double bits_per_second, TimePoint now);
  // Starts a transfer if that needs no wait.
  bool TryAcquire(uint64_t byte_count, TimePoint now);
  // Accounts for bytes that have taken no turn. A negative `byte_count` refunds the unused part of a turn.
  void Charge(int64_t byte_count, TimePoint now);

 private:
  // All of these require the lock.
  void Refill(TimePoint now);
  void RemoveTurn(Turn& turn);

  std::mutex mutex_;  // Guards the remaining members.
  double bytes_per_second_ = 0;
  double balance_ = 0;  // In bytes.
  std::optional<TimePoint> refill_time_;
  std::multimap<TimePoint, Turn*> turns_;             // By deadline.
  std::map<uint64_t, uint64_t> waiting_byte_counts_;  // Of each client's turns without a deadline.
};

}  // namespace stripecast
