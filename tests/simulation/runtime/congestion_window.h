#pragma once

#include <algorithm>
#include <limits>

#include "tests/simulation/runtime/simulated_link.h"

namespace stripecast {

// Approximates the congestion control that src/io/net/tcp_connection.cc selects: on a short path, Reno with CUBIC's
// decrease factor; on a long one, BBR, which paces its segments and keeps the window that its delivery rate needs.
class CongestionWindow {
 public:
  // `delivered_length` bytes were acknowledged during `round_trip`, the last `length` of them now.
  void RecordAcknowledgement(size_t length, uint64_t delivered_length, Duration round_trip) {
    smoothed_round_trip_ = min_round_trip_ == 0s ? round_trip : ((7 * smoothed_round_trip_) + round_trip) / 8;
    min_round_trip_ = min_round_trip_ == 0s ? round_trip : std::min(min_round_trip_, round_trip);
    path_capacity_ = static_cast<double>(delivered_length) * ToSeconds(min_round_trip_) / ToSeconds(round_trip + 1us);
    if (2 * max_flight_length_ <= length_) return;
    length_ += static_cast<double>(length) * (length_ < slow_start_threshold_ ? 1 : kPacketLength / length_);
  }

  void RecordFlight(size_t flight_length) {
    max_flight_length_ = std::max(max_flight_length_, static_cast<double>(flight_length));
  }

  void RecordLoss(TimePoint now) {
    if (now < recovery_end_time_) return;
    recovery_end_time_ = now + smoothed_round_trip_;
    length_ = std::max(IsLongPath() ? std::min(length_, 2 * path_capacity_) : 0.7 * length_, 2 * kPacketLength);
    if (!IsLongPath()) slow_start_threshold_ = length_;
  }

  void RecordTimeout(TimePoint now) {
    if (length_ > kPacketLength) RecordLoss(now);
    length_ = kPacketLength;
  }

  [[nodiscard]] Duration GetPacingDelay(size_t length) const {
    return IsLongPath() ? FromSeconds(ToSeconds(min_round_trip_) * static_cast<double>(length) / (2 * length_)) : 0s;
  }
  [[nodiscard]] size_t GetLength() const { return static_cast<size_t>(length_); }
  [[nodiscard]] Duration smoothed_round_trip() const { return smoothed_round_trip_; }
  [[nodiscard]] Duration min_round_trip() const { return min_round_trip_; }

 private:
  static constexpr double kPacketLength = kMaxPacketPayload;

  [[nodiscard]] bool IsLongPath() const { return min_round_trip_ > 20ms; }

  double length_ = 10 * kPacketLength;
  double slow_start_threshold_ = std::numeric_limits<double>::max();
  double max_flight_length_ = 0;
  double path_capacity_ = 0;  // The bandwidth-delay product.
  Duration smoothed_round_trip_{};
  Duration min_round_trip_{};
  TimePoint recovery_end_time_;
};

}  // namespace stripecast
