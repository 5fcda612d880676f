#pragma once

#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

#include "erasure/erasure_scheme.h"

namespace stripecast {

// The half-open range of units [begin, end).
struct UnitRange {
  UnitIndex begin = 0;
  UnitIndex end = 0;
  auto operator<=>(const UnitRange&) const = default;
};

// Names one stored piece of a replica: a data unit, or a parity of one stripe.
//
// Parity 0 is the XOR of the whole stripe. Parity `n` > 0 belongs to mirror layer `n`, which splits one segment of each
// stripe at GetMirrorCut(scheme, n), so that the two parts can be reconstructed independently. With every layer,
// the parity slot alone can produce any unit, like a full mirror.
struct PieceId {
  static constexpr PieceId ForUnit(UnitIndex unit) { return {.index = unit}; }
  static constexpr PieceId ForParity(StripeIndex stripe, uint32_t layer = 0) { return {true, layer, stripe}; }
  static constexpr PieceId Decode(uint64_t code) {
    return {(code & 1) != 0, static_cast<uint32_t>(code >> 1) & 0x7F, static_cast<uint32_t>(code >> 8)};
  }
  [[nodiscard]] constexpr uint64_t Encode() const { return uint64_t{index} << 8 | layer << 1 | (is_parity ? 1 : 0); }
  auto operator<=>(const PieceId&) const = default;

  bool is_parity = false;
  uint32_t layer = 0;  // Layer 0 holds the data units and parity 0.
  uint32_t index = 0;  // A stripe index for a parity, otherwise a unit index.
};

// Returns the offset in a stripe at which `layer` splits a segment.
uint32_t GetMirrorCut(ErasureScheme scheme, uint32_t layer);

// Maps the pieces of one replica to slots. Parity rotates from stripe to stripe, and a stripe's data units are shuffled
// over the other slots by a hash of (seed, stripe). All parities of a stripe share one slot.
struct StripeMap {
  [[nodiscard]] StripeIndex GetStripeCount() const { return GetStripe(unit_count + scheme.data_count() - 1); }
  [[nodiscard]] StripeIndex GetStripe(UnitIndex unit) const { return unit / scheme.data_count(); }
  [[nodiscard]] bool IsValidPiece(PieceId piece) const;
  // Returns the head and the tail of the segment that the mirror parity `piece` splits. Either may be empty in a
  // title's last stripe.
  [[nodiscard]] std::pair<UnitRange, UnitRange> GetSplitParts(PieceId piece) const;
  // Returns the units whose XOR is `piece`.
  [[nodiscard]] UnitRange GetCoveredUnits(PieceId piece) const;
  [[nodiscard]] SlotIndex GetSlot(PieceId piece) const;
  // Returns the pieces of `layer` on `slot` in stripe order, which is their order on disk.
  [[nodiscard]] std::vector<PieceId> ListPieces(SlotIndex slot, uint32_t layer) const;

  ErasureScheme scheme;
  uint64_t seed = 0;
  UnitIndex unit_count = 0;
  // If empty, a mirror parity covers its stripe up to the cut. In compact layers it covers one part of the segment that
  // it splits: the tail if the stripe's mask has the layer's bit, and otherwise the head. See ChooseCompactLayers.
  std::vector<uint16_t> tail_layer_masks;
};

}  // namespace stripecast
