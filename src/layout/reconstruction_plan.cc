#include "layout/reconstruction_plan.h"

#include <algorithm>
#include <optional>

namespace stripecast {
namespace {

// The XOR of a segment's units is the parity of end_layer XOR the parity of begin_layer.
struct Segment {
  UnitRange units;
  std::optional<uint32_t> begin_layer;  // Absent for the first segment of a stripe.
  uint32_t end_layer = 0;
};

Segment FindSegment(const StripeMap& map, uint32_t mirror_level, UnitIndex unit) {
  const StripeIndex stripe = map.GetStripe(unit);
  Segment segment{.units = map.GetCoveredUnits(PieceId::ForParity(stripe))};
  for (uint32_t layer = 1; layer <= mirror_level; ++layer) {
    const UnitIndex cut = map.GetCoveredUnits(PieceId::ForParity(stripe, layer)).end;
    if (cut <= unit && cut > segment.units.begin) {
      segment.units.begin = cut;
      segment.begin_layer = layer;
    } else if (cut > unit && cut < segment.units.end) {
      segment.units.end = cut;
      segment.end_layer = layer;
    }
  }
  return segment;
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
  std::vector<PieceId> pieces{PieceId::ForParity(map.GetStripe(unit), segment.end_layer)};
  if (segment.begin_layer) pieces.push_back(PieceId::ForParity(map.GetStripe(unit), *segment.begin_layer));
  AppendUnits({segment.units.begin, prefix_begin}, pieces);
  AppendUnits({unit + 1, segment.units.end}, pieces);
  return pieces;
}

std::vector<PieceId> PlanViewerReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                              ViewerXor viewer_xor) {
  const UnitIndex prefix_begin = viewer_xor == ViewerXor::kNone ? unit : GetSegment(map, mirror_level, unit).begin;
  auto pieces = PlanUnitReconstruction(map, mirror_level, unit, prefix_begin);
  if (viewer_xor == ViewerXor::kLookAhead) std::erase(pieces, PieceId::ForUnit(unit + 1));
  return pieces;
}

std::vector<PieceId> PlanPieceReconstruction(const StripeMap& map, PieceId piece) {
  if (!piece.is_parity) return PlanUnitReconstruction(map, 0, piece.index, piece.index);
  std::vector<PieceId> pieces;
  AppendUnits(map.GetCoveredUnits(piece), pieces);
  return pieces;
}

std::vector<PieceId> PlanMirrorParity(const StripeMap& map, PieceId piece, SlotMask faulty_slots) {
  // The layer cuts one segment of the lower layers in two, and either part determines the parity.
  const UnitIndex cut = map.GetCoveredUnits(piece).end;
  const Segment segment = FindSegment(map, piece.layer - 1, cut - 1);
  std::vector<PieceId> pieces;
  AppendUnits({cut, segment.units.end}, pieces);
  if (std::ranges::none_of(pieces, [&](PieceId unit) { return HasSlot(faulty_slots, map.GetSlot(unit)); })) {
    pieces.push_back(PieceId::ForParity(piece.index, segment.end_layer));
    return pieces;
  }
  pieces.clear();
  AppendUnits({segment.units.begin, cut}, pieces);
  if (segment.begin_layer) pieces.push_back(PieceId::ForParity(piece.index, *segment.begin_layer));
  return pieces;
}

DegradedCost GetDegradedCost(uint32_t group_size, uint32_t mirror_level, ViewerXor viewer_xor) {
  const StripeMap one_stripe{.group_size = group_size, .unit_count = group_size - 1};
  const double unit_loss_share = 1.0 / (group_size * one_stripe.unit_count);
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
