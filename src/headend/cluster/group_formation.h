#pragma once

#include "headend/cluster/cluster_state.h"
#include "headend/cluster/group_change.h"

namespace stripecast {

// Indexes are never reused, and a stream id has 14 bits for one.
constexpr GroupIndex kGroupIndexLimit = 16384;

// Selects `group_count` disjoint groups of `group_size` nodes with distinct failure domains, whenever that is possible.
// Where there is a choice, names decide in natural order, in which "node-2" precedes "node-10".
Result<std::vector<std::vector<proto::NodeProperties>>> SelectGroupMembers(std::vector<Spare> spares,
                                                                           size_t group_count, size_t group_size);

// Returns the first of `missing_count` new groups, owned by the live head-end that has the fewest. Fails unless the
// spares suffice for all of them.
Result<GroupChange> PlanNextGroup(const ClusterState& state, TimePoint now, size_t missing_count, ErasureScheme scheme,
                                  uint64_t group_id);

}  // namespace stripecast
