#pragma once

#include <span>

#include "node/storage/replica_layout.h"

namespace stripecast {

// Pure functions that space the viewers of one replica. Viewers in one phase need each unit from one node at one time.
// A phase is the time at which a stream was, or would have been, at media time 0.

struct CrowdLoad {
  size_t stream_count = 0;
  UnitIndex first_unit = 0;
  double node_bytes_per_second = 0;
  double available_share = 1;  // Of each node's rate.
  Duration max_backlog{};
  uint32_t fault_count = 1;
};

// Returns about the shortest range, up to `max_spread`, over which evenly spaced phases keep every node within
// `max_backlog` until the end of the title, under each failure of `fault_count` slots.
Duration ComputeCrowdSpread(const ReplicaLayout& replica, const CrowdLoad& load, Duration max_spread);

// Returns the least delay with which one more stream conforms to a token bucket over phases, or `max_delay` if no lower
// one does. `phase_offsets` are the other streams' phases minus that of this stream without a delay.
Duration FindConformingDelay(std::span<const Duration> phase_offsets, double streams_per_second, double burst_count,
                             Duration max_delay);

}  // namespace stripecast
