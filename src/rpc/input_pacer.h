#pragma once

#include <algorithm>

#include "base/time.h"

namespace stripecast {

// Limits the rate at which several channels together read payloads, in turns. TCP's flow control then slows their
// senders. Not thread-safe.
class InputPacer {
 public:
  // 0 removes the limit.
  void set_bytes_per_second(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // Returns the most that a channel may read in one turn.
  [[nodiscard]] size_t GetTurnLength() const {
    return bytes_per_second_ == 0 ? SIZE_MAX
                                  : std::max(kMinTurnLength, static_cast<size_t>(bytes_per_second_ * kTurnSeconds));
  }

  // Charges `length` bytes that a channel has read, and returns when it may read again.
  TimePoint ChargeTurn(size_t length, TimePoint now) {
    last_turn_time_ = now;
    if (bytes_per_second_ == 0) return now;
    idle_time_ = std::max(idle_time_, now - FromSeconds(kTurnSeconds)) +
                 FromSeconds(static_cast<double>(length) / bytes_per_second_);
    return idle_time_;
  }

  [[nodiscard]] TimePoint last_turn_time() const { return last_turn_time_; }

 private:
  static constexpr size_t kMinTurnLength = 4096;
  static constexpr double kTurnSeconds = 0.005;

  double bytes_per_second_ = 0;
  TimePoint idle_time_;
  TimePoint last_turn_time_;
};

}  // namespace stripecast
