#include "erasure/piece_info.h"

#include <algorithm>

namespace stripecast {
namespace {

uint32_t GetMaxLength(const Manifest& manifest, UnitRange units) {
  return *std::max_element(manifest.unit_lengths.begin() + units.begin, manifest.unit_lengths.begin() + units.end);
}

}  // namespace

StripeIndex GetPieceStripe(const StripeMap& map, PieceId piece) {
  return piece.is_parity ? piece.index : map.GetStripe(piece.index);
}

uint32_t GetPieceLength(const Manifest& manifest, const StripeMap& map, PieceId piece) {
  return GetMaxLength(manifest, map.GetCoveredUnits(piece));
}

std::vector<uint16_t> ChooseCompactLayers(const Manifest& manifest, const StripeMap& map) {
  std::vector<uint16_t> tail_layer_masks(map.GetStripeCount());
  for (StripeIndex stripe = 0; stripe < map.GetStripeCount(); ++stripe) {
    for (uint32_t layer = 1; layer <= map.scheme.GetMaxMirrorLevel(); ++layer) {
      const auto [head, tail] = map.GetSplitParts(PieceId::ForParity(stripe, layer));
      if (tail.begin < tail.end && GetMaxLength(manifest, tail) < GetMaxLength(manifest, head)) {
        tail_layer_masks[stripe] |= 1U << layer;
      }
    }
  }
  return tail_layer_masks;
}

Checksum GetPieceChecksum(const Manifest& manifest, const StripeMap& map, PieceId piece) {
  const UnitRange units = map.GetCoveredUnits(piece);
  const uint32_t length = GetPieceLength(manifest, map, piece);
  const auto get_padded_checksum = [&](UnitIndex unit) {
    return PadChecksum(manifest.unit_checksums[unit], length - manifest.unit_lengths[unit]);
  };
  Checksum checksum = get_padded_checksum(units.begin);
  for (UnitIndex unit = units.begin + 1; unit < units.end; ++unit) {
    checksum = XorChecksums(checksum, get_padded_checksum(unit), length);
  }
  return checksum;
}

}  // namespace stripecast
