#pragma once

#include <array>
#include <optional>

#include "client/viewer/hold_down_timer.h"
#include "erasure/stripe_map.h"

namespace stripecast {

// Decides which slot a stream excludes. It excludes at most one, which is what admission reserved. A recovered slot
// stays excluded through its hold-down, unless another slot fails. It does no I/O. Not thread-safe.
class FailoverPolicy {
 public:
  void Update(SlotMask faulty_slots, TimePoint now);

  [[nodiscard]] std::optional<SlotIndex> excluded_slot() const { return excluded_slot_; }
  // Returns when Update would next change the decision without any new event.
  [[nodiscard]] TimePoint GetNextUpdateTime() const;

 private:
  std::array<HoldDownTimer, kMaxGroupSize> hold_downs_;
  std::optional<SlotIndex> excluded_slot_;
};

}  // namespace stripecast
