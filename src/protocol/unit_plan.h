#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "auth/ticket.pb.h"
#include "erasure/stripe_map.h"
#include "erasure/timeline.h"
#include "protocol/viewer.pb.h"

namespace stripecast {

// What a reconstruction has left in a unit for the viewer to remove: multiples of the XOR of the `prefix_length` units
// before it, and of the part of Q that the `q_prefix_length` units before it contribute. A length is 0 if its
// coefficient is. See UnitReconstruction.
struct PrefixWeights {
  uint32_t prefix_length = 0;
  uint32_t q_prefix_length = 0;
  FieldElement prefix_coefficient = 0;
  FieldElement q_prefix_coefficient = 0;
  auto operator<=>(const PrefixWeights&) const = default;
};

// Who sends a unit, and in what form.
struct UnitPlan {
  SlotIndex sender = 0;
  bool is_reconstructed = false;
  // The first unit of the XOR that the viewer holds, which a reconstruction need not read.
  UnitIndex prefix_begin = 0;
  // See proto::UnitRequest.
  uint32_t offset = 0;
  uint64_t epoch = 0;
  // The slots, besides the unit's own, that the viewer wants a reconstruction not to read.
  SlotMask avoided_slots = 0;
  uint32_t q_prefix_length = 0;  // The units in the viewer's part of Q.
  auto operator<=>(const UnitPlan&) const = default;
};

// Derives each unit's plan from a stream's schedule. The viewer and every node run this same function on the same
// schedule, so each unit has one sender without any coordination between nodes. It only refers to its arguments.
class UnitPlanner {
 public:
  // Returns the length of a unit, or 0 if that is not known.
  using LengthGetter = std::function<uint32_t(UnitIndex)>;

  UnitPlanner(
      const proto::Ticket& ticket, const StripeMap& map, const Timeline& timeline, const proto::Schedule& schedule,
      LengthGetter get_length = [](UnitIndex) { return 0U; })
      : ticket_(ticket), map_(map), timeline_(timeline), schedule_(schedule), get_length_(std::move(get_length)) {}

  // Returns the plan that applies while the schedule has no request for `unit`.
  [[nodiscard]] UnitPlan PlanUnit(UnitIndex unit) const;
  // Returns the plan of a request, whether or not the schedule has it.
  [[nodiscard]] UnitPlan PlanRequest(UnitIndex unit, bool is_reconstructed, uint64_t epoch, uint32_t offset = 0,
                                     SlotMask avoided_slots = 0) const;
  // Returns the plans in effect, oldest first: two for a hedged unit, and otherwise one.
  [[nodiscard]] std::vector<UnitPlan> ListPlans(UnitIndex unit) const;
  [[nodiscard]] std::optional<UnitPlan> FindPlan(UnitIndex unit, SlotIndex sender) const;
  [[nodiscard]] const StripeMap& map() const { return map_; }
  [[nodiscard]] SlotIndex GetStoringSlot(UnitIndex unit) const { return map_.GetSlot(PieceId::ForUnit(unit)); }

  // Returns the first unit of the XOR that the viewer holds when `unit` is next; `unit` itself if it holds none.
  [[nodiscard]] UnitIndex GetPrefixBegin(UnitIndex unit) const;
  // Returns the number of units before `unit` whose part of Q the viewer holds then.
  [[nodiscard]] uint32_t GetQPrefixLength(UnitIndex unit) const;
  [[nodiscard]] SlotMask GetExcludedSlots(UnitIndex unit) const;
  [[nodiscard]] uint32_t GetMirrorLevel(UnitIndex unit) const;
  // Returns how long before `unit` fits in the buffer its transfer begins. A long unit on a slow downlink needs that in
  // order to survive a failover. Until it fits, its sender sends only what the downlink carries in this time.
  [[nodiscard]] Duration GetEarlyStart(UnitIndex unit) const;
  // Returns the playhead from which the transfer of `unit` may begin.
  [[nodiscard]] Duration GetReleaseTime(UnitIndex unit) const;
  // Returns how far the playhead must advance from `playhead` until `unit` may be sent: zero or less if it may be sent
  // now, and Duration::max() if that needs a new schedule.
  [[nodiscard]] Duration GetReleaseDelay(UnitIndex unit, Duration playhead) const;

 private:
  const proto::Ticket& ticket_;
  const StripeMap& map_;
  const Timeline& timeline_;
  const proto::Schedule& schedule_;
  LengthGetter get_length_;
};

}  // namespace stripecast
