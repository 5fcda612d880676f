#pragma once

#include <algorithm>
#include <utility>

#include "protocol/channel.h"

namespace stripecast {

// Limits a connection on a long path to about the viewer's downlink, if that has little to spare. Each node sends one
// unit and then falls silent, so its congestion control keeps probing at up to three times the downlink's rate. That
// overflows any queue that is shorter than the round trip, and each repair leaves the downlink idle for a round trip.
class PathPacer {
 public:
  // `channel` must outlive the pacer.
  explicit PathPacer(Channel& channel) : channel_(channel) {}

  // Call before each unit. `measured_rate` is the viewer's, or 0. Both rates are in bytes a second.
  void UpdateLimit(double measured_rate, double min_sufficient_rate) {
    double limit = 0;
    if (measured_rate > 0 && measured_rate < kMaxRateRatio * min_sufficient_rate &&
        channel_.GetSendStatistics().min_round_trip >= kMinRoundTrip) {
      limit = std::max(kProbeGain * measured_rate, min_sufficient_rate);
    }
    if (std::exchange(is_limited_, limit > 0) || limit > 0) channel_.SetMaxSendRate(limit);
  }

 private:
  // On a shorter path, a limit that random losses have made too low costs more slack than an overflow.
  static constexpr Duration kMinRoundTrip = 100ms;
  static constexpr double kMaxRateRatio = 2.5;
  // Lets the measurement rise, while the excess of one unit still fits in a queue of 200 ms.
  static constexpr double kProbeGain = 1.1;

  Channel& channel_;
  bool is_limited_ = false;
};

}  // namespace stripecast
