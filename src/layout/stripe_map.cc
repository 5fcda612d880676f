#include "layout/stripe_map.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/hash.h"

namespace stripecast {
namespace {

using SlotOrder = std::array<SlotIndex, kMaxGroupSize>;

// kMirrorCuts[group_size][layer]: each layer halves the first of the longest segments that earlier layers leave.
constexpr auto kMirrorCuts = [] {
  std::array<std::array<uint32_t, kMaxGroupSize>, kMaxGroupSize + 1> table{};
  for (uint32_t group_size = kMinGroupSize; group_size <= kMaxGroupSize; ++group_size) {
    std::array<uint32_t, kMaxGroupSize> segment_lengths{group_size - 1};  // Indexed by the segment's first offset.
    table[group_size][0] = group_size - 1;
    for (uint32_t layer = 1; layer <= GetMaxMirrorLevel(group_size); ++layer) {
      const auto begin = static_cast<uint32_t>(std::ranges::max_element(segment_lengths) - segment_lengths.begin());
      const uint32_t tail_length = segment_lengths[begin] / 2;
      segment_lengths[begin] -= tail_length;
      table[group_size][layer] = begin + segment_lengths[begin];
      segment_lengths[table[group_size][layer]] = tail_length;
    }
  }
  return table;
}();

// Returns the slots of a stripe's data units in order, followed by its parity slot.
SlotOrder GetSlotOrder(const StripeMap& map, StripeIndex stripe) {
  SlotOrder slots{};
  std::iota(slots.begin(), slots.end(), 0);
  const uint32_t data_count = map.group_size - 1;
  std::swap(slots[((map.seed % map.group_size) + stripe) % map.group_size], slots[data_count]);
  const uint64_t stripe_hash = MixHash(map.seed, stripe);
  for (uint32_t i = data_count - 1; i > 0; --i) std::swap(slots[i], slots[MixHash(stripe_hash, i) % (i + 1)]);
  return slots;
}

}  // namespace

uint32_t GetMirrorCut(uint32_t group_size, uint32_t layer) { return kMirrorCuts[group_size][layer]; }

bool StripeMap::IsValidPiece(PieceId piece) const {
  if (!piece.is_parity) return piece.layer == 0 && piece.index < unit_count;
  return piece.layer <= GetMaxMirrorLevel(group_size) && piece.index < GetStripeCount();
}

UnitRange StripeMap::GetCoveredUnits(PieceId piece) const {
  if (!piece.is_parity) return {piece.index, piece.index + 1};
  const UnitIndex begin = piece.index * (group_size - 1);
  return {begin, std::min(unit_count, begin + GetMirrorCut(group_size, piece.layer))};
}

SlotIndex StripeMap::GetSlot(PieceId piece) const {
  if (piece.is_parity) return GetSlotOrder(*this, piece.index)[group_size - 1];
  return GetSlotOrder(*this, GetStripe(piece.index))[piece.index % (group_size - 1)];
}

std::vector<PieceId> StripeMap::ListPieces(SlotIndex slot, uint32_t layer) const {
  std::vector<PieceId> pieces;
  for (StripeIndex stripe = 0; stripe < GetStripeCount(); ++stripe) {
    const SlotOrder slots = GetSlotOrder(*this, stripe);
    const auto offset = static_cast<uint32_t>(std::ranges::find(slots, slot) - slots.begin());
    const UnitIndex unit = (stripe * (group_size - 1)) + offset;
    if (offset == group_size - 1) {
      pieces.push_back(PieceId::ForParity(stripe, layer));
    } else if (layer == 0 && unit < unit_count) {
      pieces.push_back(PieceId::ForUnit(unit));
    }
  }
  return pieces;
}

}  // namespace stripecast
