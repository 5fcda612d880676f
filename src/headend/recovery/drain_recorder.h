#pragma once

#include "headend/cluster/cluster_controller.h"
#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Keeps a drain and its cancellation through a loss of etcd. The group's nodes store the flag in its configuration. If
// no majority of them does, the catalog's stamp has it instead. Not thread-safe.
class DrainRecorder {
 public:
  DrainRecorder(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector)
      : context_(context), controller_(controller), detector_(detector) {}

  // Implements GroupGuards::store_drain.
  void StoreDrain(const proto::GroupConfig& config, Completion<> done);
  // Commits the stamp's flag to each owned group whose configuration lacks it. Call it periodically.
  void RestoreDrains();

 private:
  Task<> StoreOnNodes(proto::GroupConfig config);
  [[nodiscard]] bool IsStoredByMajority(const proto::GroupConfig& config) const;

  const CatalogContext& context_;
  ClusterController& controller_;
  RollbackDetector& detector_;
  TaskGroup calls_;
  TaskGroup commits_;
};

}  // namespace stripecast
