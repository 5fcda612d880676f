#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace stripecast {

// Measures how fast a queue is served, whether a link, a disk or the CPU limits it. Only an interval throughout which
// work was waiting shows that limit; in any other, the rate is taken to be the configured one. Not thread-safe.
class ServiceRateMeter {
 public:
  ServiceRateMeter(double max_bytes_per_second, TimePoint now)
      : max_bytes_per_second_(max_bytes_per_second), start_time_(now) {}

  // Ends an interval in which `byte_count` bytes were served.
  void EndInterval(double byte_count, bool was_busy, TimePoint now) {
    const double seconds = ToSeconds(now - std::exchange(start_time_, now));
    if (seconds <= 0) return;
    const double share = was_busy ? byte_count / seconds / max_bytes_per_second_ : 1;
    rate_share_ = std::clamp(std::lerp(rate_share_, share, kSampleWeight), kMinShare, 1.0);
  }

  // The measured rate over the configured one.
  [[nodiscard]] double rate_share() const { return rate_share_; }

 private:
  static constexpr double kMinShare = 0.001;
  static constexpr double kSampleWeight = 0.2;

  double max_bytes_per_second_;
  double rate_share_ = 1;
  TimePoint start_time_;
};

}  // namespace stripecast
