#pragma once

#include "headend/cluster/cluster_state.h"

namespace stripecast {

// Returns the records to write for a node that announces itself; none if they are current. Refuses a retired disk, and
// a name or disk that another live node has, or that a slot's holder had within `spare_delay`.
Result<ClusterUpdate> PlanRegistration(const ClusterState& state, const proto::RegisterNode& request,
                                       Duration spare_delay, TimePoint now, WallTime wall_time);

// Fails if the node's data directory was on a file system that is no longer mounted there, unless its data was moved.
Result<> CheckMountPoint(const ClusterState& state, const proto::RegisterNode& request);

// Returns the update that removes a node, which no group may need, from the cluster.
Result<ClusterUpdate> PlanNodeRetirement(const ClusterState& state, const std::string& name, TimePoint now);

}  // namespace stripecast
