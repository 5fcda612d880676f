#pragma once

#include <map>
#include <optional>

#include "client/viewer/stream_session.h"
#include "protocol/unit_plan.h"

namespace stripecast {

enum class DiscardCause : uint8_t { kDuplicate, kCorrupt, kEarly };

// `data` and `checksum` are those of the stored unit.
struct AssembledUnit : ReceivedUnit {
  std::vector<std::pair<UnitIndex, Buffer>> audio_parts;  // See proto::AudioPart.
};

// Turns slices into verified units, in order.
//
// It keeps the XOR of the units of the current segment that it has already produced, and with two parities also their
// stripe's part of Q. A reconstruction then needs only the remaining pieces, and the viewer acts as the last hop. A
// unit may consist of overlapping ranges from several senders, so no byte is lost when its sender changes. It does no
// I/O. Not thread-safe.
class UnitAssembler {
 public:
  // The range [begin, end) of a unit that has arrived from one sender. Earlier transfers cover the bytes before it.
  struct Transfer {
    [[nodiscard]] bool IsComplete() const { return end == data.size(); }

    SlotIndex sender = 0;
    PrefixWeights weights;
    Checksum expected_checksum = 0;
    std::vector<proto::AudioPart> audio_parts;
    size_t stored_length = 0;  // Without those.
    Buffer data;               // As long as the unit with them.
    size_t begin = 0;
    size_t end = 0;
    size_t slice_offset = 0;         // Of the slice that is arriving, or of the next one.
    bool is_receiving = false;       // The sender's connection is writing a slice to `data`.
    bool is_superseded = false;      // The sender has started another transfer of the unit.
    Checksum received_checksum = 0;  // Of the stored unit. Computed only if it has no weights.
    TimePoint arrival_time;
  };

  // Bytes that arrived but are of no use. Unless they are duplicates, nothing is left of the unit.
  struct DiscardedBytes {
    UnitIndex unit = 0;
    size_t byte_count = 0;
    DiscardCause cause = DiscardCause::kDuplicate;
    bool was_reconstructed = false;
  };

  // `planner` must outlive the assembler.
  UnitAssembler(const UnitPlanner& planner, Callback<const DiscardedBytes&> on_discard)
      : planner_(planner), on_discard_(std::move(on_discard)) {}

  // Forgets everything, and continues with `first_unit`.
  void Restart(UnitIndex first_unit);
  // Call after the planner has changed to another replica. It keeps the bytes that need no prefix, which are the same
  // on every replica, and ends their transfers.
  void ChangeReplica();

  // Returns the memory for the `length` bytes of `slice`, or an empty buffer if the slice is of no use.
  Buffer BeginSlice(SlotIndex sender, const proto::UnitSlice& slice, size_t length);
  // Takes the place of BeginSlice for a slice that does not belong to this stream position.
  void SkipSlice(SlotIndex sender);
  // Records that the first `length` bytes of the incomplete slice of `sender`, if it has one, are filled.
  void RecordPartialSlice(SlotIndex sender, size_t length);
  // Records that the slice is filled. Returns false if it is of no use.
  bool FinishSlice(SlotIndex sender, const proto::UnitSlice& slice, size_t length, TimePoint now);

  // Returns the next unit, if it is complete and correct.
  std::optional<AssembledUnit> PopUnit();

  void Discard(UnitIndex unit, DiscardCause cause);

  [[nodiscard]] UnitIndex next_unit() const { return next_unit_; }
  [[nodiscard]] const std::multimap<UnitIndex, Transfer>& transfers() const { return transfers_; }
  [[nodiscard]] uint32_t GetReceivedLength(UnitIndex unit) const;
  // Returns whether `sender` has begun a transfer of `unit`.
  [[nodiscard]] bool HasTransfer(UnitIndex unit, SlotIndex sender) const;
  [[nodiscard]] bool HasArrived(UnitIndex unit) const;

 private:
  [[nodiscard]] size_t CountReceivedBytes(UnitIndex unit) const;
  [[nodiscard]] bool IsReconstructed(UnitIndex unit) const;
  // Joins and decodes the transfers of `unit` in the buffer of the complete one, which replaces them.
  Transfer& MergeTransfers(UnitIndex unit);
  // Writes the bytes of `transfer` from its beginning on to `output`, which may be those, without the prefixes.
  void RemovePrefixes(const Transfer& transfer, MutableByteSpan output) const;
  void AddToPrefix(UnitIndex unit, const Buffer& data);
  void AddToQPrefix(UnitIndex unit, const Buffer& data);

  const UnitPlanner& planner_;
  Callback<const DiscardedBytes&> on_discard_;
  UnitIndex next_unit_ = 0;
  std::multimap<UnitIndex, Transfer> transfers_;  // Those of one unit are in the order of their first slices.
  Buffer prefix_;                                 // The XOR of units [planner_.GetPrefixBegin(next_unit_), next_unit_).
  std::vector<uint8_t> q_prefix_;                 // See UnitPlanner::GetQPrefixLength.
};

}  // namespace stripecast
