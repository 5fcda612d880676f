#include "io/semaphore.h"

namespace stripecast {

Task<Permit> Semaphore::Acquire(size_t amount) {
  return CallAsync<Permit>([&](Completion<Permit> done) {
    if (waiters_.empty() && CanGrant(amount)) return done(CreatePermit(amount));
    waiters_.push_back({amount, std::move(done)});
  });
}

Permit Semaphore::CreatePermit(size_t amount) {
  used_amount_ += amount;
  return {this, lifetime_.Bind([this, amount](void*) {
            used_amount_ -= amount;
            ScheduleGrant();
          })};
}

// Permits are also released by destructors, in which no task may resume.
void Semaphore::ScheduleGrant() {
  if (waiters_.empty()) return;
  loop_.Post(lifetime_.Bind([this] {
    if (waiters_.empty() || !CanGrant(waiters_.front().amount)) return;
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    ScheduleGrant();
    waiter.done(CreatePermit(waiter.amount));
  }));
}

}  // namespace stripecast
