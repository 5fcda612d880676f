#include "client/viewer/failover_controller.h"

#include <bit>

namespace stripecast {
namespace {

constexpr Duration kResendInterval = 250ms;
// If several slots stay faulty for this long, a head-end may know other addresses or another replica.
constexpr Duration kRenewalDelay = 5s;
// A node that sends another slot's unit this long after a change of the schedule does not hear the viewer.
constexpr Duration kMaxScheduleDelay = 4s;
// Failures of two slots within this time may both be caused by the viewer's path.
constexpr Duration kUncertaintyDuration = 10s;
constexpr const char* kTooSlowReason = "too slow";

}  // namespace

SlotMask FailoverController::Reset(SlotMask unavailable_slots, bool is_new_group) {
  notification_times_.fill(session_.loop.Now());
  hedge_.reset();
  if (is_new_group) failover_policy_ = {};
  failover_policy_.Update(unavailable_slots, /*has_reconstruction_failed=*/false, session_.loop.Now());
  const std::optional<SlotIndex> slot = failover_policy_.excluded_slot();
  if (!slot) return 0;
  session_.state.ExcludeSlot(*slot);
  return GetSlotBit(*slot) & unavailable_slots;
}

void FailoverController::BeginScheduleChange() {
  schedule_change_time_ = session_.loop.Now();
  const std::vector<SlotActivity> activities = GetSlotActivities();
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) {
    notification_times_[slot] = std::min(activities[slot].owed_since, session_.loop.Now());
  }
  session_.reporter.QueueForAll();
}

void FailoverController::UpdateExclusion(bool has_reconstruction_failed) {
  const TimePoint now = session_.loop.Now();
  const SlotMask faulty_slots = session_.links.GetFaultySlots();
  renewal_time_ = std::popcount(faulty_slots) > 1 ? std::min(renewal_time_, now + kRenewalDelay) : TimePoint::max();

  const std::optional<SlotIndex> previous_slot = failover_policy_.excluded_slot();
  if (faulty_slots != 0 || has_reconstruction_failed) hedge_.reset();
  failover_policy_.Update(hedge_ ? GetSlotBit(hedge_->slot) : faulty_slots, has_reconstruction_failed, now);
  const std::optional<SlotIndex> slot = failover_policy_.excluded_slot();
  if (slot && slot != previous_slot) {
    BeginScheduleChange();
    const bool is_uncertain = hedge_ ? session_.arrival_monitor.WasLastUnitDelayed()
                                     : now < std::exchange(uncertainty_end_time_, now + kUncertaintyDuration);
    if (!hedge_) session_.links.Disconnect(*slot, session_.links.GetFaultReason(*slot));
    session_.state.ExcludeSlot(*slot, is_uncertain);
  } else if (!slot && (previous_slot || has_reconstruction_failed)) {
    BeginScheduleChange();
    session_.state.EndExclusion(has_reconstruction_failed, now);
  }
  session_.assembler.DiscardAbandonedTransfers(session_.links.failed_slots());
  // Not merged with a later change, which might undo this one before the senders of discarded transfers have seen it.
  session_.reporter.Flush();
  StartTimer();

  if (session_.state.schedule().generation() == 0) return;  // No unit has a sender yet, so none has changed.
  if (previous_slot && slot != previous_slot) session_.observer.OnSlotReturned(*previous_slot);
  if (slot && slot != previous_slot && !session_.links.is_closed())
    session_.observer.OnSlotExcluded(*slot, hedge_ ? kTooSlowReason : session_.links.GetFaultReason(*slot));
}

void FailoverController::StartTimer() {
  if (session_.links.is_closed()) return timer_.StartAt(TimePoint::max());
  const std::vector<SlotActivity> activities = GetSlotActivities();
  TimePoint expiry_time =
      std::min({GetLateTime(activities), failover_policy_.GetNextUpdateTime(), renewal_time_,
                session_.reporter.GetKeepaliveTime(),
                resend_units_.empty() ? TimePoint::max() : std::max(resend_time_, session_.loop.Now())});
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) {
    expiry_time = std::min(expiry_time, session_.arrival_monitor.GetSilenceTime(activities, slot));
  }
  timer_.StartAt(expiry_time);
}

void FailoverController::HandleSeek() {
  resend_units_.clear();
  if (std::exchange(hedge_, std::nullopt)) UpdateExclusion(/*has_reconstruction_failed=*/false);
}

void FailoverController::HandleUnitArrival(SlotIndex sender, UnitIndex unit) {
  if (!hedge_ || hedge_->unit != unit) return;
  if (sender != hedge_->slot) AvoidSlot(hedge_->slot, kTooSlowReason);
  hedge_.reset();
  session_.reporter.QueueForSlot(session_.state.planner().PlanUnit(unit).sender);
  UpdateExclusion(/*has_reconstruction_failed=*/false);
}

void FailoverController::HandleUnitFailure(SlotIndex slot, UnitIndex unit, const std::string& reason) {
  if (unit >= session_.state.timeline().unit_count() || session_.assembler.HasArrived(unit)) return;
  const UnitPlan plan = session_.state.planner().PlanUnit(unit);
  resend_units_.insert_or_assign(unit, slot);
  if (plan.sender == slot && !plan.is_reconstructed) AvoidSlot(slot, reason);
  UpdateExclusion(plan.sender == slot && plan.is_reconstructed);
}

void FailoverController::HandleUnexpectedSlice(SlotIndex slot, UnitIndex unit) {
  if (session_.loop.Now() - schedule_change_time_ <= kMaxScheduleDelay ||
      unit >= session_.state.timeline().unit_count() || session_.state.planner().PlanUnit(unit).sender == slot) {
    return;
  }
  AvoidSlot(slot, "follows an old schedule");
  UpdateExclusion(/*has_reconstruction_failed=*/false);
}

void FailoverController::HandleLateUnit() {
  const UnitIndex unit = FindMissingUnit();
  const UnitPlan plan = session_.state.planner().PlanUnit(unit);
  session_.arrival_monitor.RecordLateSender();
  // Any hop of a reconstruction may be the slow one, so the slot in hold-down sends the unit itself.
  if (!plan.is_reconstructed) hedge_ = Hedge{plan.sender, unit};
  UpdateExclusion(/*has_reconstruction_failed=*/plan.is_reconstructed);
}

void FailoverController::AvoidSlot(SlotIndex slot, const std::string& reason) const {
  if (session_.links.GetFaultySlots() == 0) session_.links.Disconnect(slot, reason);
}

std::vector<SlotActivity> FailoverController::GetSlotActivities() const {
  std::vector<SlotActivity> activities(session_.links.group_size());
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) activities[slot] = session_.links.GetActivity(slot);
  // Covers the released units and the next one.
  const TimePoint now = session_.loop.Now();
  TimePoint release_time = TimePoint::min();
  for (UnitIndex unit = session_.assembler.next_unit(); release_time <= now; ++unit) {
    if (session_.assembler.HasArrived(unit) || resend_units_.contains(unit)) continue;
    release_time = session_.state.GetReleaseTime(unit);
    if (release_time == TimePoint::max()) break;
    const SlotIndex sender = session_.state.planner().PlanUnit(unit).sender;
    if (HasSlot(session_.links.failed_slots(), sender)) continue;
    TimePoint& owed_since = activities[sender].owed_since;
    if (owed_since == TimePoint::max() && session_.state.schedule().state() == proto::Schedule::PLAYING) {
      // While another slot is faulty, a timeout could only restart the transfer from the same sender.
      const bool would_restart = session_.links.GetFaultySlots() != 0 && session_.assembler.transfers().contains(unit);
      activities[sender].deadline = would_restart ? TimePoint::max() : session_.state.GetDeadline(unit);
    }
    owed_since = std::min(owed_since, std::max(release_time, notification_times_[sender]));
  }
  return activities;
}

UnitIndex FailoverController::FindMissingUnit() const {
  UnitIndex unit = session_.assembler.next_unit();
  while (session_.assembler.HasArrived(unit)) ++unit;
  return unit;
}

TimePoint FailoverController::GetLateTime(std::span<const SlotActivity> activities) const {
  const UnitIndex unit = FindMissingUnit();
  if (hedge_ || session_.links.GetFaultySlots() != 0 || unit >= session_.state.timeline().unit_count())
    return TimePoint::max();
  const UnitPlan plan = session_.state.planner().PlanUnit(unit);
  TransferProgress progress;
  if (const auto* transfer = session_.assembler.FindTransfer(unit, plan.sender)) {
    progress = {transfer->start_time, transfer->received_length, transfer->data.size()};
  }
  return session_.arrival_monitor.GetLateTime(activities, plan.sender, progress, session_.state.GetDeadline(unit));
}

void FailoverController::OnTimerExpired() {
  const TimePoint now = session_.loop.Now();
  const std::vector<SlotActivity> activities = GetSlotActivities();
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) {
    if (now >= session_.arrival_monitor.GetSilenceTime(activities, slot)) session_.links.Disconnect(slot, "silent");
  }
  if (now >= GetLateTime(activities)) HandleLateUnit();
  if (now >= session_.reporter.GetKeepaliveTime()) session_.reporter.QueueForAll();
  if (now >= resend_time_ && !resend_units_.empty()) RequestResends();
  if (now >= renewal_time_) {
    renewal_time_ = TimePoint::max();
    if (!session_.links.is_suspended()) session_.renewal.RequestRenewal(/*is_urgent=*/false);
  }
  UpdateExclusion(/*has_reconstruction_failed=*/false);
}

void FailoverController::RequestResends() {
  BeginScheduleChange();
  resend_time_ = session_.loop.Now() + kResendInterval;
  for (const auto& [unit, slot] : std::exchange(resend_units_, {})) {
    proto::ViewerMessage message = session_.reporter.MakeReport();
    message.add_resend_units(unit);
    session_.links.Send(slot, message);
  }
}

}  // namespace stripecast
