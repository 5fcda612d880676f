#include "erasure/reconstruction_plan.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <tuple>

namespace stripecast {
namespace {

// A set of a stripe's parities, with one bit for each layer.
using LayerMask = uint32_t;

struct Segment {
  UnitRange units;
  LayerMask layers = 1;         // Their XOR is that of `units`.
  LayerMask prefix_layers = 0;  // Their XOR is that of the stripe's units before `units`.
};

// Returns the parities that cancel the units of `covered` before `segment`. Only layers that are not compact have any.
LayerMask GetCancellingLayers(const Segment& segment, UnitRange covered) {
  return covered.begin < segment.units.begin ? segment.prefix_layers : 0;
}

Segment FindSegment(const StripeMap& map, uint32_t mirror_level, UnitIndex unit) {
  const StripeIndex stripe = map.GetStripe(unit);
  Segment segment{.units = map.GetCoveredUnits(PieceId::ForParity(stripe))};
  for (uint32_t layer = 1; layer <= mirror_level; ++layer) {
    const UnitIndex cut = (stripe * map.scheme.data_count()) + GetMirrorCut(map.scheme, layer);
    if (cut <= segment.units.begin || cut >= segment.units.end) continue;
    const UnitRange covered = map.GetCoveredUnits(PieceId::ForParity(stripe, layer));
    const LayerMask head_layers =
        (1U << layer) ^ (covered.begin == cut ? segment.layers : GetCancellingLayers(segment, covered));
    if (unit < cut) {
      segment = {{segment.units.begin, cut}, head_layers, segment.prefix_layers};
    } else {
      segment = {{cut, segment.units.end}, segment.layers ^ head_layers, segment.prefix_layers ^ head_layers};
    }
  }
  return segment;
}

void AppendParities(StripeIndex stripe, LayerMask layers, FieldElement coefficient, std::vector<Term>& terms) {
  for (; layers != 0; layers &= layers - 1)
    terms.push_back({PieceId::ForParity(stripe, std::countr_zero(layers)), coefficient});
}

void AppendUnits(UnitRange units, std::vector<Term>& terms) {
  for (UnitIndex unit = units.begin; unit < units.end; ++unit) terms.push_back({PieceId::ForUnit(unit)});
}

// Returns the same sum with at most one term for each piece.
std::vector<Term> MergeTerms(std::vector<Term> terms) {
  std::ranges::sort(terms);
  std::vector<Term> merged;
  for (const Term& term : terms) {
    if (merged.empty() || merged.back().piece != term.piece) merged.push_back({term.piece, 0});
    merged.back().coefficient ^= term.coefficient;
  }
  std::erase_if(merged, [](const Term& term) { return term.coefficient == 0; });
  return merged;
}

bool IsAvoided(const StripeMap& map, PieceId piece, SlotMask avoided_slots) {
  return HasSlot(avoided_slots, map.GetSlot(piece));
}

UnitReconstruction PlanWithXor(const StripeMap& map, const LostUnit& lost) {
  const Segment segment = FindSegment(map, lost.mirror_level, lost.unit);
  UnitReconstruction plan{.prefix_coefficient = lost.prefix_length > 0};
  AppendParities(map.GetStripe(lost.unit), segment.layers, 1, plan.terms);
  AppendUnits({segment.units.begin, lost.unit - lost.prefix_length}, plan.terms);
  AppendUnits({lost.unit + 1, segment.units.end}, plan.terms);
  return plan;
}

// Returns the unit of `segment` whose term the segment's XOR should cancel from a plan with Q: an avoided one, or else
// any, which saves a transfer. The Q prefix already cancels its units, and a segment's XOR would bring them back.
std::optional<UnitIndex> ChooseCancelledUnit(const StripeMap& map, const LostUnit& lost, UnitRange segment) {
  const UnitRange q_prefix{lost.unit - lost.q_prefix_length, lost.unit};
  for (UnitIndex unit = segment.begin; unit < segment.end; ++unit) {
    const bool is_needed = unit < q_prefix.begin || unit > lost.unit;
    if (is_needed && IsAvoided(map, PieceId::ForUnit(unit), lost.avoided_slots)) return unit;
  }
  if (segment.end <= q_prefix.begin || segment.begin > lost.unit) return segment.begin;
  return std::nullopt;
}

// Q, plus a multiple of each segment's XOR, is a sum of units. The multiples are chosen so that one unit of each
// segment drops out, and the whole is scaled so that the lost unit has the factor 1. The other units that remain are
// the inputs.
UnitReconstruction PlanWithQ(const StripeMap& map, const LostUnit& lost) {
  const StripeIndex stripe = map.GetStripe(lost.unit);
  const UnitRange stripe_units = map.GetCoveredUnits(PieceId::ForQParity(stripe));
  const auto get_q_coefficient = [&](UnitIndex unit) { return map.GetCoefficient(PieceKind::kQParity, unit); };
  const auto get_multiple = [&](UnitRange segment) {
    return ChooseCancelledUnit(map, lost, segment).transform(get_q_coefficient).value_or(0);
  };
  const bool reads_p = !IsAvoided(map, PieceId::ForParity(stripe), lost.avoided_slots);
  const FieldElement own_multiple = reads_p ? get_multiple(GetSegment(map, lost.mirror_level, lost.unit)) : 0;
  const bool uses_prefix = lost.prefix_length > 0 && lost.prefix_length <= lost.q_prefix_length;

  std::vector<Term> terms{{PieceId::ForQParity(stripe)}};
  for (UnitIndex unit = stripe_units.begin; unit < stripe_units.end;) {
    const Segment segment = FindSegment(map, lost.mirror_level, unit);
    const FieldElement multiple = reads_p ? get_multiple(segment.units) : 0;
    AppendParities(stripe, segment.layers, multiple, terms);
    for (; unit < segment.units.end; ++unit) {
      const auto is_in_prefix = [&](uint32_t length) { return unit < lost.unit && unit + length >= lost.unit; };
      if (unit == lost.unit) continue;
      if (!is_in_prefix(lost.q_prefix_length)) terms.push_back({PieceId::ForUnit(unit), get_q_coefficient(unit)});
      if (!uses_prefix || !is_in_prefix(lost.prefix_length)) terms.push_back({PieceId::ForUnit(unit), multiple});
    }
  }
  const FieldElement scale = InvertElement(get_q_coefficient(lost.unit) ^ own_multiple);
  for (Term& term : terms) term.coefficient = MultiplyElements(term.coefficient, scale);
  return {.terms = MergeTerms(std::move(terms)),
          .prefix_coefficient = uses_prefix ? MultiplyElements(own_multiple, scale) : FieldElement{0},
          .q_prefix_coefficient = lost.q_prefix_length > 0 ? scale : FieldElement{0}};
}

// Replaces each avoided unit of `terms` with its own plan, if that avoids `avoided_slots`.
std::vector<Term> SubstituteUnits(const StripeMap& map, std::vector<Term> terms, uint32_t mirror_level,
                                  SlotMask avoided_slots) {
  if (!map.scheme.HasQParity()) return terms;
  std::vector<Term> substitutes;
  for (const Term& term : terms) {
    std::vector<Term> inputs{{term.piece}};
    if (!term.piece.is_parity() && IsAvoided(map, term.piece, avoided_slots)) {
      UnitReconstruction plan = PlanUnitReconstruction(map, {term.piece.index, mirror_level, avoided_slots});
      if ((GetInputSlots(map, plan.terms) & avoided_slots) == 0) inputs = std::move(plan.terms);
    }
    for (const Term& input : inputs)
      substitutes.push_back({input.piece, MultiplyElements(input.coefficient, term.coefficient)});
  }
  return MergeTerms(std::move(substitutes));
}

DegradedCost ComputeDegradedCost(ErasureScheme scheme, uint32_t mirror_level, ViewerXor viewer_xor,
                                 uint32_t fault_count) {
  const StripeMap one_stripe{.scheme = scheme, .unit_count = scheme.data_count()};
  const std::vector<SlotMask> fault_sets = scheme.ListFaultSets(fault_count);
  const double unit_share = 1.0 / static_cast<double>(fault_sets.size() * one_stripe.unit_count);
  DegradedCost cost{.transfer_count = 1, .read_count = 1};
  for (const SlotMask faulty_slots : fault_sets) {
    for (UnitIndex unit = 0; unit < one_stripe.unit_count; ++unit) {
      if (!IsAvoided(one_stripe, PieceId::ForUnit(unit), faulty_slots)) continue;
      const auto terms = PlanViewerReconstruction(one_stripe, mirror_level, unit, viewer_xor, faulty_slots);
      // Each slot sends once, and one of those transfers replaces that of the lost unit.
      cost.transfer_count += unit_share * (std::popcount(GetInputSlots(one_stripe, terms)) - 1);
      cost.read_count += unit_share * static_cast<double>(terms.size() - 1);
    }
  }
  return cost;
}

}  // namespace

SlotMask GetInputSlots(const StripeMap& map, std::span<const Term> terms) {
  SlotMask slots = 0;
  for (const Term& term : terms) slots |= GetSlotBit(map.GetSlot(term.piece));
  return slots;
}

UnitRange GetSegment(const StripeMap& map, uint32_t mirror_level, UnitIndex unit) {
  return FindSegment(map, mirror_level, unit).units;
}

std::vector<SlotIndex> ListAlternateSenders(const StripeMap& map, UnitIndex unit) {
  std::vector<SlotIndex> slots{map.GetSlot(PieceId::ForParity(map.GetStripe(unit)))};
  if (map.scheme.HasQParity()) slots.push_back(map.GetSlot(PieceId::ForQParity(map.GetStripe(unit))));
  return slots;
}

SlotIndex ChooseAlternateSender(const StripeMap& map, UnitIndex unit, SlotMask avoided_slots) {
  return std::ranges::min(ListAlternateSenders(map, unit), {},
                          [avoided_slots](SlotIndex slot) { return HasSlot(avoided_slots, slot); });
}

UnitReconstruction PlanUnitReconstruction(const StripeMap& map, const LostUnit& lost) {
  UnitReconstruction xor_plan = PlanWithXor(map, lost);
  if (!map.scheme.HasQParity() || (GetInputSlots(map, xor_plan.terms) & lost.avoided_slots) == 0) return xor_plan;
  UnitReconstruction q_plan = PlanWithQ(map, lost);
  return (GetInputSlots(map, q_plan.terms) & lost.avoided_slots) == 0 ? q_plan : xor_plan;
}

std::vector<Term> PlanViewerReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                           ViewerXor viewer_xor, SlotMask avoided_slots) {
  LostUnit lost{unit, mirror_level, avoided_slots};
  if (viewer_xor != ViewerXor::kNone) lost.prefix_length = unit - GetSegment(map, mirror_level, unit).begin;
  if (viewer_xor == ViewerXor::kPrefixAndQ) lost.q_prefix_length = unit % map.scheme.data_count();
  return PlanUnitReconstruction(map, lost).terms;
}

std::vector<Term> PlanPieceReconstruction(const StripeMap& map, PieceId piece, SlotMask avoided_slots) {
  if (!piece.is_parity()) return PlanUnitReconstruction(map, {piece.index, 0, avoided_slots}).terms;
  std::vector<Term> terms;
  AppendUnits(map.GetCoveredUnits(piece), terms);
  for (Term& term : terms) term.coefficient = map.GetCoefficient(piece.kind, term.piece.index);
  return SubstituteUnits(map, std::move(terms), 0, avoided_slots | GetSlotBit(map.GetSlot(piece)));
}

std::vector<Term> PlanMirrorParity(const StripeMap& map, PieceId piece, SlotMask avoided_slots) {
  // The layer cuts one segment of the lower layers in two, and either part determines the parity.
  const UnitRange covered = map.GetCoveredUnits(piece);
  const Segment segment = FindSegment(map, piece.layer - 1, covered.end - 1);
  const UnitIndex covered_begin = std::max(covered.begin, segment.units.begin);
  std::vector<Term> covered_part;
  AppendUnits({covered_begin, covered.end}, covered_part);
  std::vector<Term> other_part;
  AppendUnits({segment.units.begin, covered_begin}, other_part);
  AppendUnits({covered.end, segment.units.end}, other_part);

  const auto get_cost = [&](const std::vector<Term>& units) {
    return std::pair((GetInputSlots(map, units) & avoided_slots) != 0, units.size());
  };
  const bool uses_other_part = get_cost(other_part) < get_cost(covered_part);
  std::vector<Term> terms = std::move(uses_other_part ? other_part : covered_part);
  AppendParities(piece.index, GetCancellingLayers(segment, covered) ^ (uses_other_part ? segment.layers : 0), 1, terms);
  return SubstituteUnits(map, std::move(terms), piece.layer - 1, avoided_slots);
}

DegradedCost GetDegradedCost(ErasureScheme scheme, uint32_t mirror_level, ViewerXor viewer_xor, uint32_t fault_count) {
  // Admission asks several times for each stream, and two faults in 16 slots make 210 plans.
  thread_local std::map<std::tuple<uint32_t, uint32_t, uint32_t, ViewerXor, uint32_t>, DegradedCost> costs;
  const auto [entry, is_new] =
      costs.try_emplace({scheme.group_size(), scheme.parity_count(), mirror_level, viewer_xor, fault_count});
  if (is_new) entry->second = ComputeDegradedCost(scheme, mirror_level, viewer_xor, fault_count);
  return entry->second;
}

}  // namespace stripecast
