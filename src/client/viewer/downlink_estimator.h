#pragma once

#include <array>

#include "base/time.h"

namespace stripecast {

// Estimates a viewer's downlink from its last three transfers. The slowest of them is ignored, because its sender may
// have been the limit, unless the others are so much shorter that they may have fitted in a shaper's burst.
class DownlinkEstimator {
 public:
  // `byte_count` bytes arrived, from all senders together, during a transfer. `receive_time` counts from its first
  // bytes, and `response_time` from when it was due.
  void AddSample(size_t byte_count, Duration receive_time, Duration response_time);
  // The next transfers follow each other without a pause, in which a shaper's bucket would refill.
  void HandleSeek() { transfers_since_seek_ = 0; }
  // Zero before the first sample.
  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }
  // Returns whether the samples are long enough to predict a transfer of `length` bytes. A shaper passes a burst of
  // unknown length at any speed.
  [[nodiscard]] bool CanPredict(size_t length) const;
  // Returns whether the samples cannot all have been part of one burst.
  [[nodiscard]] bool is_conclusive() const { return is_conclusive_; }

 private:
  struct Sample {
    double byte_count = 0;
    double seconds = 0;
  };

  std::array<Sample, 3> samples_;
  size_t sample_count_ = 0;
  size_t transfer_count_ = 0;  // Includes those too short for a sample.
  size_t transfers_since_seek_ = 0;
  bool is_conclusive_ = false;
  double bytes_per_second_ = 0;
  double measured_byte_count_ = 0;  // The basis of bytes_per_second_.
};

}  // namespace stripecast
