#include "node/reconstruction/input_selector.h"

namespace stripecast {

bool InputSelector::PlanAttempt(SlotMask requested_slots, SlotMask suspected_slots, const Planner& plan) const {
  const auto can_avoid = [&](SlotMask distrusted_slots) {
    const SlotMask avoided_slots = failed_slots_ | distrusted_slots;
    return (plan(avoided_slots) & avoided_slots) == 0;
  };
  return !is_exhausted_ && (can_avoid(requested_slots | suspected_slots) || can_avoid(requested_slots) ||
                            can_avoid(suspected_slots) || can_avoid(0));
}

void InputSelector::RecordFailure(const Error& error, SlotMask faulty_slots) {
  if (error_.code == ErrorCode::kDataLoss) error_ = error;
  is_exhausted_ = (faulty_slots & ~failed_slots_) == 0;
  failed_slots_ |= faulty_slots;
}

}  // namespace stripecast
