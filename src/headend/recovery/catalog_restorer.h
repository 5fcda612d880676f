#pragma once

#include <set>

#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Merges the markers that the nodes of each group keep into the catalog, once in each epoch. The nodes first store the
// epoch's stamp, so no head-end can add a marker of an earlier epoch afterward. Not thread-safe.
class CatalogRestorer {
 public:
  CatalogRestorer(const CatalogContext& context, RollbackDetector& detector) : context_(context), detector_(detector) {}

  // Restores each owned group that this catalog has not seen: a new group, or any group after a rollback of etcd. Call
  // it periodically.
  void RestoreUnknownGroups();

 private:
  struct Scan;

  Task<> RunAttempt(proto::GroupConfig group);
  Task<> RestoreGroup(Scan& scan);
  Task<> ReadMarkers(Scan& scan, SlotIndex slot);
  Task<> MergeTitle(const Scan& scan, std::vector<proto::ReplicaMarker> markers);
  // Updates the record `name` unless the scan is obsolete.
  Task<> UpdateTitle(const Scan& scan, const std::string& name, CatalogStore::TitleEdit edit);

  const CatalogContext& context_;
  RollbackDetector& detector_;
  std::set<GroupIndex> running_groups_;
  // More groups at a time would finish no sooner, but hold more markers in memory and let their updates time out.
  Semaphore scan_permits_{context_.loop, 2};
  TaskGroup attempts_;
};

}  // namespace stripecast
