#pragma once

#include <vector>

#include "erasure/manifest.h"
#include "erasure/stripe_map.h"
#include "erasure/unit_source.h"

namespace stripecast {

// Consecutive pieces of one slot.
struct SlotPieces {
  std::vector<uint32_t> lengths;
  Buffer bytes;
};

// Turns a sequence of units into the pieces of each slot and a manifest. It holds one stripe's parities and no unit.
// Not thread-safe.
class StripeEncoder {
 public:
  StripeEncoder(ErasureScheme scheme, uint64_t seed);

  // Fails with kInvalidArgument for a unit that no manifest can describe.
  Result<> AddUnit(const SourceUnit& unit);
  // Emits the parities of an incomplete stripe. Call it after the last unit.
  void FinishStripe();
  // Returns the pieces that were emitted since the last call, indexed by slot.
  std::vector<SlotPieces> TakePieces();

  Manifest& manifest() { return manifest_; }

 private:
  StripeMap map_;
  Manifest manifest_;
  Buffer parity_;
  Buffer q_parity_;  // With room for the trailer.
  std::vector<std::vector<Buffer>> pieces_by_slot_;
};

}  // namespace stripecast
