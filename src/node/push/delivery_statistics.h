#pragma once

#include <deque>

#include "node/reconstruction/data_path.h"

namespace stripecast {

// Collects the figures of about the last second for a node's status, and its delivery metrics. Not thread-safe.
class DeliveryStatistics {
 public:
  // `data_path` must outlive the statistics.
  DeliveryStatistics(Runtime runtime, DataPath& data_path);

  // Called when a scheduled unit has been sent, `delay` after its release and `slack` before its deadline.
  void RecordUnit(Duration delay, Duration slack);
  // Call once for each heartbeat interval.
  void TakeSample();
  void FillStatus(proto::DeliveryStatus& status) const;

 private:
  // Running totals, except for min_slack, which covers the time until the next sample.
  struct Sample {
    TimePoint time;
    double egress_bytes = 0;
    double chain_count = 0;
    Duration min_slack = Duration::max();
  };

  [[nodiscard]] double GetRate(double Sample::* total) const;

  EventLoop& loop_;
  DataPath& data_path_;
  std::deque<Sample> samples_{Sample{.time = loop_.Now()}};
  prometheus::Counter& late_units_;
  prometheus::Counter& missed_deadlines_;
  prometheus::Gauge& capacity_share_;
};

}  // namespace stripecast
