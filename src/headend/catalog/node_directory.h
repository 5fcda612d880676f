#pragma once

#include "headend/cluster/cluster_controller.h"
#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Keeps in the catalog's stamp, and thereby on the nodes, what no group's configuration has about nodes: their
// retirements, and the mount points of those without a slot. Not thread-safe.
class NodeDirectory {
 public:
  NodeDirectory(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector);

  // Starts the step that is due. Call it periodically.
  void StartStep();

 private:
  Task<> StoreRetirement(const proto::NodeProperties& node, uint64_t command);
  // Copies retirements from the cluster's records to the stamp, and back after a loss of etcd.
  Task<> SyncRetiredNodes();
  Task<> SyncMountPoints();
  // Brings the mount points of `state` up to date with the cluster's records, and returns whether any has changed.
  bool UpdateMountPoints(proto::CatalogState& state) const;

  const CatalogContext& context_;
  ClusterController& controller_;
  RollbackDetector& detector_;
  TaskGroup step_;
  TaskGroup retirements_;
};

}  // namespace stripecast
