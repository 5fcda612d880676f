#pragma once

#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// If `is_verbose`, prints each log message with the time and the host of `world`; otherwise discards it.
void ConfigureSimulationLog(const SimulatedWorld& world, bool is_verbose);

}  // namespace stripecast
