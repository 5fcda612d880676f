#pragma once

#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// One kind of fault of one server.
struct ServerFault {
  std::string_view name;
  // Starts the fault and returns the callback that ends it.
  Callback<> (*inject)(SimulatedWorld& world, SimulatedServer& server);
};

// Faults that lose no synced data.
std::span<const ServerFault> GetTransientFaults();
// Faults that lose data. A group survives one at a time for each parity.
std::span<const ServerFault> GetDataFaults();

enum class Direction : uint8_t { kOutbound, kInbound, kBoth };

std::vector<SimulatedHost*> ListHosts(SimulatedWorld& world, std::string_view name_prefix);
// Drops the packets between `host` and `peers` until the returned callback is called.
Callback<> PartitionHost(SimulatedHost& host, const std::vector<SimulatedHost*>& peers, Direction direction);

}  // namespace stripecast
