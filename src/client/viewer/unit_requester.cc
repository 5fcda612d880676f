#include "client/viewer/unit_requester.h"

#include <bit>

#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// A postponement needs only this lead, because the node's copy of the playhead has had the same delay on its way.
constexpr Duration kReleaseCheckLead = 100ms;
// A slot sends one unit of a stripe, which lasts up to 28 s.
constexpr Duration kLateSlotMemory = 30s;

}  // namespace

UnitRequester::UnitRequester(const SessionContext& session, Callback<> on_redirect)
    : session_(session),
      on_redirect_(std::move(on_redirect)),
      retry_timer_(session.loop.CreateTimer([this] { SendRetries(); })),
      release_timer_(session.loop.CreateTimer([this] {
        if (session_.links.is_closed()) return;
        PostponeNextRelease();
        WatchNextRelease();
      })) {}

UnitPlan UnitRequester::PlanSuffix(UnitIndex unit, bool is_reconstructed) const {
  const UnitPlanner& planner = session_.state.planner();
  SlotMask avoided_slots = GetSlotBit(planner.GetStoringSlot(unit));
  const SlotMask faulty_slots = session_.links.GetFaultySlots();
  const SlotMask excluded_slots = planner.GetExcludedSlots(unit);
  for (SlotMask slots : {faulty_slots & excluded_slots, faulty_slots, FindLateSlot(avoided_slots), excluded_slots}) {
    for (; slots != 0; slots &= slots - 1) {
      const SlotMask extended_slots = avoided_slots | GetSlotBit(std::countr_zero(slots));
      if (session_.state.scheme().CanTolerate(extended_slots)) avoided_slots = extended_slots;
    }
  }
  return session_.state.PlanNewRequest(unit, is_reconstructed, session_.assembler.GetReceivedLength(unit),
                                       avoided_slots);
}

UnitPlan UnitRequester::PlanHedge(UnitIndex unit, const UnitPlan& original) const {
  // A storing slot that has failed the unit without being suspected, as in a partial partition, would fail it again.
  const auto retry = retries_.find(unit);
  const bool has_storing_slot_failed = retry != retries_.end() && retry->second.prefers_reconstruction;
  // A node that viewers cannot reach is suspected only for seconds at a time, but leaves its exclusion unanswered.
  const SlotIndex storing_slot = session_.state.planner().GetStoringSlot(unit);
  if (original.is_reconstructed && (has_storing_slot_failed || HasSlot(session_.links.GetFaultySlots(), storing_slot) ||
                                    !session_.links.GetActivity(storing_slot).has_answered)) {
    if (const std::optional<UnitPlan> bypass = PlanBypass(unit, original)) return *bypass;
  }
  return PlanSuffix(unit, !original.is_reconstructed);
}

std::optional<UnitPlan> UnitRequester::PlanBypass(UnitIndex unit, const UnitPlan& slow) const {
  const UnitPlanner& planner = session_.state.planner();
  const SlotMask storing_slot = GetSlotBit(planner.GetStoringSlot(unit));
  if (!session_.state.scheme().HasQParity() || (session_.links.GetFaultySlots() & ~storing_slot) != 0)
    return std::nullopt;
  const SlotIndex sender = ChooseAlternateSender(planner.map(), unit, GetSlotBit(slow.sender));
  // The viewer cannot see which hop holds up a chain. Without a slot that was late for it, it suspects the last.
  const SlotMask late_slot = FindLateSlot(storing_slot | slow.avoided_slots | GetSlotBit(sender));
  UnitPlan plan = session_.state.PlanNewRequest(
      unit, /*is_reconstructed=*/true, session_.assembler.GetReceivedLength(unit),
      late_slot != 0 && !session_.assembler.HasTransfer(unit, slow.sender) ? late_slot : GetSlotBit(slow.sender));
  plan.sender = sender;
  return plan;
}

SlotMask UnitRequester::FindLateSlot(SlotMask ignored_slots) const {
  SlotMask late_slot = 0;
  TimePoint latest_time = session_.loop.Now() - kLateSlotMemory;
  for (const auto& [slot, time] : late_times_) {
    if (HasSlot(ignored_slots, slot) || time <= latest_time) continue;
    latest_time = time;
    late_slot = GetSlotBit(slot);
  }
  return late_slot;
}

bool UnitRequester::NeedsSuspectedSlot(UnitIndex unit, const UnitPlan& plan) const {
  const SlotMask storing_slot = GetSlotBit(session_.state.planner().GetStoringSlot(unit));
  const SlotMask needed_slots = plan.is_reconstructed ? ~(storing_slot | plan.avoided_slots) : storing_slot;
  return (session_.links.suspected_slots() & needed_slots) != 0;
}

void UnitRequester::SetRequests(UnitIndex unit, const std::vector<UnitPlan>& plans) {
  for (const UnitPlan& plan : session_.state.planner().ListPlans(unit)) session_.reporter.QueueForSlot(plan.sender);
  for (const UnitPlan& plan : plans) session_.reporter.QueueForSlot(plan.sender);
  session_.state.SetRequests(unit, plans);
}

void UnitRequester::AbortSlowTransfer(UnitIndex unit, SlotIndex sender) {
  const std::vector<MissingUnit> units = session_.predictor.ListMissingUnits(session_.loop.Now());
  const auto missing = std::ranges::find(units, unit, &MissingUnit::index);
  if (missing == units.end() ||
      missing->transfer_time <= session_.predictor.GetProbeTimeout() + session_.predictor.GetSlowStartLoss() ||
      session_.predictor.GetDownlinkRate() == 0) {
    return;
  }
  // Posted, so that the new connection starts with the new schedule.
  session_.loop.Post(lifetime_.Bind([this, sender] {
    if (!IsSendingExpectedUnit(sender)) session_.links.Reconnect(sender);
  }));
}

void UnitRequester::AbortSlowTransfers() {
  for (const auto& [unit, transfer] : session_.assembler.transfers()) AbortSlowTransfer(unit, transfer.sender);
}

void UnitRequester::PostponeNextRelease() {
  if (session_.state.schedule().state() != proto::Schedule::PLAYING) return;
  const TimePoint now = session_.loop.Now();
  std::vector<MissingUnit> units = session_.predictor.ListMissingUnits(now);
  // A measurement that includes slow starts is too low, and each release would be later than the one before.
  for (MissingUnit& unit : units) {
    if (session_.predictor.GetRampUpTime(unit.index + 1) > 0s)
      unit.transfer_time = std::min(unit.transfer_time, unit.missing_duration * 3 / 4);
  }
  const auto next = std::ranges::find_if(units, [](const MissingUnit& unit) { return unit.time_to_release > 0s; });
  if (next == units.end()) return;
  const Duration delay =
      ComputeReleaseDelay(units, next - units.begin()) - session_.predictor.GetRampUpTime(next->index);
  if (delay < next->time_to_release + kMinPredictionInterval) return;
  session_.state.PostponeRelease(next->index, session_.state.GetPlayhead(now) + delay);
  session_.reporter.QueueForSlot(session_.state.planner().PlanUnit(next->index).sender);
}

void UnitRequester::WatchNextRelease() {
  if (!session_.predictor.IsLongPath() || session_.state.schedule().state() != proto::Schedule::PLAYING) return;
  for (const MissingUnit& unit : session_.predictor.ListMissingUnits(session_.loop.Now())) {
    if (unit.time_to_release > kReleaseCheckLead)
      return release_timer_->StartAfter(unit.time_to_release - kReleaseCheckLead);
  }
}

void UnitRequester::ExcludeSlots(SlotMask slots) {
  const UnitPlanner& planner = session_.state.planner();
  std::map<UnitIndex, std::vector<UnitPlan>> previous_plans;
  for (const auto& [unit, transfer] : session_.assembler.transfers()) previous_plans[unit] = planner.ListPlans(unit);
  for (const proto::UnitRequest& request : session_.state.schedule().requests()) {
    previous_plans[request.unit()] = planner.ListPlans(request.unit());
  }
  for (const auto& [unit, retry] : std::exchange(retries_, {})) {
    if (retry.is_queued) previous_plans[unit].clear();
  }

  session_.reporter.QueueForSenders();  // The previous ones, which must not send what others now do.
  session_.predictor.RecordPartialSlices();
  session_.state.SetExcludedSlots(slots, session_.loop.Now());
  for (const auto& [unit, plans] : previous_plans) {
    if (session_.assembler.HasArrived(unit)) continue;
    const std::vector<UnitPlan> revised_plans = RevisePlans(unit, plans, slots);
    for (const UnitPlan& plan : plans) {
      if (std::ranges::count(revised_plans, plan.sender, &UnitPlan::sender) == 0) AbortSlowTransfer(unit, plan.sender);
    }
    session_.state.SetRequests(unit, revised_plans);
  }
  session_.reporter.QueueForSenders();
  on_redirect_();
}

std::vector<UnitPlan> UnitRequester::RevisePlans(UnitIndex unit, const std::vector<UnitPlan>& plans,
                                                 SlotMask excluded_slots) const {
  const auto has_excluded_sender = [&](const UnitPlan& plan) { return HasSlot(excluded_slots, plan.sender); };
  const SlotMask storing_slot = GetSlotBit(session_.state.planner().GetStoringSlot(unit));
  const bool can_reconstruct = session_.state.scheme().CanTolerate(excluded_slots | storing_slot);
  // A hedged request does not end because a third slot is excluded, which may only be slow.
  if (!can_reconstruct && plans.size() > 1 && std::ranges::none_of(plans, has_excluded_sender)) return plans;
  std::vector<UnitPlan> revised_plans;
  for (UnitPlan plan : plans) {
    if (plan.is_reconstructed ? !can_reconstruct : has_excluded_sender(plan)) continue;
    // A chain is complete before its result is sent.
    const bool needs_excluded_slot = (excluded_slots & ~storing_slot & ~plan.avoided_slots) != 0 &&
                                     !session_.assembler.HasTransfer(unit, plan.sender);
    if (plan.is_reconstructed && (has_excluded_sender(plan) || needs_excluded_slot))
      plan = PlanSuffix(unit, /*is_reconstructed=*/true);
    if (std::ranges::count(revised_plans, plan.sender, &UnitPlan::sender) == 0) revised_plans.push_back(plan);
  }
  if (revised_plans.empty()) revised_plans.push_back(PlanDefaultSuffix(unit));
  return revised_plans;
}

void UnitRequester::QueueRetry(UnitIndex unit, bool prefers_reconstruction) {
  Retry& retry = retries_[unit];
  retry.is_queued = true;
  retry.prefers_reconstruction = prefers_reconstruction;
  SendRetries();
}

void UnitRequester::HandleFailure(SlotIndex sender, const proto::UnitFailure& failure) {
  const UnitIndex unit = failure.unit();
  if (unit >= session_.state.timeline().unit_count() || session_.assembler.HasArrived(unit)) return;
  const std::optional<UnitPlan> failed_plan = session_.state.planner().FindPlan(unit, sender);
  if (!failed_plan || failed_plan->epoch != failure.epoch()) return;
  std::vector<UnitPlan> plans = session_.state.planner().ListPlans(unit);
  std::erase(plans, *failed_plan);
  if (plans.empty()) return QueueRetry(unit, !failed_plan->is_reconstructed);
  SetRequests(unit, plans);
}

void UnitRequester::HandleArrival(UnitIndex unit) {
  retries_.erase(retries_.begin(), retries_.lower_bound(session_.assembler.next_unit()));
  if (!session_.state.schedule().requests().empty()) SetRequests(unit, {});
}

bool UnitRequester::IsRetryQueued(UnitIndex unit) const {
  const auto entry = retries_.find(unit);
  return entry != retries_.end() && entry->second.is_queued;
}

bool UnitRequester::IsSendingExpectedUnit(SlotIndex sender) const {
  return std::ranges::any_of(session_.assembler.transfers(), [&](const auto& entry) {
    const auto& [unit, transfer] = entry;
    return transfer.sender == sender && !session_.assembler.HasArrived(unit) &&
           session_.state.planner().FindPlan(unit, sender);
  });
}

UnitPlan UnitRequester::PlanDefaultSuffix(UnitIndex unit) const {
  return PlanSuffix(unit, session_.state.planner().PlanUnit(unit).is_reconstructed);
}

void UnitRequester::SendRetries() {
  const TimePoint now = session_.loop.Now();
  TimePoint next_time = TimePoint::max();
  for (auto& [unit, retry] : retries_) {
    if (!retry.is_queued || session_.assembler.HasArrived(unit)) continue;
    if (const TimePoint retry_time = std::max(retry.earliest_time, deferral_end_time_); retry_time > now) {
      next_time = std::min(next_time, retry_time);
      continue;
    }
    retry.is_queued = false;
    retry.backoff.RecordAttempt(session_.loop.GenerateRandom());
    retry.earliest_time = now + retry.backoff.delay();
    const UnitPlan preferred = PlanSuffix(unit, retry.prefers_reconstruction);
    const bool is_usable =
        !NeedsSuspectedSlot(unit, preferred) && !HasSlot(session_.links.failed_slots(), preferred.sender);
    SetRequests(unit, {is_usable ? preferred : PlanDefaultSuffix(unit)});
    on_redirect_();
  }
  if (next_time != TimePoint::max()) retry_timer_->StartAt(next_time);
}

}  // namespace stripecast
