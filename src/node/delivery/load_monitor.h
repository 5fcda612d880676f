#pragma once

#include <deque>
#include <optional>

#include "node/reconstruction/data_path.h"

namespace stripecast {

// Measures a node's delivery over the last second, and declares the node lagging when it is late although neither its
// link nor its disk runs at the configured rate and its peers are on time. Viewers then exclude it early. A node that
// is late at full speed is only overloaded: excluding it would add reconstruction traffic.
//
// A node that cannot read most of its units also counts as lagging: it reconstructs them without prefix XOR, which
// costs its peers more than admission has reserved. Not thread-safe.
class LoadMonitor {
 public:
  // A scheduled unit is late if it has not left the node this long after its release.
  static constexpr Duration kLateThreshold = 600ms;

  LoadMonitor(Runtime runtime, Membership& membership, DataPath& data_path);

  // Called once for each scheduled unit that comes from the local disk.
  void RecordOutcome(bool is_late);
  // Called when such a unit is unreadable or corrupt.
  void RecordReadFailure() { ++current_.read_failure_count; }
  // Called when a scheduled unit has been sent, with the time to its deadline.
  void RecordSlack(Duration slack);

  // Everything but the subscription count.
  [[nodiscard]] const proto::DeliveryStatus& status() const { return status_; }

 private:
  // Running totals, except for min_slack, which covers the time since the previous sample.
  struct Sample {
    TimePoint time;
    double unit_count = 0;
    double late_count = 0;
    double read_failure_count = 0;
    double egress_bytes = 0;
    double device_read_bytes = 0;
    double chain_count = 0;
    Duration min_slack = Duration::max();
  };

  void TakeSample();

  EventLoop& loop_;
  Membership& membership_;
  DataPath& data_path_;
  Sample current_;
  TimePoint disk_fault_end_time_;
  std::deque<Sample> samples_;
  proto::DeliveryStatus status_;
  prometheus::Counter& late_units_;
  prometheus::Counter& missed_deadlines_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
