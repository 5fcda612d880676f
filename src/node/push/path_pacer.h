#pragma once

#include <algorithm>
#include <utility>

#include "rpc/channel.h"

namespace stripecast {

// Limits a connection on a remote path to about the viewer's downlink, if that has little to spare. Each node sends one
// unit and then falls silent, so its congestion control keeps probing at up to three times the downlink's rate. That
// overflows any queue that is shorter than the round trip. Each repair leaves the downlink idle for a round trip, and
// the retransmissions take link time that admission has not reserved.
class PathPacer {
 public:
  // `channel` must outlive the pacer.
  explicit PathPacer(Channel& channel) : channel_(channel) {}

  // Call after a unit has arrived. Returns true once, when the connection has lost more than random losses explain.
  bool DetectOverflow() {
    if (has_overflowed_ || !may_be_tight_) return false;
    const SendStatistics statistics = channel_.GetSendStatistics();
    const double lost_bytes =
        static_cast<double>(statistics.retransmitted_bytes) - static_cast<double>(statistics.duplicate_bytes);
    has_overflowed_ =
        statistics.min_round_trip >= kMinOverflowRoundTrip &&
        lost_bytes > kMaxRandomLossBytes + (kMaxRandomLossShare * static_cast<double>(statistics.delivered_bytes));
    return has_overflowed_;
  }
  // Call if another node's connection to the viewer has overflowed.
  void RecordOverflow() { has_overflowed_ = true; }

  // Call before each unit. `measured_rate` is the viewer's, or 0. Both rates are in bytes a second.
  void UpdateLimit(double measured_rate, double min_sufficient_rate) {
    double limit = 0;
    may_be_tight_ = measured_rate < kMaxRateRatio * min_sufficient_rate;
    if (measured_rate > 0 && may_be_tight_ &&
        channel_.GetSendStatistics().min_round_trip >= (has_overflowed_ ? kMinOverflowRoundTrip : kMinRoundTrip)) {
      limit = std::max(kProbeGain * measured_rate, min_sufficient_rate);
    }
    if (std::exchange(is_limited_, limit > 0) || limit > 0) channel_.SetMaxSendRate(limit);
  }

 private:
  // A shorter path is limited only after an overflow, because a limit that random losses have made too low costs slack.
  static constexpr Duration kMinRoundTrip = 100ms;
  static constexpr Duration kMinOverflowRoundTrip = 20ms;
  static constexpr double kMaxRandomLossShare = 0.05;
  static constexpr double kMaxRandomLossBytes = 20e3;
  static constexpr double kMaxRateRatio = 2.5;
  // Lets the measurement rise, while the excess of one unit still fits in a queue of 200 ms.
  static constexpr double kProbeGain = 1.1;

  Channel& channel_;
  bool may_be_tight_ = false;  // At the last unit, the downlink was slow or not measured.
  bool has_overflowed_ = false;
  bool is_limited_ = false;
};

}  // namespace stripecast
