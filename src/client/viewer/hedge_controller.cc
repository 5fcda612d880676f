#include "client/viewer/hedge_controller.h"

#include <bit>

namespace stripecast {
namespace {

// Rounds are longer once a deadline has passed, so that stalled viewers send few probes.
constexpr Duration kOverdueRoundDuration = 1s;
// The prediction assumes that the sender is alive, and expires after this much silence.
constexpr Duration kMaxSilence = 750ms;
// While only one sender has been measured, the downlink is taken to need this share of a unit's media time, and at
// least kMinUnconfirmedDownlinkTime. With the tolerance of ClassifySender, a sufficient downlink causes no hedged
// request.
constexpr double kUnconfirmedDownlinkRatio = 0.8;
constexpr Duration kMinUnconfirmedDownlinkTime = 800ms;

}  // namespace

void HedgeController::StartTimer() {
  requester_.WatchNextRelease();
  if (round_) return timer_.StartAt(round_->end_time);
  TimePoint probe_time = TimePoint::max();
  for (const ExpectedUnit& unit : ListExpectedUnits()) probe_time = std::min(probe_time, unit.probe_time);
  // A unit that arrives at the predicted rate stays equally far from its probe time.
  timer_.StartAt(std::max({probe_time, session_.loop.Now() + kMinPredictionInterval, requester_.deferral_end_time()}));
}

void HedgeController::Restart() {
  round_.reset();
  StartTimer();
}

std::vector<HedgeController::ExpectedUnit> HedgeController::ListExpectedUnits() const {
  const TimePoint now = session_.loop.Now();
  const StreamState& state = session_.state;
  const Duration probe_timeout = session_.predictor.GetProbeTimeout();
  std::vector<MissingUnit> missing_units = session_.predictor.ListMissingUnits(now);
  std::vector<ExpectedUnit> units;
  for (size_t i = 0; i < missing_units.size(); ++i) {
    MissingUnit& unit = missing_units[i];
    TimePoint due_time = state.GetReleaseTime(unit.index);
    if (due_time == TimePoint::max() || requester_.IsRetryQueued(unit.index)) continue;
    if (unit.time_to_release > Duration::zero()) {
      if (state.schedule().state() != proto::Schedule::PLAYING) break;
      due_time = now + unit.time_to_release;
    }
    TimePoint probe_time = due_time + probe_timeout;
    if (!state.IsAwaited(unit.index)) {
      unit.time_to_deadline = state.GetDeadline(unit.index) - now;  // It also runs out during a pause.
      const Duration interruption = ComputeTolerableInterruption(missing_units, i, kGuardedSlack + probe_timeout);
      const SlotIndex sender = state.planner().ListPlans(unit.index).front().sender;
      const TimePoint expiry_time =
          std::max(due_time, session_.links.GetActivity(sender).last_receive_time) + kMaxSilence;
      probe_time = std::max(probe_time, std::min(now + unit.time_to_release + interruption, expiry_time));
    }
    const bool is_in_first_buffer =
        state.timeline().GetReleaseTime(unit.index) <= state.timeline().GetStartTime(state.seek_target());
    units.push_back({unit.index, unit.missing_length, unit.missing_duration, PredictCompletion(missing_units, i),
                     is_in_first_buffer ? unit.max_transfer_time : 0s, due_time, probe_time});
  }
  return units;
}

void HedgeController::OnTimerExpired() {
  if (session_.links.is_closed()) return;
  const std::optional<Round> round = std::exchange(round_, std::nullopt);
  if (session_.loop.Now() >= requester_.deferral_end_time()) {
    const std::vector<ExpectedUnit> units = ListExpectedUnits();
    if (round) FinishRound(*round, units);
    BeginRound(units);
  }
  StartTimer();
}

void HedgeController::BeginRound(std::span<const ExpectedUnit> units) {
  const TimePoint now = session_.loop.Now();
  if (std::ranges::none_of(units, [now](const ExpectedUnit& unit) { return unit.probe_time <= now; })) return;
  const bool is_overdue = now > session_.state.GetDeadline(units.front().index);
  Round round{now, now + (is_overdue ? kOverdueRoundDuration : session_.predictor.GetProbeTimeout())};
  for (const ExpectedUnit& unit : units) {
    if (unit.due_time > now) break;
    for (const UnitPlan& plan : session_.state.planner().ListPlans(unit.index)) {
      round.probed_slots |= GetSlotBit(plan.sender);
      const UnitPlan hedge = requester_.PlanHedge(unit.index, plan);
      if (unit.probe_time <= now && !requester_.NeedsSuspectedSlot(unit.index, hedge)) {
        round.probed_slots |= GetSlotBit(hedge.sender);
        const auto bypass = hedge.is_reconstructed ? requester_.PlanBypass(unit.index, hedge) : std::nullopt;
        if (bypass) round.probed_slots |= GetSlotBit(bypass->sender);
      }
    }
  }
  requester_.PostponeNextRelease();
  const proto::ViewerMessage report = session_.reporter.MakeReport();
  for (SlotIndex slot = 0; slot < session_.links.group_size(); ++slot) {
    if (HasSlot(round.probed_slots, slot)) session_.links.Probe(slot, report);
    round.payload_byte_counts[slot] = session_.links.GetActivity(slot).payload_byte_count;
  }
  round_ = round;
}

void HedgeController::FinishRound(const Round& round, std::span<const ExpectedUnit> units) {
  hedged_units_.erase(hedged_units_.begin(), hedged_units_.lower_bound({session_.state.schedule().generation(),
                                                                        session_.assembler.next_unit()}));
  const SlotMask unresponsive_slots = FindUnresponsiveSlots(round, units);
  for (const ExpectedUnit& unit : units) {
    if (unit.due_time <= round.start_time && unit.probe_time <= session_.loop.Now()) {
      UpdateRequests(round, unit, unresponsive_slots);
    }
  }
}

size_t HedgeController::CountPayloadBytes(const Round& round, SlotIndex slot) const {
  return session_.links.GetActivity(slot).payload_byte_count - round.payload_byte_counts[slot];
}

bool HedgeController::HasSkippedUnit(SlotIndex sender, UnitIndex unit) const {
  const auto& transfers = session_.assembler.transfers();
  return !session_.assembler.HasTransfer(unit, sender) &&
         std::any_of(transfers.upper_bound(unit), transfers.end(),
                     [sender](const auto& entry) { return entry.second.sender == sender; });
}

bool HedgeController::IsOnlySender(SlotIndex sender) const {
  for (SlotIndex slot = 0; slot < session_.links.group_size(); ++slot) {
    if (slot != sender && session_.links.GetActivity(slot).payload_byte_count > 0) return false;
  }
  return true;
}

TransferEvidence HedgeController::CollectEvidence(const Round& round, const ExpectedUnit& unit,
                                                  SlotIndex sender) const {
  const TimePoint now = session_.loop.Now();
  const LinkActivity activity = session_.links.GetActivity(sender);
  TransferEvidence evidence{.time_to_deadline = session_.state.GetDeadline(unit.index) - now,
                            .downlink_time = unit.downlink_time,
                            .max_downlink_time = unit.max_downlink_time,
                            .has_answered = activity.has_answered,
                            .is_group_late = activity.is_group_late};
  // Only a second sender can tell a slow node from a slow downlink.
  const bool is_first_comparison =
      session_.predictor.GetDownlinkRate() == 0 && session_.state.planner().ListPlans(unit.index).size() > 1;
  if (is_first_comparison || (evidence.time_to_deadline < 0s && IsOnlySender(sender))) {
    const Duration assumed_time = FromSeconds(kUnconfirmedDownlinkRatio * ToSeconds(unit.missing_duration));
    evidence.downlink_time = std::min(evidence.downlink_time, std::max(assumed_time, kMinUnconfirmedDownlinkTime));
  }
  evidence.has_just_begun = session_.predictor.GetTransferStartTime(sender) > round.start_time;
  if (HasSkippedUnit(sender, unit.index)) return evidence;
  // A sender that has an equal share of the downlink could use all of it.
  size_t byte_count = 0;
  for (SlotIndex slot = 0; slot < session_.links.group_size(); ++slot) {
    byte_count += std::min(CountPayloadBytes(round, slot), CountPayloadBytes(round, sender));
  }
  // A sender that another has overtaken still sends every byte.
  const size_t length = std::max(unit.missing_length, session_.predictor.GetUnsentLength(unit.index, sender));
  if (byte_count > 0) {
    evidence.sender_time =
        FromSeconds(ToSeconds(now - round.start_time) * static_cast<double>(length) / static_cast<double>(byte_count));
  }
  // Another sender's connection would be no faster, and the two would cause more losses.
  if (session_.assembler.HasTransfer(unit.index, sender) && session_.predictor.IsLimitedByPath(sender, now))
    evidence.sender_time = std::min(evidence.sender_time, unit.downlink_time);
  return evidence;
}

SlotMask HedgeController::FindUnresponsiveSlots(const Round& round, std::span<const ExpectedUnit> units) const {
  SlotMask slots = 0;
  for (SlotIndex slot = 0; slot < session_.links.group_size(); ++slot) {
    if (!session_.links.GetActivity(slot).has_answered && CountPayloadBytes(round, slot) == 0)
      slots |= GetSlotBit(slot);
  }
  for (const ExpectedUnit& unit : units) {
    for (const UnitPlan& plan : session_.state.planner().ListPlans(unit.index)) {
      const SenderState state = ClassifySender(CollectEvidence(round, unit, plan.sender));
      if (unit.due_time <= round.start_time && state == SenderState::kUnresponsive) slots |= GetSlotBit(plan.sender);
    }
  }
  return slots & round.probed_slots;
}

void HedgeController::RedirectHedge(UnitIndex unit, const std::vector<UnitPlan>& plans, SlotMask unresponsive_slots) {
  const UnitPlan& hedge = plans.back();
  if (plans.front().is_reconstructed || !hedge.is_reconstructed || hedge.avoided_slots != 0) return;
  if (HasSlot(unresponsive_slots, hedge.sender)) requester_.RecordLateSlot(hedge.sender);
  // A new chain loses the progress of this one, so it needs evidence against one of its slots.
  if (requester_.FindLateSlot(GetSlotBit(plans.front().sender)) == 0) return;
  if (const auto bypass = requester_.PlanBypass(unit, hedge)) requester_.SetRequests(unit, {plans.front(), *bypass});
}

void HedgeController::UpdateRequests(const Round& round, const ExpectedUnit& unit, SlotMask unresponsive_slots) {
  const std::vector<UnitPlan> plans = session_.state.planner().ListPlans(unit.index);
  const UnitPlan& original = plans.front();
  const TransferEvidence evidence = CollectEvidence(round, unit, original.sender);
  if (plans.size() > 1) {
    // Until then, the bytes from the second sender belong to another unit.
    const SlotIndex hedge_sender = plans.back().sender;
    const bool has_hedge_begun = session_.assembler.HasTransfer(unit.index, hedge_sender);
    const HedgeOutcome outcome =
        DecideHedgeOutcome(evidence, has_hedge_begun ? CollectEvidence(round, unit, hedge_sender) : TransferEvidence{});
    if (outcome == HedgeOutcome::kUndecided) {
      if (!has_hedge_begun && !evidence.is_group_late) RedirectHedge(unit.index, plans, unresponsive_slots);
      return;
    }
    const bool has_hedge_won = outcome == HedgeOutcome::kHedgeWins;
    requester_.AbortSlowTransfer(unit.index, (has_hedge_won ? original : plans.back()).sender);
    return requester_.SetRequests(unit.index, {has_hedge_won ? plans.back() : original});
  }

  const std::pair key(session_.state.schedule().generation(), unit.index);
  // More slots seem faulty than the parities cover.
  const SlotMask other_slots = unresponsive_slots & ~GetSlotBit(original.sender);
  const bool is_path_suspect =
      other_slots != 0 && !session_.state.scheme().CanTolerate(other_slots | GetSlotBit(original.sender) |
                                                               (session_.links.GetFaultySlots()));
  const bool was_hedged = hedged_units_.contains(key);
  if (!ShouldHedge(evidence, is_path_suspect, was_hedged)) return;
  if (other_slots != 0) requester_.RecordLateSlot(std::countr_zero(other_slots));
  const UnitPlan hedge = requester_.PlanHedge(unit.index, original);
  // A sender that waits for its chain is not the cause.
  if (!original.is_reconstructed || session_.assembler.HasTransfer(unit.index, original.sender) ||
      !evidence.has_answered)
    requester_.RecordLateSlot(original.sender);
  if (requester_.NeedsSuspectedSlot(unit.index, hedge)) {
    // That slot may only be slow, which is worth one attempt if the sender is silent. The only other source is a new
    // connection, which does not inherit TCP's retransmission backoff.
    if (evidence.has_answered || evidence.sender_time != Duration::max()) return;
    if (was_hedged || HasSlot(session_.links.GetFaultySlots(), hedge.sender)) {
      requester_.SetRequests(unit.index, {requester_.PlanSuffix(unit.index, original.is_reconstructed)});
      return session_.links.Reconnect(original.sender);
    }
  }
  hedged_units_.insert(key);
  requester_.SetRequests(unit.index, {original, hedge});
  // Posted, because the observer may seek.
  session_.loop.Post(lifetime_.Bind([this, index = unit.index, late_slot = original.sender] {
    if (!session_.links.is_closed()) session_.observer.OnUnitHedged(index, late_slot);
  }));
}

}  // namespace stripecast
