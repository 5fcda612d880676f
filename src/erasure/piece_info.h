#pragma once

#include "erasure/manifest.h"
#include "erasure/stripe_map.h"

namespace stripecast {

StripeIndex GetPieceStripe(const StripeMap& map, PieceId piece);

// A parity has the length of the longest unit that it covers; shorter units are padded with zeros.
uint32_t GetPieceLength(const Manifest& manifest, const StripeMap& map, PieceId piece);

// Returns StripeMap::tail_layer_masks such that each mirror parity is the shorter of its two choices, or else the head.
std::vector<uint16_t> ChooseCompactLayers(const Manifest& manifest, const StripeMap& map);

// A CRC is linear over XOR, so the checksum of any parity follows from the unit checksums taken at ingest.
Checksum GetPieceChecksum(const Manifest& manifest, const StripeMap& map, PieceId piece);

}  // namespace stripecast
