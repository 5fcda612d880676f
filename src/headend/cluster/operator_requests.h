#pragma once

#include "headend/cluster/cluster_state.h"
#include "headend/cluster/group_change.h"

// Turns an operator's requests into changes of a group, or into errors that say why they are unsafe.
namespace stripecast {

GroupChange PlanDrain(const GroupView& group, bool is_draining);

// The nodes of a removed group become spares. The version exceeds any that a node can have, whatever etcd has lost.
GroupChange PlanGroupRemoval(GroupIndex group, uint64_t group_id);

// Refused while another slot is faulty or in maintenance. A `duration` of zero ends the period and is never refused.
Result<GroupChange> PlanMaintenance(const GroupView& group, int slot, WallTime wall_time, Duration duration);

// Gives `slot` to a spare now, or else to its holder's new disk. Unless `is_forced`, it is refused while another slot
// is faulty or in maintenance.
Result<GroupChange> PlanReplacement(const ClusterState& state, const GroupView& group, int slot, TimePoint now,
                                    bool is_forced);

}  // namespace stripecast
