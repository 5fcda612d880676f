#pragma once

#include <span>
#include <vector>

#include "erasure/stripe_map.h"

namespace stripecast {

// One input of a reconstruction. A plan is a list of terms, whose sum in GF(2^8), cut to the result's length, is the
// result. Without Q, every coefficient is 1 and the sum is an XOR.
//
// Each function below that takes `avoided_slots` reads none of them if the scheme tolerates their loss together with
// that of the result's own slot. Otherwise its plan is still correct, but may read some; see GetInputSlots.
struct Term {
  PieceId piece;
  FieldElement coefficient = 1;
  auto operator<=>(const Term&) const = default;
};

SlotMask GetInputSlots(const StripeMap& map, std::span<const Term> terms);

// Returns the segment of `unit`: the part of its stripe between the nearest cuts of layers 0 to `mirror_level`.
UnitRange GetSegment(const StripeMap& map, uint32_t mirror_level, UnitIndex unit);

// Returns the slots that send `unit` in place of its holder, in order of preference: that of P, and that of Q, if any.
// They send no other unit of the stripe, so they have the capacity to send a kept result to a crowd.
std::vector<SlotIndex> ListAlternateSenders(const StripeMap& map, UnitIndex unit);
// Returns the first alternate sender that is not avoided, or else the first. At any mirror level, it holds an input of
// the plan for these `avoided_slots`, unless only the receiver's Q prefix has an avoided unit of the segment.
SlotIndex ChooseAlternateSender(const StripeMap& map, UnitIndex unit, SlotMask avoided_slots);

struct LostUnit {
  UnitIndex unit = 0;
  uint32_t mirror_level = 0;
  SlotMask avoided_slots = 0;  // The slot of `unit` is never read, whether or not it is included.
  // The receiver holds the XOR of this many units before `unit`, which must lie in its segment.
  uint32_t prefix_length = 0;
  // It holds the part of Q that this many units before `unit` contribute, which must lie in its stripe.
  uint32_t q_prefix_length = 0;
};

// The unit is the sum of `terms` and of the receiver's two prefixes, each times its coefficient. If `q_prefix_length`
// is 0, so is `q_prefix_coefficient`, and `prefix_coefficient` is 0 or 1.
struct UnitReconstruction {
  std::vector<Term> terms;
  FieldElement prefix_coefficient = 0;
  FieldElement q_prefix_coefficient = 0;
};

// It uses Q only if the XOR of the unit's segment would read an avoided slot.
UnitReconstruction PlanUnitReconstruction(const StripeMap& map, const LostUnit& lost);

// The sums of earlier units that a viewer adds to a reconstruction itself: none, the XOR of the segment's, or also the
// stripe's part of Q.
enum class ViewerXor : uint8_t { kNone, kPrefix, kPrefixAndQ };

// Returns what the group sums for a viewer that has played from the start of the stripe of `unit`.
std::vector<Term> PlanViewerReconstruction(const StripeMap& map, uint32_t mirror_level, UnitIndex unit,
                                           ViewerXor viewer_xor, SlotMask avoided_slots = 0);

// Returns pieces of layer 0, all on other slots, whose sum is `piece`, but for the trailer of a Q.
std::vector<Term> PlanPieceReconstruction(const StripeMap& map, PieceId piece, SlotMask avoided_slots = 0);

// Returns few pieces of other slots that, with parities of lower layers, have the mirror parity `piece` as their sum.
// Up to parity_count other slots may be avoided.
std::vector<Term> PlanMirrorParity(const StripeMap& map, PieceId piece, SlotMask avoided_slots);

// The work of a whole group for each unit played while `fault_count` slots are excluded, averaged over their choices. A
// healthy group has 1 of each.
struct DegradedCost {
  double transfer_count = 0;
  double read_count = 0;
};

DegradedCost GetDegradedCost(ErasureScheme scheme, uint32_t mirror_level, ViewerXor viewer_xor,
                             uint32_t fault_count = 1);

}  // namespace stripecast
