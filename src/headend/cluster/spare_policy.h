#pragma once

#include <optional>
#include <span>

#include "headend/cluster/cluster_state.h"
#include "headend/cluster/group_change.h"

namespace stripecast {

bool IsDomainOfOtherSlot(const proto::GroupConfig& config, int slot, const std::string& failure_domain);

// Of the `spares` that have room for `slot` and do not put it in another slot's failure domain, returns the first that
// is as fast as the group's slowest node, or else the fastest.
const Spare* FindSpare(const GroupView& group, int slot, std::span<const Spare> spares);

GroupChange PlanSpareAssignment(const GroupView& group, int slot, const Spare& spare, bool is_eviction);

// Returns the node that has the name of the holder of `slot` and a new disk, and may take that slot; otherwise null.
const proto::NodeProperties* FindNewDisk(const ClusterState& state, const GroupView& group, int slot, TimePoint now);

GroupChange PlanDiskAssignment(const GroupView& group, int slot, const proto::NodeProperties& node);

// See HeadendOptions.
struct SpareDelays {
  Duration node{};
  Duration machine{};
};

// Decides who holds the slots of the groups that this head-end owns; docs/design/failure-handling.md lists the rules.
// An instance serves one pass over the groups, in which it gives each spare to at most one of them.
class SparePolicy {
 public:
  SparePolicy(const ClusterState& state, SpareDelays delays, TimePoint now, WallTime wall_time)
      : state_(state), delays_(delays), now_(now), wall_time_(wall_time), spares_(state.GetSpares(now)) {}

  // Returns the most urgent change that `group` needs.
  std::optional<GroupChange> PlanChange(const GroupView& group);

 private:
  std::optional<GroupChange> CompleteRebuild(const GroupView& group, int slot);
  std::optional<GroupChange> ReleaseFormerHolders(const GroupView& group, int slot);
  std::optional<GroupChange> UpdateAddresses(const GroupView& group, int slot);
  std::optional<GroupChange> ReturnSlot(const GroupView& group, int slot);
  std::optional<GroupChange> AssignNewDisk(const GroupView& group, int slot);
  std::optional<GroupChange> AssignSpare(const GroupView& group, int slot);
  std::optional<GroupChange> ReplaceFailingHolder(const GroupView& group, int slot);
  std::optional<GroupChange> SeparateDomains(const GroupView& group, int slot);
  // `spare` is null or an element of spares_.
  std::optional<GroupChange> TakeSpare(const GroupView& group, int slot, const Spare* spare, bool is_eviction);
  [[nodiscard]] bool IsReplacementDue(const GroupView& group, int slot) const;

  const ClusterState& state_;
  SpareDelays delays_;
  TimePoint now_;
  WallTime wall_time_;
  std::vector<Spare> spares_;
};

}  // namespace stripecast
