#pragma once

#include "erasure/manifest.h"
#include "erasure/stripe_map.h"

namespace stripecast {

StripeIndex GetPieceStripe(const StripeMap& map, PieceId piece);

// The checksum of Q does not follow from those of its units. Q therefore ends with this many bytes that give the whole
// piece a checksum that does, so that it is verified like any other. No plan uses them: they lie beyond every result.
constexpr uint32_t kQTrailerLength = sizeof(Checksum);

// A parity has the length of the longest unit that it covers, and Q its trailer too. Shorter units are padded with
// zeros.
uint32_t GetPieceLength(const Manifest& manifest, const StripeMap& map, PieceId piece);

// Returns StripeMap::tail_layer_masks such that each mirror parity is the shorter of its two choices, or else the head.
std::vector<uint16_t> ChooseCompactLayers(const Manifest& manifest, const StripeMap& map);

// A CRC is linear over XOR, so the checksum of any piece follows from the unit checksums taken at ingest.
Checksum GetPieceChecksum(const Manifest& manifest, const StripeMap& map, PieceId piece);

// Completes `bytes`, which have the length of `piece` and start with the sum of its units: sets the trailer of a Q.
void WriteTrailer(const Manifest& manifest, const StripeMap& map, PieceId piece, MutableByteSpan bytes);

}  // namespace stripecast
