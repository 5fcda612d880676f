#pragma once

#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// Checks that an acknowledged position survives the faults that its group tolerates. A write goes to more nodes than
// its quorum, so random faults rarely hit all of its copies. This lets the fewest nodes that suffice store an
// admission, cuts the power of all servers, and resumes the stream without the first of those nodes, one for each
// parity. The cluster must be healthy, and is so again afterwards.
void CheckAcknowledgedPositionSurvives(SimulatedCluster& cluster, const SyntheticTitle& title);

}  // namespace stripecast
