#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace stripecast {

// Decides how much of a node's inbound link uploads may use. After a failure, that link receives partial XORs at up to
// three quarters of the rate that the node sends to its streams, and they must not compete with uploads.
// Not thread-safe.
class UploadLimiter {
 public:
  UploadLimiter(double link_bytes_per_second, TimePoint now)
      : link_bytes_per_second_(link_bytes_per_second), update_time_(now) {}

  // `reserved_byte_count` is the running total that the node has sent to streams. Returns the limit in bytes per
  // second, or 0 if there is none.
  double UpdateLimit(double reserved_byte_count, TimePoint now) {
    const double seconds = ToSeconds(now - std::exchange(update_time_, now));
    const double byte_count = reserved_byte_count - std::exchange(reserved_byte_count_, reserved_byte_count);
    stream_share_ = (stream_share_ * std::exp(-seconds / kAveragingSeconds)) +
                    (byte_count / link_bytes_per_second_ / kAveragingSeconds);
    if (stream_share_ < kMinStreamShare) return 0;
    return link_bytes_per_second_ * std::max(kMaxTotalShare - stream_share_, kMinUploadShare);
  }

 private:
  static constexpr double kAveragingSeconds = 5;
  // Less than a connection's fair share of a link that uploads saturate.
  static constexpr double kMinStreamShare = 0.03;
  static constexpr double kMaxTotalShare = 0.85;
  static constexpr double kMinUploadShare = 0.2;

  double link_bytes_per_second_;
  TimePoint update_time_;
  double reserved_byte_count_ = 0;
  double stream_share_ = 0;
};

}  // namespace stripecast
