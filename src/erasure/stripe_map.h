#pragma once

#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/galois_field.h"
#include "erasure/erasure_scheme.h"

namespace stripecast {

// The half-open range of units [begin, end).
struct UnitRange {
  UnitIndex begin = 0;
  UnitIndex end = 0;
  auto operator<=>(const UnitRange&) const = default;
};

enum class PieceKind : uint8_t {
  kUnit = 0,
  kXorParity = 1,
  kQParity = 0x81
};  // The values are bits of PieceId::Encode.

// Names one stored piece of a replica: a data unit, or a parity of one stripe.
//
// XOR parity 0, or P, is the XOR of the whole stripe. XOR parity `n` > 0 belongs to mirror layer `n`, which splits one
// segment of each stripe at GetMirrorCut(scheme, n), so that the two parts can be reconstructed independently. With
// every layer, the slot of P alone can produce any unit, like a full mirror. Q is the sum of the stripe's units, each
// times StripeMap::GetCoefficient.
struct PieceId {
  static constexpr PieceId ForUnit(UnitIndex unit) { return {.index = unit}; }
  static constexpr PieceId ForParity(StripeIndex stripe, uint32_t layer = 0) {
    return {PieceKind::kXorParity, layer, stripe};
  }
  static constexpr PieceId ForQParity(StripeIndex stripe) { return {PieceKind::kQParity, 0, stripe}; }
  // Check the result with StripeMap::IsValidPiece.
  static constexpr PieceId Decode(uint64_t code) {
    return {static_cast<PieceKind>(code & 0x81), static_cast<uint32_t>(code >> 1) & 0x3F,
            static_cast<uint32_t>(code >> 8)};
  }
  [[nodiscard]] constexpr uint64_t Encode() const {
    return uint64_t{index} << 8 | layer << 1 | std::to_underlying(kind);
  }
  [[nodiscard]] constexpr bool is_parity() const { return kind != PieceKind::kUnit; }
  auto operator<=>(const PieceId&) const = default;

  PieceKind kind = PieceKind::kUnit;
  uint32_t layer = 0;  // Layer 0 holds the data units, P and Q.
  uint32_t index = 0;  // A stripe index for a parity, otherwise a unit index.
};

// Returns the offset in a stripe at which `layer` splits a segment.
uint32_t GetMirrorCut(ErasureScheme scheme, uint32_t layer);

// Maps the pieces of one replica to slots. P rotates from stripe to stripe, and a stripe's data units and Q are
// shuffled over the other slots by a hash of (seed, stripe). All XOR parities of a stripe share one slot.
struct StripeMap {
  [[nodiscard]] StripeIndex GetStripeCount() const { return GetStripe(unit_count + scheme.data_count() - 1); }
  [[nodiscard]] StripeIndex GetStripe(UnitIndex unit) const { return unit / scheme.data_count(); }
  [[nodiscard]] bool IsValidPiece(PieceId piece) const;
  // Returns the head and the tail of the segment that the mirror parity `piece` splits. Either may be empty in a
  // title's last stripe.
  [[nodiscard]] std::pair<UnitRange, UnitRange> GetSplitParts(PieceId piece) const;
  // Returns the units whose sum is `piece`.
  [[nodiscard]] UnitRange GetCoveredUnits(PieceId piece) const;
  // Returns the factor of a covered `unit` in a piece of `kind`: in Q, 2 to the power of its offset in the stripe.
  [[nodiscard]] FieldElement GetCoefficient(PieceKind kind, UnitIndex unit) const;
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
