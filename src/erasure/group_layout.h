#pragma once

#include <algorithm>

#include "base/result.h"
#include "erasure/erasure_scheme.h"

namespace stripecast {

// A group's scheme, and how many of the faults that it tolerates its capacity is planned for. Beyond those, it sheds
// load. Get it with GetGroupLayout.
class GroupLayout {
 public:
  // A `reserved_fault_count` of 0, or above the scheme's parities, means as many as it has.
  constexpr explicit GroupLayout(ErasureScheme scheme, uint32_t reserved_fault_count = 0)
      : scheme_(scheme),
        reserved_fault_count_(reserved_fault_count == 0 ? scheme.parity_count()
                                                        : std::min(reserved_fault_count, scheme.parity_count())) {}
  bool operator==(const GroupLayout&) const = default;

  [[nodiscard]] constexpr ErasureScheme scheme() const { return scheme_; }
  [[nodiscard]] constexpr uint32_t reserved_fault_count() const { return reserved_fault_count_; }
  // Returns the number of nodes that carry the group's load under the reserved faults.
  [[nodiscard]] constexpr uint32_t GetSurvivorCount() const { return scheme_.group_size() - reserved_fault_count_; }
  // Returns whether one more faulty slot would exceed the reserve.
  [[nodiscard]] constexpr bool IsReserveInUse(SlotMask faulty_slots) const {
    return static_cast<uint32_t>(std::popcount(faulty_slots)) >= reserved_fault_count_;
  }

 private:
  ErasureScheme scheme_;
  uint32_t reserved_fault_count_;
};

// Checks the numbers that an operator has given for new groups.
inline Result<ErasureScheme> MakeErasureScheme(uint32_t group_size, uint32_t parity_count) {
  const ErasureScheme scheme(group_size, parity_count);
  if (parity_count > 0 && scheme.IsValid()) return scheme;
  return MakeError(ErrorCode::kInvalidArgument,
                   "cannot form groups with group_size {} and parity_count {}: a group has {} to {} nodes with "
                   "parity_count 1, or {} to {} with parity_count 2",
                   group_size, parity_count, kMinGroupSize, kMaxGroupSize, kMinDualParityGroupSize, kMaxGroupSize);
}

}  // namespace stripecast
