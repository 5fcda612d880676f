#pragma once

#include "metadata/memory_store.h"
#include "tests/simulation/runtime/simulated_loop.h"

namespace stripecast {

// The host that stands for etcd: power it off for an outage.
constexpr const char* kMetadataHostName = "metadata";

// Returns a process's access to `database` over the simulated network. An operation that is cut off fails after a
// timeout, and a transaction that failed in this way may still apply, even later.
std::unique_ptr<KeyValueStore> CreateSimulatedStore(SimulatedLoop& loop, MemoryDatabase& database);

}  // namespace stripecast
