#pragma once

#include <deque>

#include "node/delivery/lag_detector.h"
#include "node/delivery/throughput_probe.h"

namespace stripecast {

// Measures a node's delivery over the last second, and tells its group when LagDetector finds it lagging. Viewers then
// exclude it, and a spare replaces it if that lasts.
//
// A node that cannot read most of its units also counts as lagging: it reconstructs them without prefix XOR, which
// costs its peers more than admission has reserved. Not thread-safe.
class LoadMonitor {
 public:
  // A scheduled unit is late if it has not left the node this long after its release.
  static constexpr Duration kLateThreshold = 600ms;

  // `on_lagging` runs each time the node starts to lag. The referents must outlive the monitor.
  LoadMonitor(Runtime runtime, Membership& membership, ReplicaStore& store, DataPath& data_path, Callback<> on_lagging);

  // Called once for each scheduled unit that comes from the local disk.
  void RecordOutcome(bool is_late);
  // Called when such a unit is unreadable or corrupt.
  void RecordReadFailure() { ++current_.read_failure_count; }
  // Called with the first slice of a scheduled unit; see LagDetector::SampleTransfer.
  bool SampleTransfer(const Lifetime& transfer) { return detector_.SampleTransfer(transfer.GetToken(), loop_.Now()); }
  // Called when a scheduled unit has been sent, with the time to its deadline.
  void RecordSlack(Duration slack);

  // Returns whether this node and most of its peers are behind schedule, so that reconstructions would only add delay.
  [[nodiscard]] bool is_group_overloaded() const { return is_group_overloaded_; }
  // See proto::UnitSlice::backlog_ms.
  [[nodiscard]] Duration EstimateStartupBacklog() const;
  // Everything but the subscription count.
  [[nodiscard]] const proto::DeliveryStatus& status() const { return status_; }

 private:
  // Running totals, except for min_slack, which covers the time since the previous sample.
  struct Sample {
    TimePoint time;
    double unit_count = 0;
    double read_failure_count = 0;
    double cpu_overload_seconds = 0;
    double egress_bytes = 0;
    double device_read_bytes = 0;
    double chain_count = 0;
    Duration min_slack = Duration::max();
  };

  void TakeSample();
  [[nodiscard]] double GetRate(double Sample::* total) const;
  [[nodiscard]] bool IsCpuOverloaded() const;
  [[nodiscard]] bool IsAtFullSpeed() const;
  void UpdateStatus();
  void UpdateDetector(const std::optional<PeerLoad>& peer_load);
  void PublishLoad(const PeerLoad& peer_load);
  void PublishHealth();

  EventLoop& loop_;
  Membership& membership_;
  DataPath& data_path_;
  Callback<> on_lagging_;
  Sample current_;
  std::deque<Sample> samples_;
  LagDetector detector_;
  ThroughputProbe probe_;
  TimePoint empty_startup_queue_time_ = loop_.Now();  // Of the last sample at which no startup work was queued.
  TimePoint disk_fault_end_time_;
  bool has_disk_fault_ = false;
  bool is_group_overloaded_ = false;
  bool is_peer_behind_schedule_ = false;
  bool is_lagging_ = false;
  proto::DeliveryStatus status_;
  prometheus::Counter& late_units_;
  prometheus::Counter& missed_deadlines_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
