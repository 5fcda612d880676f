#pragma once

#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Erases the replicas of the owned groups that an ingest or a copy wrote but can no longer publish, because their
// records were lost with etcd. A replica is recorded before it is written, so one that a confirmed catalog lacks and no
// node has a commit marker for was never acknowledged. Not thread-safe.
class OrphanCollector {
 public:
  OrphanCollector(const CatalogContext& context, RollbackDetector& detector) : context_(context), detector_(detector) {}

  // Call it periodically while the catalog is complete.
  void CollectOrphans();

 private:
  Task<> EraseOrphan(proto::GroupConfig group, ReplicaId id);
  // Erases the replicas whose commit marker only the node had that the restore of `group` did not read.
  Task<> EraseUnacknowledgedReplicas(proto::GroupConfig group);
  Task<> SendTombstone(const proto::GroupConfig& group, ReplicaId id, proto::CatalogStamp stamp);

  const CatalogContext& context_;
  RollbackDetector& detector_;
  TaskGroup erasures_;
};

}  // namespace stripecast
