#pragma once

#include "headend/cluster/cluster_state.h"
#include "headend/cluster/group_change.h"

namespace stripecast {

// Returns the owner that each group should have. Groups stay with their owner in `current` if it is one of `headends`,
// and the others go to the least loaded head-end. With `should_rebalance`, the fewest possible groups then move until
// the counts differ by at most one. `headends` must not be empty.
std::map<GroupIndex, std::string> AssignOwners(const std::map<GroupIndex, std::string>& current,
                                               const std::vector<std::string>& headends, bool should_rebalance);

// Returns the live head-end with the fewest groups.
const proto::HeadendRecord& SelectNewOwner(const ClusterState& state, TimePoint now);

// Returns the groups that this head-end should take: those of an earlier process with its name, those that it can reach
// and their owner cannot, and its share under AssignOwners. Every head-end computes the same shares.
std::vector<GroupChange> PlanTakeovers(const ClusterState& state, TimePoint now, bool should_rebalance);

// Returns the groups to restore from their nodes' configurations, after etcd has lost them or their later versions.
// Each keeps its owner if that head-end is live.
std::vector<GroupChange> PlanAdoptions(const ClusterState& state, TimePoint now);

}  // namespace stripecast
