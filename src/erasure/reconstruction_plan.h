#pragma once

#include <vector>

#include "erasure/stripe_map.h"

namespace stripecast {

// Returns the segment of `unit`: the part of its stripe between the nearest cuts of layers 0 to `mirror_level`.
UnitRange GetSegment(const StripeMap& map, uint32_t mirror_level, UnitIndex unit);

// Returns the pieces whose XOR equals the XOR of units `prefix_begin` to `unit`, inclusive. None is on the slot of
// `unit`. The receiver holds the XOR of [prefix_begin, unit), which must lie in the segment of `unit`; pass
// `prefix_begin == unit` to get the unit itself.
std::vector<PieceId> PlanUnitReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                            UnitIndex prefix_begin);

// The units of a segment that a viewer XORs into a reconstruction itself: none, or those before the lost unit.
enum class ViewerXor : uint8_t { kNone, kPrefix };

// Returns the pieces that the group XORs for a viewer that has played from the start of the segment of `unit`.
std::vector<PieceId> PlanViewerReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                              ViewerXor viewer_xor);

// Returns pieces of layer 0, all on other slots, whose XOR is `piece`.
std::vector<PieceId> PlanPieceReconstruction(const StripeMap& map, PieceId piece);

// Returns the fewest units that, with parities of lower layers, have the mirror parity `piece` as their XOR. None is on
// a slot of `faulty_slots`, which has at most one.
std::vector<PieceId> PlanMirrorParity(const StripeMap& map, PieceId piece, SlotMask faulty_slots);

// The work of a whole group for each unit played while one slot is excluded, averaged over the slots. A healthy group
// has 1 of each.
struct DegradedCost {
  double transfer_count = 0;
  double read_count = 0;
};

DegradedCost GetDegradedCost(ErasureScheme scheme, uint32_t mirror_level, ViewerXor viewer_xor);

}  // namespace stripecast
