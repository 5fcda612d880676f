#pragma once

#include "headend/catalog/refresh.pb.h"
#include "headend/catalog/rollback_detector.h"
#include "headend/cluster/cluster_controller.h"

namespace stripecast {

// Maintains the list of present and removed groups in the catalog's stamp, and thereby on the nodes.
//
// After each change of the list, and after a rollback of etcd, the catalog is incomplete until it has the markers of
// every present group and a majority of each has stored the list. Any one group therefore names all the others, and no
// index is used twice. A removal takes effect only then. Not thread-safe.
class GroupDirectory {
 public:
  GroupDirectory(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector);

  // Starts the step that is due. Call it periodically.
  void StartStep();

 private:
  Task<> CompleteCatalog();
  [[nodiscard]] bool MayHaveUnlistedGroups();
  // Succeeds if a majority of every present group has stored the stamp.
  Task<> StoreOnEveryGroup(bool includes_spares);
  // Brings the cluster's records and the title records up to date with the removed entries.
  Task<> ApplyRemovals();
  // Returns the groups whose removal a former node reports, but the stamp lacks. Version 0.1.0 wrote no stamps.
  [[nodiscard]] std::map<GroupIndex, uint64_t> ListUnrecordedRemovals() const;
  Task<> RecordRemovals();
  // Copies retirements from the cluster's records to the stamp, and back after a loss of etcd.
  Task<> SyncRetiredNodes();
  // Returns the removed entries that the cluster's records do not show as removed.
  [[nodiscard]] std::vector<proto::GroupEntry> ListUnappliedRemovals() const;

  // Waits until the cluster's records have every index that was ever used, and the nodes know every group.
  Task<> GuardFormation(Completion<> done);
  Result<> StartRemoval(GroupIndex index);
  // Returns the group that gets the tombstones of draining and removed groups, or null if there is none.
  [[nodiscard]] const GroupView* FindTombstoneTarget() const;
  // Returns whether a title whose only tombstone is in `group`, or in an unknown one, needs another.
  [[nodiscard]] bool IsTombstoneAtRisk(std::optional<GroupIndex> group) const;
  void CopyTombstones(TaskGroup& commits);

  Task<> AnswerAbandonment(ApiCall call);
  Task<> AbandonGroup(std::string index_text);
  // Fails unless two slots of the group are empty, or out of reach of every live head-end and of their peers.
  Task<> CheckGroupIsLost(GroupIndex index);
  Task<proto::GroupProbe> ProbeGroup(GroupIndex index);

  const CatalogContext& context_;
  ClusterController& controller_;
  RollbackDetector& detector_;
  size_t adopted_group_count_ = 0;
  TimePoint last_adoption_time_;
  TaskGroup step_;
  TaskGroup formations_;
  TaskGroup calls_;
};

}  // namespace stripecast
