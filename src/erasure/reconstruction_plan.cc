#include "erasure/reconstruction_plan.h"

#include <algorithm>
#include <bit>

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

void AppendParities(StripeIndex stripe, LayerMask layers, std::vector<PieceId>& pieces) {
  for (; layers != 0; layers &= layers - 1) pieces.push_back(PieceId::ForParity(stripe, std::countr_zero(layers)));
}

void AppendUnits(UnitRange units, std::vector<PieceId>& pieces) {
  for (UnitIndex unit = units.begin; unit < units.end; ++unit) pieces.push_back(PieceId::ForUnit(unit));
}

}  // namespace

UnitRange GetSegment(const StripeMap& map, uint32_t mirror_level, UnitIndex unit) {
  return FindSegment(map, mirror_level, unit).units;
}

std::vector<PieceId> PlanUnitReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                            UnitIndex prefix_begin) {
  const Segment segment = FindSegment(map, mirror_level, unit);
  std::vector<PieceId> pieces;
  AppendParities(map.GetStripe(unit), segment.layers, pieces);
  AppendUnits({segment.units.begin, prefix_begin}, pieces);
  AppendUnits({unit + 1, segment.units.end}, pieces);
  return pieces;
}

std::vector<PieceId> PlanViewerReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                              ViewerXor viewer_xor) {
  const UnitIndex prefix_begin = viewer_xor == ViewerXor::kNone ? unit : GetSegment(map, mirror_level, unit).begin;
  return PlanUnitReconstruction(map, mirror_level, unit, prefix_begin);
}

std::vector<PieceId> PlanPieceReconstruction(const StripeMap& map, PieceId piece) {
  if (!piece.is_parity) return PlanUnitReconstruction(map, 0, piece.index, piece.index);
  std::vector<PieceId> pieces;
  AppendUnits(map.GetCoveredUnits(piece), pieces);
  return pieces;
}

std::vector<PieceId> PlanMirrorParity(const StripeMap& map, PieceId piece, SlotMask faulty_slots) {
  // The layer cuts one segment of the lower layers in two, and either part determines the parity.
  const UnitRange covered = map.GetCoveredUnits(piece);
  const Segment segment = FindSegment(map, piece.layer - 1, covered.end - 1);
  const UnitIndex covered_begin = std::max(covered.begin, segment.units.begin);
  std::vector<PieceId> covered_part;
  AppendUnits({covered_begin, covered.end}, covered_part);
  std::vector<PieceId> other_part;
  AppendUnits({segment.units.begin, covered_begin}, other_part);
  AppendUnits({covered.end, segment.units.end}, other_part);

  const auto get_cost = [&](const std::vector<PieceId>& units) {
    const auto is_faulty = [&](PieceId unit) { return HasSlot(faulty_slots, map.GetSlot(unit)); };
    return std::pair(std::ranges::any_of(units, is_faulty), units.size());
  };
  const bool uses_other_part = get_cost(other_part) < get_cost(covered_part);
  std::vector<PieceId> pieces = std::move(uses_other_part ? other_part : covered_part);
  AppendParities(piece.index, GetCancellingLayers(segment, covered) ^ (uses_other_part ? segment.layers : 0), pieces);
  return pieces;
}

DegradedCost GetDegradedCost(ErasureScheme scheme, uint32_t mirror_level, ViewerXor viewer_xor) {
  const StripeMap one_stripe{.scheme = scheme, .unit_count = scheme.data_count()};
  const double unit_loss_share = 1.0 / (scheme.group_size() * one_stripe.unit_count);
  DegradedCost cost{.transfer_count = 1, .read_count = 1};
  for (UnitIndex unit = 0; unit < one_stripe.unit_count; ++unit) {
    const auto pieces = PlanViewerReconstruction(one_stripe, mirror_level, unit, viewer_xor);
    // The parities share one slot, whose transfer replaces that of the lost unit.
    const auto extra_transfer_count = std::ranges::count(pieces, false, &PieceId::is_parity);
    cost.transfer_count += unit_loss_share * static_cast<double>(extra_transfer_count);
    cost.read_count += unit_loss_share * static_cast<double>(pieces.size() - 1);
  }
  return cost;
}

}  // namespace stripecast
