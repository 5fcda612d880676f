#pragma once

#include "base/result.h"

namespace stripecast {

enum class Workload : uint8_t {
  kPlayback,   // Viewers, under faults of every kind.
  kRollback,   // Changes of titles and groups, under wipes and restores of etcd.
  kDisks,      // Rebuilds and repairs, under faults of one disk at a time.
  kShards,     // Accounts, under moves of their shards and outages of whole groups.
  kMoves,      // Viewers of titles with two copies, under outages and drains of whole groups.
  kCopies,     // Changes of tracks and replacements of titles with two copies, under drains and faults.
  kPositions,  // Players at two gateways, under outages and partitions, and then the loss of a group.
};

// Simulates a cluster under load and random faults, and checks the promises. Returns the trace hash, or the first
// violation. Only kPlayback uses `viewer_count`, and kMoves for each group. With `is_verbose`, prints the logs of all
// processes with the simulated time.
Result<uint64_t> RunSimulation(Workload workload, uint64_t seed, int viewer_count, bool is_verbose);

}  // namespace stripecast
