#pragma once

#include <array>

#include "base/time.h"

namespace stripecast {

// Estimates a viewer's downlink from its last three transfers. The slowest of them is ignored, because its sender may
// have been the limit.
class DownlinkEstimator {
 public:
  // `byte_count` bytes arrived, from all senders together, during a transfer. `receive_time` counts from its first
  // bytes, and `response_time` from when it was due.
  void AddSample(size_t byte_count, Duration receive_time, Duration response_time);
  // Zero before the first sample.
  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }

 private:
  struct Sample {
    double byte_count = 0;
    double seconds = 0;
  };

  std::array<Sample, 3> samples_;
  size_t sample_count_ = 0;
  double bytes_per_second_ = 0;
};

}  // namespace stripecast
