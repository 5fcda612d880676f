#include "erasure/stripe_map.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/hash.h"

namespace stripecast {
namespace {

using SlotOrder = std::array<SlotIndex, kMaxGroupSize>;

// Offsets in a stripe.
struct Split {
  uint32_t begin = 0;
  uint32_t cut = 0;
  uint32_t end = 0;
};

// kSplits[data_count][layer]: each layer halves the first of the longest segments that earlier layers leave.
constexpr auto kSplits = [] {
  std::array<std::array<Split, kMaxGroupSize>, kMaxGroupSize> table{};
  for (uint32_t data_count = 1; data_count < kMaxGroupSize; ++data_count) {
    std::array<uint32_t, kMaxGroupSize> segment_lengths{data_count};  // Indexed by the segment's first offset.
    table[data_count][0] = {0, data_count, data_count};
    for (uint32_t layer = 1; layer < data_count; ++layer) {
      const auto begin = static_cast<uint32_t>(std::ranges::max_element(segment_lengths) - segment_lengths.begin());
      const uint32_t end = begin + segment_lengths[begin];
      const uint32_t cut = end - (segment_lengths[begin] / 2);
      table[data_count][layer] = {begin, cut, end};
      segment_lengths[begin] = cut - begin;
      segment_lengths[cut] = end - cut;
    }
  }
  return table;
}();

// Element `i` is 2^i in GF(2^8).
constexpr std::array<FieldElement, kMaxGroupSize> kQCoefficients{1,  2,  4,   8,   16,  32,  64, 128,
                                                                 29, 58, 116, 232, 205, 135, 19, 38};

// Returns the slots of a stripe's data units in order, followed by that of Q, if any, and that of P.
SlotOrder GetSlotOrder(const StripeMap& map, StripeIndex stripe) {
  SlotOrder slots{};
  std::iota(slots.begin(), slots.end(), 0);
  const uint32_t group_size = map.scheme.group_size();
  std::swap(slots[((map.seed % group_size) + stripe) % group_size], slots[group_size - 1]);
  const uint64_t stripe_hash = MixHash(map.seed, stripe);
  for (uint32_t i = group_size - 2; i > 0; --i) std::swap(slots[i], slots[MixHash(stripe_hash, i) % (i + 1)]);
  return slots;
}

}  // namespace

uint32_t GetMirrorCut(ErasureScheme scheme, uint32_t layer) { return kSplits[scheme.data_count()][layer].cut; }

bool StripeMap::IsValidPiece(PieceId piece) const {
  if (piece.kind == PieceKind::kUnit) return piece.layer == 0 && piece.index < unit_count;
  if (piece.index >= GetStripeCount()) return false;
  if (piece.kind == PieceKind::kXorParity) return piece.layer <= scheme.GetMaxMirrorLevel();
  return piece.kind == PieceKind::kQParity && piece.layer == 0 && scheme.HasQParity();
}

std::pair<UnitRange, UnitRange> StripeMap::GetSplitParts(PieceId piece) const {
  const auto get_unit = [&](uint32_t offset) {
    return std::min(unit_count, (piece.index * scheme.data_count()) + offset);
  };
  const Split split = kSplits[scheme.data_count()][piece.layer];
  return {{get_unit(split.begin), get_unit(split.cut)}, {get_unit(split.cut), get_unit(split.end)}};
}

UnitRange StripeMap::GetCoveredUnits(PieceId piece) const {
  if (!piece.is_parity()) return {piece.index, piece.index + 1};
  const auto [head, tail] = GetSplitParts(piece);
  if (piece.layer == 0 || tail_layer_masks.empty()) return {piece.index * scheme.data_count(), head.end};
  if (tail.begin == tail.end) return {unit_count - 1, unit_count};  // It splits nothing, but no piece is empty.
  return (tail_layer_masks[piece.index] >> piece.layer & 1) != 0 ? tail : head;
}

FieldElement StripeMap::GetCoefficient(PieceKind kind, UnitIndex unit) const {
  return kind == PieceKind::kQParity ? kQCoefficients[unit % scheme.data_count()] : 1;
}

SlotIndex StripeMap::GetSlot(PieceId piece) const {
  if (piece.kind == PieceKind::kXorParity) return GetSlotOrder(*this, piece.index)[scheme.group_size() - 1];
  if (piece.kind == PieceKind::kQParity) return GetSlotOrder(*this, piece.index)[scheme.data_count()];
  return GetSlotOrder(*this, GetStripe(piece.index))[piece.index % scheme.data_count()];
}

std::vector<PieceId> StripeMap::ListPieces(SlotIndex slot, uint32_t layer) const {
  std::vector<PieceId> pieces;
  for (StripeIndex stripe = 0; stripe < GetStripeCount(); ++stripe) {
    const SlotOrder slots = GetSlotOrder(*this, stripe);
    const auto offset = static_cast<uint32_t>(std::ranges::find(slots, slot) - slots.begin());
    const UnitIndex unit = (stripe * scheme.data_count()) + offset;
    if (offset == scheme.group_size() - 1) {
      pieces.push_back(PieceId::ForParity(stripe, layer));
    } else if (layer == 0 && offset == scheme.data_count()) {
      pieces.push_back(PieceId::ForQParity(stripe));
    } else if (layer == 0 && unit < unit_count) {
      pieces.push_back(PieceId::ForUnit(unit));
    }
  }
  return pieces;
}

}  // namespace stripecast
