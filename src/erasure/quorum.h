#pragma once

#include <algorithm>
#include <cstdint>

namespace stripecast {

// The number of nodes that store each commit marker before it counts.
constexpr uint32_t GetWriteQuorum(uint32_t group_size) { return std::min(3U, group_size - 1); }

// The number of nodes that store each position. It is small because every viewer writes every 2 s and reads are rare.
// From five nodes on, it has one copy more than a read needs, so that a read can do without a dead node and still find
// a record that two disks have lost.
constexpr uint32_t GetPositionWriteQuorum(uint32_t group_size) { return std::min(4U, group_size - 1); }

// Returns whether the group is too small for that additional copy, so that its owner keeps one (see HintStore).
constexpr bool UsesPositionHints(uint32_t group_size) {
  return GetPositionWriteQuorum(group_size) == GetWriteQuorum(group_size);
}

// The number of nodes that a read needs. A node that lost its disk does not count until it has caught up.
constexpr uint32_t GetReadQuorum(uint32_t group_size) { return group_size - GetWriteQuorum(group_size) + 1; }

}  // namespace stripecast
