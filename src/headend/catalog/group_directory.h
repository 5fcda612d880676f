#pragma once

#include "headend/cluster/cluster_controller.h"
#include "headend/recovery/command_recorder.h"
#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Lists the group as removed by `command`, which is 0 if unknown.
void MarkRemoved(proto::CatalogState& state, GroupIndex index, uint64_t group_id, uint64_t command = 0,
                 bool is_abandoned = false, const std::optional<proto::FileRetention>& file_retention = {});

// Replaces entry.probe_addresses with those of the first slots of `config`.
void SetProbeAddresses(const proto::GroupConfig& config, proto::GroupEntry& entry);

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
  // Brings the cluster's records and the title records up to date with the removed entries, and the probe
  // addresses with the groups.
  Task<> ApplyRemovals();
  // Returns the groups whose removal a former node reports, but the stamp lacks. Version 0.1.0 wrote no stamps.
  [[nodiscard]] std::map<GroupIndex, uint64_t> ListUnrecordedRemovals() const;
  Task<> RecordRemovals();
  // Returns the removed entries that the cluster's records do not show as removed.
  [[nodiscard]] std::vector<proto::GroupEntry> ListUnappliedRemovals() const;

  // Returns an owned group of which fewer than two probe addresses are current, or null.
  [[nodiscard]] const GroupView* FindGroupWithStaleAddresses() const;
  Task<> RecordProbeAddresses(proto::GroupConfig config);

  // Waits until the cluster's records have every index that was ever used, and the nodes know every group.
  Task<> GuardFormation(Completion<> done);
  Result<> StartRemoval(GroupIndex index, uint64_t command);
  // Returns the group that gets the tombstones of draining and removed groups, or null if there is none.
  [[nodiscard]] const GroupView* FindTombstoneTarget() const;
  // Returns whether a title whose only tombstone is in `group`, or in an unknown one, needs another.
  [[nodiscard]] bool IsTombstoneAtRisk(std::optional<GroupIndex> group) const;
  void CopyTombstones(TaskGroup& commits);

  const CatalogContext& context_;
  ClusterController& controller_;
  RollbackDetector& detector_;
  CommandRecorder command_recorder_{context_, controller_, detector_};
  size_t adopted_group_count_ = 0;
  TimePoint last_adoption_time_;
  TaskGroup step_;
  TaskGroup formations_;
};

}  // namespace stripecast
