#include "client/viewer/failover_policy.h"

#include <bit>

namespace stripecast {

void FailoverPolicy::Update(SlotMask faulty_slots, TimePoint now) {
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (HasSlot(faulty_slots, slot)) {
      hold_downs_[slot].RecordFailure(now);
    } else {
      hold_downs_[slot].RecordRecovery(now);
    }
  }
  if (excluded_slot_ && HasSlot(faulty_slots, *excluded_slot_)) return;
  if (faulty_slots != 0) {
    excluded_slot_ = std::countr_zero(faulty_slots);
  } else if (now >= GetNextUpdateTime()) {
    excluded_slot_.reset();
  }
}

TimePoint FailoverPolicy::GetNextUpdateTime() const {
  return excluded_slot_ ? hold_downs_[*excluded_slot_].GetExpiryTime() : TimePoint::max();
}

}  // namespace stripecast
