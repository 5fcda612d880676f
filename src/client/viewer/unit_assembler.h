#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/viewer/stream_session.h"
#include "protocol/unit_plan.h"

namespace stripecast {

// Turns slices into verified units, in order.
//
// It keeps the XOR of the units of the current segment that it has already produced. A reconstruction then needs only
// the segment's remaining pieces, and the viewer acts as the last hop. A unit that an excluded slot still sends is
// accepted beside its reconstruction, and the first complete transfer is kept. It does no I/O. Not thread-safe.
class UnitAssembler {
 public:
  // The part of a unit that has arrived from one sender.
  struct Transfer {
    [[nodiscard]] bool IsComplete() const { return received_length == data.size(); }

    SlotIndex sender = 0;
    UnitRange xor_units;
    Checksum expected_checksum = 0;
    Buffer data;
    size_t received_length = 0;
    Checksum received_checksum = 0;  // Computed only if xor_units is a single unit.
    TimePoint start_time;
    TimePoint arrival_time;
  };

  // Reports bytes that arrived but are of no use.
  using DiscardHandler = Callback<UnitIndex, const Transfer&, bool /*is_corrupt*/>;

  // `planner` must outlive the assembler.
  UnitAssembler(const UnitPlanner& planner, DiscardHandler on_discard)
      : planner_(planner), on_discard_(std::move(on_discard)) {}

  // Forgets everything, and continues with `first_unit`.
  void Restart(UnitIndex first_unit);

  // Returns the memory for the `length` bytes of `slice`, or an empty buffer if the slice is not expected.
  Buffer BeginSlice(SlotIndex sender, const proto::UnitSlice& slice, size_t length, TimePoint now);
  // Records that `payload` is filled. Returns the unit's transfer if `payload` came from BeginSlice and still belongs
  // to it.
  const Transfer* FinishSlice(const proto::UnitSlice& slice, const Buffer& payload, TimePoint now);

  // Returns the next unit, if it is complete and correct.
  std::optional<ReceivedUnit> PopUnit();

  void Discard(UnitIndex unit, bool is_corrupt = false);
  // Discards the incomplete transfers whose sender is in `failed_slots` or may no longer send the unit, and the
  // complete ones that depend on a unit whose plan has changed.
  void DiscardAbandonedTransfers(SlotMask failed_slots);

  [[nodiscard]] UnitIndex next_unit() const { return next_unit_; }
  [[nodiscard]] const std::multimap<UnitIndex, Transfer>& transfers() const { return transfers_; }
  [[nodiscard]] const Transfer* FindTransfer(UnitIndex unit, SlotIndex sender) const;
  [[nodiscard]] bool HasArrived(UnitIndex unit) const;

 private:
  [[nodiscard]] bool IsExpectedSender(UnitIndex unit, SlotIndex sender) const;
  [[nodiscard]] bool ConflictsWithPlan(UnitIndex unit, UnitRange xor_units) const;
  void DiscardIf(const std::function<bool(UnitIndex, const Transfer&)>& predicate, bool is_corrupt = false);
  void AddToPrefix(UnitIndex unit, const Buffer& data);

  const UnitPlanner& planner_;
  DiscardHandler on_discard_;
  UnitIndex next_unit_ = 0;
  std::multimap<UnitIndex, Transfer> transfers_;  // A complete transfer is the only one of its unit.
  Buffer prefix_;                                 // The XOR of units [planner_.GetPrefixBegin(next_unit_), next_unit_).
};

}  // namespace stripecast
