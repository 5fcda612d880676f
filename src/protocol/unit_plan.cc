#include "protocol/unit_plan.h"

#include "base/hash.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// What a unit of 2 s has on the slowest sufficient downlink.
constexpr Duration kMinTransferSlack = 2s;

}  // namespace

UnitPlan UnitPlanner::PlanUnit(UnitIndex unit) const {
  const SlotMask excluded_slots = GetExcludedSlots(unit);
  return PlanRequest(unit, HasSlot(excluded_slots, GetStoringSlot(unit)), /*epoch=*/0, /*offset=*/0, excluded_slots);
}

UnitPlan UnitPlanner::PlanRequest(UnitIndex unit, bool is_reconstructed, uint64_t epoch, uint32_t offset,
                                  SlotMask avoided_slots) const {
  UnitPlan plan{GetStoringSlot(unit), is_reconstructed, GetPrefixBegin(unit), offset, epoch};
  plan.q_prefix_length = GetQPrefixLength(unit);
  if (!is_reconstructed) return plan;

  plan.avoided_slots = avoided_slots & ~GetSlotBit(plan.sender);
  if (ticket_.topology() == proto::TOPOLOGY_CHAIN) {
    plan.sender = ChooseAlternateSender(map_, unit, avoided_slots);
  } else if (ticket_.topology() == proto::TOPOLOGY_FIXED_COLLECTOR) {
    plan.sender = (plan.sender + 1) % map_.scheme.group_size();
    if (HasSlot(avoided_slots, plan.sender)) plan.sender = (plan.sender + 1) % map_.scheme.group_size();
  } else {
    // The choice does not depend on the stream, so that viewers of one unit share a chain.
    const auto terms = PlanUnitReconstruction(map_, {unit, GetMirrorLevel(unit), avoided_slots,
                                                     unit - plan.prefix_begin, plan.q_prefix_length})
                           .terms;
    plan.sender = map_.GetSlot(terms[MixHash(~map_.seed, unit) % terms.size()].piece);
  }
  return plan;
}

std::vector<UnitPlan> UnitPlanner::ListPlans(UnitIndex unit) const {
  std::vector<UnitPlan> plans;
  for (const proto::UnitRequest& request : schedule_.requests()) {
    if (request.unit() != unit) continue;
    plans.push_back(
        PlanRequest(unit, request.is_reconstructed(), request.epoch(), request.offset(), request.avoided_slots()));
    if (request.is_reconstructed() && request.has_sender()) plans.back().sender = request.sender();
  }
  if (plans.empty()) plans.push_back(PlanUnit(unit));
  return plans;
}

std::optional<UnitPlan> UnitPlanner::FindPlan(UnitIndex unit, SlotIndex sender) const {
  // Each report makes a node search for its next unit, and most units belong to other slots.
  if (schedule_.requests().empty() && GetExcludedSlots(unit) == 0 && GetStoringSlot(unit) != sender) {
    return std::nullopt;
  }
  for (const UnitPlan& plan : ListPlans(unit)) {
    if (plan.sender == sender) return plan;
  }
  return std::nullopt;
}

UnitIndex UnitPlanner::GetPrefixBegin(UnitIndex unit) const {
  if (!ticket_.has_prefix_xor()) return unit;
  return std::max(GetSegment(map_, GetMirrorLevel(unit), unit).begin, std::min(unit, schedule_.first_unit()));
}

uint32_t UnitPlanner::GetQPrefixLength(UnitIndex unit) const {
  if (!ticket_.has_prefix_xor() || !map_.scheme.HasQParity()) return 0;
  return std::min(unit % map_.scheme.data_count(), unit - std::min(unit, schedule_.first_unit()));
}

SlotMask UnitPlanner::GetExcludedSlots(UnitIndex unit) const {
  SlotMask slots = 0;
  for (const proto::Exclusion& exclusion : schedule_.exclusions()) {
    if (unit < exclusion.end_unit() && exclusion.slot() < map_.scheme.group_size())
      slots |= GetSlotBit(exclusion.slot());
  }
  return slots;
}

uint32_t UnitPlanner::GetMirrorLevel(UnitIndex unit) const {
  const uint32_t level =
      unit < schedule_.mirror_change_unit() ? schedule_.previous_mirror_level() : schedule_.mirror_level();
  return std::min(std::max(level, ticket_.mirror_level()), map_.scheme.GetMaxMirrorLevel());
}

Duration UnitPlanner::GetEarlyStart(UnitIndex unit) const {
  const auto bytes_per_second = static_cast<double>(schedule_.downlink_bytes_per_second());
  const Duration duration = timeline_.GetDuration(unit);
  if (duration <= kMinTransferSlack || unit == 0 || bytes_per_second == 0 ||
      schedule_.state() != proto::Schedule::PLAYING) {
    return Duration::zero();
  }
  const Duration transfer_time = FromSeconds(std::min(ToSeconds(duration), get_length_(unit) / bytes_per_second));
  // Units are released in order.
  const Duration start_time =
      std::max(timeline_.GetStartTime(unit) - kMinTransferSlack - transfer_time, timeline_.GetReleaseTime(unit - 1));
  return std::max(timeline_.GetReleaseTime(unit) - start_time, Duration::zero());
}

Duration UnitPlanner::GetReleaseTime(UnitIndex unit) const {
  const Duration release_time = timeline_.GetReleaseTime(unit) - GetEarlyStart(unit);
  if (unit < schedule_.postponed_unit() || schedule_.postponed_release_us() <= 0) return release_time;
  return std::max(release_time, std::min(Duration(schedule_.postponed_release_us()), timeline_.GetStartTime(unit)));
}

Duration UnitPlanner::GetReleaseDelay(UnitIndex unit, Duration playhead) const {
  const Duration delay = GetReleaseTime(unit) - playhead;
  const bool is_starting = schedule_.state() == proto::Schedule::STARTING || schedule_.is_ramping_up();
  if (is_starting && unit >= schedule_.startup_end_unit()) return Duration::max();
  return schedule_.state() != proto::Schedule::PLAYING && delay > Duration::zero() ? Duration::max() : delay;
}

}  // namespace stripecast
