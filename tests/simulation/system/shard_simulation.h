#pragma once

#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// Backends start, list, resume and revoke the streams of accounts, while groups join and leave the account shards,
// whole groups are down, head-ends fail, and etcd is wiped. Throws at the first violation of a promise.
void RunShardPhases(SimulatedWorld& world);

}  // namespace stripecast
