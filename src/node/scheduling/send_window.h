#pragma once

#include "io/net/transport.h"

namespace stripecast {

// Limits one connection's undelivered bytes to what it delivers in two round trips and a short time. The rest stays in
// the node's queue, where it can still be reordered or cancelled. It does no I/O. Not thread-safe.
class SendWindow {
 public:
  // The usual time between two calls of Update while bytes are undelivered.
  static constexpr Duration kPollInterval = 50ms;

  // What has happened between two calls of Update.
  struct Progress {
    Duration duration{};
    double delivered_bytes = 0;
    double retransmitted_bytes = 0;
    // The network lost packets, or delivered at less than half of the expected rate.
    bool is_late = false;
  };

  // Until it is measured, the delivery rate is assumed to be `bytes_per_second`.
  void SetExpectedRate(double bytes_per_second);
  // For a receiver that reports no downlink; call before each unit. The faster of the last two units that kept the
  // connection busy becomes the expected rate, so a slow downlink is not taken for congestion.
  void LearnExpectedRate();
  // Call before a write. After a pause, the window starts from at most `bytes_per_second`, and grows as bytes arrive.
  void LimitInitialRate(double bytes_per_second, TimePoint now);
  void RecordWrite(size_t length, TimePoint now);
  // Opens the window by what has been delivered, without a measurement.
  void Refresh(const SendStatistics& statistics);
  // Excludes what has been delivered so far from the next Update.
  void SkipDeliveredBytes(const SendStatistics& statistics) {
    statistics_.delivered_bytes = statistics.delivered_bytes;
  }
  Progress Update(const SendStatistics& statistics, TimePoint now);

  [[nodiscard]] size_t GetLength() const;
  [[nodiscard]] bool IsFull() const { return undelivered_bytes_ >= GetLength(); }
  [[nodiscard]] bool is_idle() const { return is_idle_; }
  // Returns for how long the network had delivered nothing at the last Update.
  [[nodiscard]] Duration GetStallDuration() const { return update_time_ - progress_time_; }

 private:
  double expected_bytes_per_second_ = 0;
  double bytes_per_second_ = 0;
  double busy_bytes_ = 0;  // Delivered in `busy_seconds_`, since the last LearnExpectedRate.
  double busy_seconds_ = 0;
  double last_unit_bytes_per_second_ = 0;
  uint64_t undelivered_bytes_ = 0;
  bool is_idle_ = true;  // The last Update found everything delivered, and nothing was written since.
  Duration round_trip_{};
  SendStatistics statistics_;  // At the last Update.
  TimePoint update_time_;
  TimePoint progress_time_;
};

}  // namespace stripecast
