#pragma once

#include <bit>
#include <cstdint>

#include "base/ids.h"

namespace stripecast {

constexpr uint32_t kMinGroupSize = 3;
constexpr uint32_t kMaxGroupSize = 16;

// How a group's stripes divide its slots into data and parity, and therefore which faults it tolerates. No other code
// assumes a number of parities. Get it with GetErasureScheme, from a group's configuration or from a replica.
class ErasureScheme {
 public:
  constexpr ErasureScheme() = default;
  // One XOR parity for each stripe.
  constexpr explicit ErasureScheme(uint32_t group_size) : group_size_(group_size) {}
  bool operator==(const ErasureScheme&) const = default;

  [[nodiscard]] constexpr uint32_t group_size() const { return group_size_; }
  [[nodiscard]] constexpr uint32_t parity_count() const { return parity_count_; }
  // The units of a whole stripe.
  [[nodiscard]] constexpr uint32_t data_count() const { return group_size_ - parity_count_; }

  [[nodiscard]] constexpr bool IsValid() const { return group_size_ >= kMinGroupSize && group_size_ <= kMaxGroupSize; }
  [[nodiscard]] constexpr SlotMask GetAllSlots() const { return GetSlotBit(group_size_) - 1; }
  // At this level, the parity slot alone can produce each unit of its stripe.
  [[nodiscard]] constexpr uint32_t GetMaxMirrorLevel() const { return data_count() - 1; }
  // Returns the number of nodes that carry the group's load under the faults for which admission reserves.
  [[nodiscard]] constexpr uint32_t GetSurvivorCount() const { return group_size_ - parity_count_; }

  // Returns whether every piece can be read or reconstructed without `faulty_slots`.
  [[nodiscard]] constexpr bool CanTolerate(SlotMask faulty_slots) const {
    return static_cast<uint32_t>(std::popcount(faulty_slots)) <= parity_count_;
  }
  // Returns whether every piece can be read or reconstructed from any `slot_count` slots.
  [[nodiscard]] constexpr bool IsReadableFrom(size_t slot_count) const {
    return slot_count + parity_count_ >= group_size_;
  }

 private:
  uint32_t group_size_ = 0;
  uint32_t parity_count_ = 1;
};

// The highest mirror level of any scheme.
constexpr uint32_t kMaxMirrorLevel = ErasureScheme(kMaxGroupSize).GetMaxMirrorLevel();

}  // namespace stripecast
