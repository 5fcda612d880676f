#pragma once

#include <vector>

#include "client/viewer/arrival_model.h"

namespace stripecast {

struct StartupDecision {
  // How much time the most endangered unit would lack if playback started now; zero if playback may start.
  Duration deficit{};
  // The units before this one must be under way first.
  UnitIndex required_end_unit = 0;
};

// Decides whether playback may start: when each unit of the first buffer would survive one failover, or the buffer is
// full. `queue_delay` is the expected wait for the first byte of a unit.
StartupDecision DecideStartup(std::vector<MissingUnit> units, Duration probe_timeout, Duration queue_delay);

}  // namespace stripecast
