#pragma once

#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// Changes the tracks of one title and replaces another, both prepared with two copies, while groups are drained and
// servers fail. Checks throughout that no data has fewer copies than it had to keep.
void RunCopyPhases(SimulatedWorld& world);

}  // namespace stripecast
