#include "client/viewer/failover_policy.h"

#include <bit>
#include <utility>

namespace stripecast {

void FailoverPolicy::Update(SlotMask faulty_slots, TimePoint now) {
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (HasSlot(faulty_slots, slot)) {
      hold_downs_[slot].RecordFailure(now);
    } else {
      hold_downs_[slot].RecordRecovery(now);
      if (now >= hold_downs_[slot].GetExpiryTime()) excluded_slots_ &= ~GetSlotBit(slot);
    }
  }
  SlotMask failed_slots = faulty_slots & ~excluded_slots_;
  if (failed_slots != 0) excluded_slots_ &= faulty_slots;
  for (; failed_slots != 0 && std::cmp_less(std::popcount(excluded_slots_), max_slot_count_);
       failed_slots &= failed_slots - 1)
    excluded_slots_ |= GetSlotBit(std::countr_zero(failed_slots));
}

TimePoint FailoverPolicy::GetNextUpdateTime() const {
  TimePoint time = TimePoint::max();
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (HasSlot(excluded_slots_, slot)) time = std::min(time, hold_downs_[slot].GetExpiryTime());
  }
  return time;
}

}  // namespace stripecast
