#include "client/viewer/exclusion_controller.h"

namespace stripecast {
namespace {

// If several slots stay faulty for this long, a head-end may know other addresses or another replica.
constexpr Duration kRenewalDelay = 5s;

}  // namespace

SlotMask ExclusionController::Reset(SlotMask unavailable_slots, bool is_new_group) {
  if (is_new_group) policy_ = {};
  policy_.Update(unavailable_slots, session_.loop.Now());
  const std::optional<SlotIndex> slot = policy_.excluded_slot();
  if (!slot) return 0;
  session_.state.ExcludeSlot(*slot);
  return GetSlotBit(*slot) & unavailable_slots;
}

void ExclusionController::Update() {
  GroupLinks& links = session_.links;
  if (links.is_closed()) return;
  const TimePoint now = session_.loop.Now();
  if (now >= renewal_time_) {
    renewal_time_ = TimePoint::max();
    if (!links.is_suspended()) renewal_.RequestRenewal(/*is_urgent=*/false);
  }
  const SlotMask faulty_slots = links.GetFaultySlots();
  renewal_time_ = links.IsGroupReadable() ? TimePoint::max() : std::min(renewal_time_, now + kRenewalDelay);

  const std::optional<SlotIndex> previous_slot = policy_.excluded_slot();
  policy_.Update(faulty_slots, now);
  timer_.StartAt(std::min(policy_.GetNextUpdateTime(), renewal_time_));
  const std::optional<SlotIndex> slot = policy_.excluded_slot();
  if (slot == previous_slot) return;

  if (slot) {
    requester_.ExcludeSlot(*slot);
    // A node that does not receive its exclusion would keep sending, so it must answer or lose its connection.
    if (!HasSlot(links.failed_slots(), *slot)) links.Fence(*slot, session_.reporter.MakeReport());
  } else {
    session_.state.EndExclusion(now);
    session_.reporter.QueueForAll();
  }
  if (session_.state.schedule().generation() == 0) return;  // No unit has a sender yet, so none has changed.
  if (previous_slot) session_.observer.OnSlotReturned(*previous_slot);
  if (slot && !links.is_closed()) session_.observer.OnSlotExcluded(*slot, links.GetFaultReason(*slot));
}

}  // namespace stripecast
