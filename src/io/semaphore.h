#pragma once

#include <list>
#include <memory>

#include "base/task.h"
#include "io/event_loop.h"

namespace stripecast {

// Holds part of a Semaphore's capacity until its last copy is destroyed.
using Permit = std::shared_ptr<void>;

// Bounds what concurrent tasks use together, and serves them in arrival order. Not thread-safe.
class Semaphore {
 public:
  Semaphore(EventLoop& loop, size_t capacity) : loop_(loop), capacity_(capacity) {}

  // Never fails. An amount above the capacity is granted when no other permit exists.
  Task<Permit> Acquire(size_t amount = 1);
  [[nodiscard]] bool IsIdle() const { return used_amount_ == 0 && waiters_.empty(); }

 private:
  struct Waiter {
    size_t amount = 0;
    Completion<Permit> done;
  };

  [[nodiscard]] bool CanGrant(size_t amount) const { return used_amount_ == 0 || used_amount_ + amount <= capacity_; }
  Permit CreatePermit(size_t amount);
  void ScheduleGrant();

  EventLoop& loop_;
  size_t capacity_;
  size_t used_amount_ = 0;
  std::list<Waiter> waiters_;
  Lifetime lifetime_;
};

}  // namespace stripecast
