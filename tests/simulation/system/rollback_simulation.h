#pragma once

#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// Runs a CatalogWorkload while etcd is wiped and restored from snapshots, head-ends crash or pause, and groups are
// unreachable. Throws at the first violation of a promise.
void RunRollbackPhases(SimulatedWorld& world);

}  // namespace stripecast
