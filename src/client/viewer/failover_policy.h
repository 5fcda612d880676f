#pragma once

#include <array>

#include "client/viewer/hold_down_timer.h"
#include "erasure/stripe_map.h"

namespace stripecast {

// Decides which slots a stream excludes. A faulty slot stays excluded, and a recovered one through its hold-down,
// unless another slot fails: admission may have reserved for only one fault. It does no I/O. Not thread-safe.
class FailoverPolicy {
 public:
  // `max_slot_count` is the group's parity count.
  explicit FailoverPolicy(uint32_t max_slot_count = 1) : max_slot_count_(max_slot_count) {}

  void Update(SlotMask faulty_slots, TimePoint now);

  [[nodiscard]] SlotMask excluded_slots() const { return excluded_slots_; }
  // Returns when Update would next change the decision without any new event.
  [[nodiscard]] TimePoint GetNextUpdateTime() const;

 private:
  std::array<HoldDownTimer, kMaxGroupSize> hold_downs_;
  uint32_t max_slot_count_;
  SlotMask excluded_slots_ = 0;
};

}  // namespace stripecast
