#include "erasure/piece_info.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

namespace stripecast {
namespace {

uint32_t GetMaxLength(const Manifest& manifest, UnitRange units) {
  return *std::max_element(manifest.unit_lengths.begin() + units.begin, manifest.unit_lengths.begin() + units.end);
}

Checksum ChecksumLittleEndian(uint64_t value, Checksum previous = 0) {
  std::array<uint8_t, sizeof(value)> bytes{};
  boost::endian::store_little_u64(bytes.data(), value);
  return ComputeChecksum(bytes, previous);
}

// Ties a Q to its units, so that the Q of another stripe or title fails verification.
uint64_t ComputeTrailerKey(const Manifest& manifest, UnitRange units) {
  Checksum key = 0;
  for (UnitIndex unit = units.begin; unit < units.end; ++unit)
    key = ChecksumLittleEndian(manifest.unit_checksums[unit], key);
  return key;
}

}  // namespace

StripeIndex GetPieceStripe(const StripeMap& map, PieceId piece) {
  return piece.is_parity() ? piece.index : map.GetStripe(piece.index);
}

uint32_t GetPieceLength(const Manifest& manifest, const StripeMap& map, PieceId piece) {
  return GetMaxLength(manifest, map.GetCoveredUnits(piece)) + (piece.kind == PieceKind::kQParity ? kQTrailerLength : 0);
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
  if (piece.kind == PieceKind::kQParity) return ChecksumLittleEndian(ComputeTrailerKey(manifest, units));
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

// A CRC of 64 bits XORs the next 8 bytes into its register. Appending the checksum so far therefore restores the
// initial register, and the piece's checksum is that of the key alone.
void WriteTrailer(const Manifest& manifest, const StripeMap& map, PieceId piece, MutableByteSpan bytes) {
  if (piece.kind != PieceKind::kQParity) return;
  const Checksum checksum = ComputeChecksum(bytes.first(bytes.size() - kQTrailerLength));
  boost::endian::store_little_u64(bytes.last(kQTrailerLength).data(),
                                  checksum ^ ComputeTrailerKey(manifest, map.GetCoveredUnits(piece)));
}

}  // namespace stripecast
