#include "client/viewer/exclusion_controller.h"

namespace stripecast {
namespace {

// If too many slots stay faulty for this long, a head-end may know other addresses or another replica. A
// viewer probes only its senders, so an overdue unit beside one faulty slot may be all that it sees of the others.
constexpr Duration kRenewalDelay = 1s;
// Only a head-end can move the stream from a group whose processes have all stopped. But a group that is merely short
// of CPU time would have to handle all those renewals, so they begin only when a shortfall has lasted for 9 s.
constexpr Duration kSlowGroupRenewalDelay = 4s;
// After a deferral, the viewer probes its senders again, and overloaded nodes need seconds to answer.
constexpr Duration kDeferralMemory = 4s;

}  // namespace

SlotMask ExclusionController::Reset(SlotMask unavailable_slots, bool is_new_group) {
  if (is_new_group || !policy_) policy_.emplace(session_.state.scheme().parity_count());
  policy_->Update(unavailable_slots, session_.loop.Now());
  session_.state.SetExcludedSlots(policy_->excluded_slots(), session_.loop.Now());
  return policy_->excluded_slots() & unavailable_slots;
}

bool ExclusionController::IsUnitOverdue() const {
  const StreamState& state = session_.state;
  const UnitIndex unit = session_.assembler.next_unit();
  return state.schedule().generation() > 0 && state.schedule().state() != proto::Schedule::PAUSED &&
         unit < state.timeline().unit_count() && session_.loop.Now() > state.GetDeadline(unit);
}

void ExclusionController::Update() {
  GroupLinks& links = session_.links;
  if (links.is_closed()) return;
  const TimePoint now = session_.loop.Now();
  if (now >= renewal_time_) {
    renewal_time_ = TimePoint::max();
    // A group that defers the stream explains the overdue unit, and redirects the viewer if the stream moves.
    const bool is_deferred = now < requester_.deferral_end_time() + kDeferralMemory;
    // A queued link has outlasted its timeout without counting as faulty, but its node may have stopped.
    const bool is_late = IsUnitOverdue() || links.HasQueuedLink();
    if (!links.is_suspended() && (!links.IsGroupReadable() || (is_late && !is_deferred)))
      renewal_.RequestRenewal(/*is_urgent=*/false);
  }
  const SlotMask faulty_slots = links.GetFaultySlots();
  const Duration renewal_delay = faulty_slots != 0 ? kRenewalDelay : kSlowGroupRenewalDelay;
  renewal_time_ =
      faulty_slots != 0 || links.HasQueuedLink() ? std::min(renewal_time_, now + renewal_delay) : TimePoint::max();

  const SlotMask previous_slots = policy_->excluded_slots();
  policy_->Update(faulty_slots, now);
  timer_.StartAt(std::min(policy_->GetNextUpdateTime(), renewal_time_));
  const SlotMask slots = policy_->excluded_slots();
  if (slots == previous_slots) return;

  const SlotMask new_slots = slots & ~previous_slots;
  if (new_slots != 0) {
    requester_.ExcludeSlots(slots);
  } else {
    session_.reporter.QueueForSenders();
    session_.state.SetExcludedSlots(slots, now);
    session_.reporter.QueueForSenders();
  }
  // A node that does not receive its exclusion would keep sending, so it must answer or lose its connection.
  for (SlotIndex slot = 0; slot < links.group_size(); ++slot) {
    if (HasSlot(new_slots & ~links.failed_slots(), slot)) links.Fence(slot, session_.reporter.MakeReport());
  }
  if (session_.state.schedule().generation() == 0) return;  // No unit has a sender yet, so none has changed.
  for (SlotIndex slot = 0; slot < links.group_size() && !links.is_closed(); ++slot) {
    if (HasSlot(previous_slots & ~slots, slot)) session_.observer.OnSlotReturned(slot);
  }
  for (SlotIndex slot = 0; slot < links.group_size() && !links.is_closed(); ++slot) {
    if (HasSlot(new_slots, slot)) session_.observer.OnSlotExcluded(slot, links.GetFaultReason(slot));
  }
}

}  // namespace stripecast
