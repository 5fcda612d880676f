#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace stripecast {

constexpr uint32_t kMinGroupSize = 3;
constexpr uint32_t kMaxGroupSize = 16;
constexpr uint32_t kMaxParityCount = 2;
// A smaller group could not store a position on five nodes while two are faulty; see QuorumPolicy.
constexpr uint32_t kMinDualParityGroupSize = 7;

// How a group's stripes divide its slots into data and parity, and therefore which faults it tolerates. No other code
// assumes a number of parities. Get it with GetErasureScheme, from a group's configuration or from a replica.
class ErasureScheme {
 public:
  constexpr ErasureScheme() = default;
  // The first parity of a stripe is its XOR, P, and the second the Reed-Solomon sum Q. A `parity_count` of 0, as in
  // messages that lack the field, means 1.
  constexpr explicit ErasureScheme(uint32_t group_size, uint32_t parity_count = 1)
      : group_size_(group_size), parity_count_(std::max(parity_count, 1U)) {}
  bool operator==(const ErasureScheme&) const = default;

  [[nodiscard]] constexpr uint32_t group_size() const { return group_size_; }
  [[nodiscard]] constexpr uint32_t parity_count() const { return parity_count_; }
  // The units of a whole stripe.
  [[nodiscard]] constexpr uint32_t data_count() const { return group_size_ - parity_count_; }

  [[nodiscard]] constexpr bool HasQParity() const { return parity_count_ > 1; }
  [[nodiscard]] constexpr bool IsValid() const {
    return parity_count_ <= kMaxParityCount && group_size_ <= kMaxGroupSize &&
           group_size_ >= (HasQParity() ? kMinDualParityGroupSize : kMinGroupSize);
  }
  [[nodiscard]] constexpr SlotMask GetAllSlots() const { return GetSlotBit(group_size_) - 1; }
  // At this level, the slot of P alone can produce each unit of its stripe.
  [[nodiscard]] constexpr uint32_t GetMaxMirrorLevel() const { return data_count() - 1; }

  // Returns whether every piece can be read or reconstructed without `faulty_slots`.
  [[nodiscard]] constexpr bool CanTolerate(SlotMask faulty_slots) const {
    return static_cast<uint32_t>(std::popcount(faulty_slots)) <= parity_count_;
  }
  // Returns how many slots can fail besides `faulty_slots`, or 0 if those are too many.
  [[nodiscard]] constexpr uint32_t CountTolerableFaults(SlotMask faulty_slots) const {
    return parity_count_ - std::min<uint32_t>(std::popcount(faulty_slots), parity_count_);
  }
  // Returns whether every piece can be read or reconstructed from any `slot_count` slots.
  [[nodiscard]] constexpr bool IsReadableFrom(size_t slot_count) const {
    return slot_count + parity_count_ >= group_size_;
  }
  // Returns every set of `fault_count` slots, which is 1 or 2.
  [[nodiscard]] std::vector<SlotMask> ListFaultSets(uint32_t fault_count) const {
    std::vector<SlotMask> sets;
    for (SlotIndex slot = 0; slot < group_size_; ++slot) {
      if (fault_count == 1) sets.push_back(GetSlotBit(slot));
      for (SlotIndex other = 0; fault_count == 2 && other < slot; ++other)
        sets.push_back(GetSlotBit(slot) | GetSlotBit(other));
    }
    return sets;
  }

 private:
  uint32_t group_size_ = 0;
  uint32_t parity_count_ = 1;
};

// The highest mirror level of any scheme.
constexpr uint32_t kMaxMirrorLevel = ErasureScheme(kMaxGroupSize).GetMaxMirrorLevel();

}  // namespace stripecast
