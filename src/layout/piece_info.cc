#include "layout/piece_info.h"

#include <algorithm>

namespace stripecast {

StripeIndex GetPieceStripe(const StripeMap& map, PieceId piece) {
  return piece.is_parity ? piece.index : map.GetStripe(piece.index);
}

uint32_t GetPieceLength(const Manifest& manifest, const StripeMap& map, PieceId piece) {
  const UnitRange units = map.GetCoveredUnits(piece);
  return *std::max_element(manifest.unit_lengths.begin() + units.begin, manifest.unit_lengths.begin() + units.end);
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
