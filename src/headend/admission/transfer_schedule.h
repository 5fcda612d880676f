#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {

struct UnitRelease {
  Duration playhead{};  // See Timeline::GetReleaseTime.
  uint32_t length = 0;
};

// The work that one unit gives a group.
struct UnitTransfers {
  int32_t release_s = 0;  // After the stream's phase.
  float length_s = 0;     // The unit's length over the rendition's mean rate.
  uint8_t slot = 0;
  // If `slot` has failed: the parity slot sends the result, and each of `hop_slots` a partial XOR.
  uint8_t parity_slot = 0;
  uint8_t parity_read_count = 0;
  SlotMask hop_slots = 0;
};

// The work of one stream of a replica, in the order of its units.
using TransferSchedule = std::vector<UnitTransfers>;

TransferSchedule BuildTransferSchedule(const StripeMap& map, std::span<const UnitRelease> units, double bits_per_second,
                                       uint32_t mirror_level, ViewerXor viewer_xor);

}  // namespace stripecast
