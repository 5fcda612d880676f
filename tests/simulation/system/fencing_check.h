#pragma once

#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// Runs the simulation to check that replaced nodes are fenced: a ticket for `title` must be rejected by every node
// without a slot in the ticket's group, to which a viewer with old addresses could present it. No fault may be active.
void CheckReplacedNodesAreFenced(SimulatedCluster& cluster, const std::string& title);

}  // namespace stripecast
