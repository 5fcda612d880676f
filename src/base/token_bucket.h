#pragma once

#include <algorithm>

#include "base/time.h"

namespace stripecast {

// A rate limiter that starts full and may go into deficit. Not thread-safe.
class TokenBucket {
 public:
  TokenBucket(double tokens_per_second, double capacity, TimePoint now)
      : tokens_per_second_(tokens_per_second), capacity_(capacity), balance_(capacity), update_time_(now) {}

  [[nodiscard]] double GetBalance(TimePoint now) const {
    return std::min(capacity_, balance_ + (ToSeconds(now - update_time_) * tokens_per_second_));
  }

  // Returns the time until the balance reaches `token_count`.
  [[nodiscard]] Duration GetDelay(double token_count, TimePoint now) const {
    const double deficit = token_count - GetBalance(now);
    return deficit <= 0 ? Duration::zero() : FromSeconds(deficit / tokens_per_second_) + 1us;
  }

  void Consume(double token_count, TimePoint now) {
    balance_ = GetBalance(now) - token_count;
    update_time_ = now;
  }

 private:
  double tokens_per_second_;
  double capacity_;
  double balance_;
  TimePoint update_time_;
};

}  // namespace stripecast
