#pragma once

#include <algorithm>

#include "erasure/erasure_scheme.h"

namespace stripecast {

// How many nodes of a group store a commit marker or a position, and how many a read asks. Every quorum can do without
// the faulty slots that the group's ErasureScheme tolerates, and each read quorum intersects each write quorum.
class QuorumPolicy {
 public:
  constexpr explicit QuorumPolicy(ErasureScheme scheme) : scheme_(scheme) {}

  // Returns the number of nodes that store each commit marker before it counts. One copy remains after the tolerated
  // faults and the loss of one more disk.
  [[nodiscard]] constexpr uint32_t GetMarkerWriteQuorum() const {
    return std::min(scheme_.parity_count() + 2, scheme_.data_count());
  }

  // Returns the number of nodes that store each position. It is small because every viewer writes every 2 s and reads
  // are rare. Where the group is large enough, it has one copy more than a read needs, so that a read can do without a
  // dead node and still find a record that two disks have lost.
  [[nodiscard]] constexpr uint32_t GetPositionWriteQuorum() const {
    return std::min(GetMarkerWriteQuorum() + 1, scheme_.data_count());
  }

  // Returns whether the group is too small for that additional copy, so that its owner keeps one (see HintStore).
  [[nodiscard]] constexpr bool UsesPositionHints() const { return GetPositionWriteQuorum() == GetMarkerWriteQuorum(); }

  // Returns the fewest disks that have a record once its write has spread. Hints bring it to every running node.
  [[nodiscard]] constexpr uint32_t GetPositionCopyCount() const {
    return UsesPositionHints() ? scheme_.group_size() : GetPositionWriteQuorum();
  }

  // Returns the number of nodes that a read needs. A node that lost its disk does not count until it has caught up.
  [[nodiscard]] constexpr uint32_t GetReadQuorum() const { return scheme_.group_size() - GetMarkerWriteQuorum() + 1; }

  // An account shard is read more often than written, so its records go to more nodes than a position. A write also
  // reads, so any two of these quorums intersect.
  [[nodiscard]] constexpr uint32_t GetShardWriteQuorum() const {
    return std::max(GetReadQuorum(), GetPositionWriteQuorum());
  }
  // Returns the number of nodes that suffice for a read of a shard if all of them have caught up.
  [[nodiscard]] constexpr uint32_t GetShardReadQuorum() const {
    return scheme_.group_size() - GetShardWriteQuorum() + 1;
  }

  [[nodiscard]] constexpr bool IsMarkerWriteQuorum(SlotMask slots) const {
    return CountSlots(slots) >= GetMarkerWriteQuorum();
  }
  [[nodiscard]] constexpr bool IsPositionWriteQuorum(SlotMask slots) const {
    return CountSlots(slots) >= GetPositionWriteQuorum();
  }
  [[nodiscard]] constexpr bool IsReadQuorum(SlotMask slots) const { return CountSlots(slots) >= GetReadQuorum(); }

 private:
  [[nodiscard]] constexpr uint32_t CountSlots(SlotMask slots) const {
    return std::popcount(slots & scheme_.GetAllSlots());
  }

  ErasureScheme scheme_;
};

}  // namespace stripecast
