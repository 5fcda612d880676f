#pragma once

#include "io/disk/disk.h"
#include "tests/simulation/runtime/simulated_loop.h"

namespace stripecast {

// Returns the Disk for the file system of `loop`'s host. Each operation takes effect at a random time before it
// completes, so concurrent operations are reordered, and a crash can fall between the effect and the completion.
std::unique_ptr<Disk> CreateSimulatedDisk(SimulatedLoop& loop);

}  // namespace stripecast
