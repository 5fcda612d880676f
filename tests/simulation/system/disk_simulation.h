#pragma once

#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// Damages one disk of a group at a time, in ways that its node can notice. Whenever the group then reports full
// redundancy, every slot must have exactly what was ingested, so that the loss of any one node loses nothing. Throws at
// the first violation of a promise.
void RunDiskPhases(SimulatedWorld& world);

}  // namespace stripecast
