#pragma once

#include <set>

#include "node/push/lag_detector.h"
#include "node/push/throughput_probe.h"

namespace stripecast {

// Tells a node's group when the node lags. Viewers then exclude it, and a spare replaces it if that lasts.
//
// Besides the verdict of LagDetector, a node lags if it cannot read most of its units: it reconstructs them without
// prefix XOR, which costs its peers more than admission has reserved. It also lags if it cannot reach any viewer
// while most peers can. Not thread-safe.
class HealthMonitor {
 public:
  struct ViewerHandlers {
    Callback<> probe_viewers;   // Must write to the flow of every viewer.
    Callback<> on_partitioned;  // Runs when the node finds that it reaches no viewer.
  };

  // The referents must outlive the monitor.
  HealthMonitor(const NodeContext& context, Membership& membership, const ReplicaStore& store, DataPath& data_path,
                ViewerHandlers handlers);

  // Called for each read of a unit for a viewer.
  void RecordRead(ReplicaId replica, UnitIndex unit, bool has_failed);
  // Call after each measurement of this node's `load`.
  void Update(const proto::NodeLoad& load);

 private:
  void UpdateDetector(const proto::NodeLoad& load, TimePoint now);
  void CheckViewerReachability(TimePoint now);

  EventLoop& loop_;
  Membership& membership_;
  const EgressScheduler& egress_;
  ViewerHandlers handlers_;
  double max_bytes_per_second_;
  LagDetector detector_;
  ThroughputProbe probe_;
  TimePoint update_time_ = loop_.Now();
  // Each successful read removes one. A viewer's retries of one lost unit count once.
  std::set<std::pair<ReplicaId, UnitIndex>> failed_units_;
  TimePoint disk_fault_end_time_;
  int handled_stall_count_ = 0;
  std::optional<TimePoint> viewer_probe_time_;  // Until a viewer acknowledges data.
  TimePoint partition_end_time_;
  bool has_disk_fault_ = false;
  bool is_lagging_ = false;
};

}  // namespace stripecast
