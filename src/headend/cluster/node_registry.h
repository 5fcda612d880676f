#pragma once

#include "headend/cluster/cluster_state.h"

namespace stripecast {

// Returns the records to write for a node that announces itself; none if they are current. Refuses a retired disk, and
// a name or disk that another live node has.
Result<ClusterUpdate> PlanRegistration(const ClusterState& state, const proto::NodeProperties& node, TimePoint now);

// Returns the update that removes a node, which no group may need, from the cluster.
Result<ClusterUpdate> PlanNodeRetirement(const ClusterState& state, const std::string& name);

}  // namespace stripecast
