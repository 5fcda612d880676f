#include "protocol/unit_plan.h"

#include "base/hash.h"
#include "layout/reconstruction_plan.h"

namespace stripecast {
namespace {

// The least time between the release of a look-ahead unit and the deadline of the unit that it completes.
constexpr Duration kMinLookAheadSlack = 1900ms;

}  // namespace

bool HasLookAheadSlack(const Timeline& timeline, UnitIndex unit) {
  return timeline.GetStartTime(unit) - timeline.GetReleaseTime(unit + 1) >= kMinLookAheadSlack;
}

UnitPlan UnitPlanner::PlanUnit(UnitIndex unit) const {
  UnitPlan plan{.sender = GetStoringSlot(unit), .xor_units = {GetPrefixBegin(unit), unit + 1}};
  if (plan.sender != schedule_.excluded_slot() || unit >= schedule_.exclusion_end_unit()) return plan;

  plan.is_reconstructed = true;
  if (CanLookAhead(unit)) ++plan.xor_units.end;
  if (ticket_.topology() == proto::TOPOLOGY_FIXED_COLLECTOR) {
    plan.sender = (schedule_.excluded_slot() + 1) % map_.group_size;
  } else {
    // The choice does not depend on the stream, so that viewers of one unit share a chain.
    const auto pieces = ListInputPieces(unit, plan.xor_units, GetMirrorLevel(unit));
    plan.sender = map_.GetSlot(pieces[MixHash(~map_.seed, unit) % pieces.size()]);
  }
  return plan;
}

UnitIndex UnitPlanner::GetPrefixBegin(UnitIndex unit) const {
  if (!ticket_.has_prefix_xor()) return unit;
  return std::max(GetSegment(map_, GetMirrorLevel(unit), unit).begin, std::min(unit, schedule_.first_unit()));
}

uint32_t UnitPlanner::GetMirrorLevel(UnitIndex unit) const {
  const uint32_t level =
      unit < schedule_.mirror_change_unit() ? schedule_.previous_mirror_level() : schedule_.mirror_level();
  return std::min(std::max(level, ticket_.mirror_level()), GetMaxMirrorLevel(map_.group_size));
}

Duration UnitPlanner::GetDeadline(UnitIndex unit) const {
  const bool completes_previous_unit = ticket_.has_look_ahead() && unit > 0 && PlanUnit(unit - 1).xor_units.end > unit;
  return timeline_.GetStartTime(completes_previous_unit ? unit - 1 : unit);
}

bool UnitPlanner::IsPrefetch(UnitIndex unit, Duration playhead) const {
  return ticket_.is_adaptive() && unit < schedule_.prefetch_end_unit() && timeline_.GetReleaseTime(unit) > playhead;
}

Duration UnitPlanner::GetReleaseDelay(UnitIndex unit, Duration playhead) const {
  const Duration delay = timeline_.GetReleaseTime(unit) - playhead;
  if (IsPrefetch(unit, playhead)) return Duration::zero();
  if (schedule_.state() == proto::Schedule::PLAYING) return delay;
  const bool is_withheld = schedule_.state() == proto::Schedule::STARTING && unit >= schedule_.startup_end_unit();
  return is_withheld || delay > Duration::zero() ? Duration::max() : delay;
}

std::vector<PieceId> UnitPlanner::ListInputPieces(UnitIndex unit, UnitRange xor_units, uint32_t mirror_level) const {
  auto pieces = PlanUnitReconstruction(map_, mirror_level, unit, xor_units.begin);
  std::erase(pieces, PieceId::ForUnit(xor_units.end - 1));
  return pieces;
}

bool UnitPlanner::CanLookAhead(UnitIndex unit) const {
  return ticket_.has_look_ahead() && unit > schedule_.startup_end_unit() &&
         schedule_.state() != proto::Schedule::STARTING &&
         unit + 1 < GetSegment(map_, GetMirrorLevel(unit), unit).end && HasLookAheadSlack(timeline_, unit);
}

}  // namespace stripecast
