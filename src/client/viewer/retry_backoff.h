#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace stripecast {

// Exponential backoff with jitter, so that the viewers of a failed node do not all retry together.
class RetryBackoff {
 public:
  static constexpr Duration kMinDelay = 250ms;
  static constexpr Duration kMaxDelay = 2s;

  // Doubles the limit, and uses `random` to select a delay from its upper half.
  void RecordAttempt(uint64_t random) {
    limit_ = std::min(2 * limit_, kMaxDelay);
    delay_ = limit_ - Duration(random % static_cast<uint64_t>(limit_.count() / 2));
  }

  // The time from the last attempt to the next.
  [[nodiscard]] Duration delay() const { return delay_; }

 private:
  Duration limit_ = kMinDelay;
  Duration delay_ = kMinDelay;
};

}  // namespace stripecast
