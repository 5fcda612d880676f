#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/position_hints.pb.h"
#include "protocol/stream_record.h"

namespace stripecast {

// The hints of one group, numbered in the order of their last change, and which of them etcd must store or delete.
// A hint is protected if etcd has it or every slot has sent it. Not thread-safe.
class HintTable {
 public:
  // Beyond it, the hints that changed longest ago are dropped.
  static constexpr size_t kMaxHintCount = 100'000;

  struct Hint {
    proto::StreamRecord record;
    uint64_t sequence = 0;              // Of its last change.
    uint64_t unprotected_sequence = 0;  // Of its first change that is not protected, or 0.
    TimePoint unprotected_time;         // Of that change.
    SlotMask sender_slots = 0;          // Those that have sent all of `record`.
    bool may_be_stored = false;
  };

  explicit HintTable(uint32_t group_size) : group_size_(group_size) {}

  [[nodiscard]] uint64_t last_sequence() const { return last_sequence_; }
  // Returns the highest sequence number up to which every change is protected or erased.
  [[nodiscard]] uint64_t GetProtectedSequence() const;
  // Returns true if every change of the hint `id` up to `sequence` is protected or erased.
  [[nodiscard]] bool IsProtected(StreamId id, uint64_t sequence) const;
  // Returns the first hints that changed after `sequence`.
  [[nodiscard]] proto::HintPage MakePage(uint64_t sequence) const;

  void AddRecord(const proto::StreamRecord& record, SlotIndex sender, TimePoint now);
  // Merges `records`, which are all that etcd has.
  void LoadRecords(const StreamRecordMap& records, TimePoint now);
  void EraseHintsUpTo(uint64_t sequence);

  // Returns up to `max_count` changes for etcd: the unprotected hints of `urgent_ids`, those that have been unprotected
  // since `max_time` or longer, and then deletions, which are nullopt.
  using Changes = std::map<StreamId, std::optional<Hint>>;
  Changes SelectChanges(const std::set<StreamId>& urgent_ids, TimePoint max_time, size_t max_count);
  // Call it when etcd has applied `changes`.
  void ConfirmChanges(const Changes& changes);

 private:
  Hint& MergeRecord(const proto::StreamRecord& record);
  void MarkUnprotected(Hint& hint, TimePoint now);
  void MarkProtected(Hint& hint);
  void EraseOldestHint();

  uint32_t group_size_;
  uint64_t last_sequence_ = 0;
  std::map<StreamId, Hint> hints_;
  std::map<uint64_t, StreamId> ids_;              // By Hint::sequence.
  std::map<uint64_t, StreamId> unprotected_ids_;  // By Hint::unprotected_sequence.
  std::set<StreamId> erased_ids_;                 // They have no hint, but etcd may have one.
};

}  // namespace stripecast
