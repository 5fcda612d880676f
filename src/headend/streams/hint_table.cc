#include "headend/streams/hint_table.h"

#include <bit>

namespace stripecast {
namespace {

constexpr int kPageRecordCount = 1000;

// Ignores the update time and the viewing, which each node derives from its own clock.
bool IncludesRecord(proto::StreamRecord record, const proto::StreamRecord& other) {
  record.set_update_unix_ms(other.update_unix_ms());
  if (other.has_viewing()) *record.mutable_viewing() = other.viewing();
  return !MergeStreamRecord(other, record);
}

}  // namespace

uint64_t HintTable::GetProtectedSequence() const {
  return unprotected_ids_.empty() ? last_sequence_ : unprotected_ids_.begin()->first - 1;
}

bool HintTable::IsProtected(StreamId id, uint64_t sequence) const {
  const auto hint = hints_.find(id);
  return hint == hints_.end() || hint->second.unprotected_sequence == 0 || hint->second.unprotected_sequence > sequence;
}

proto::HintPage HintTable::MakePage(uint64_t sequence) const {
  proto::HintPage page;
  page.set_last_sequence(sequence);
  auto next = ids_.upper_bound(sequence);
  for (; next != ids_.end() && page.records_size() < kPageRecordCount; ++next) {
    page.set_last_sequence(next->first);
    *page.add_records() = hints_.at(next->second).record;
  }
  page.set_has_more(next != ids_.end());
  return page;
}

HintTable::Hint& HintTable::MergeRecord(const proto::StreamRecord& record) {
  const StreamId id = GetStreamId(record);
  if (hints_.size() >= kMaxHintCount && !hints_.contains(id)) EraseOldestHint();
  Hint& hint = hints_[id];
  hint.may_be_stored |= erased_ids_.erase(id) != 0;
  const bool has_changed = !IncludesRecord(hint.record, record);
  MergeStreamRecord(record, hint.record);
  if (!has_changed) return hint;
  ids_.erase(std::exchange(hint.sequence, ++last_sequence_));
  ids_.emplace(hint.sequence, id);
  hint.sender_slots = 0;
  return hint;
}

void HintTable::AddRecord(const proto::StreamRecord& record, SlotIndex sender, TimePoint now) {
  const uint64_t previous_sequence = last_sequence_;
  Hint& hint = MergeRecord(record);
  if (hint.sequence > previous_sequence) MarkUnprotected(hint, now);
  if (IncludesRecord(record, hint.record)) hint.sender_slots |= GetSlotBit(sender);
  if (std::cmp_equal(std::popcount(hint.sender_slots), group_size_)) MarkProtected(hint);
}

void HintTable::LoadRecords(const StreamRecordMap& records, TimePoint now) {
  for (const auto& [id, record] : records) MergeRecord(record).may_be_stored = true;
  for (auto& [id, hint] : hints_) {
    const auto stored = records.find(id);
    const bool is_stored = stored != records.end() && IncludesRecord(stored->second, hint.record);
    is_stored ? MarkProtected(hint) : MarkUnprotected(hint, now);
  }
}

void HintTable::MarkUnprotected(Hint& hint, TimePoint now) {
  if (hint.unprotected_sequence != 0) return;
  hint.unprotected_sequence = hint.sequence;
  hint.unprotected_time = now;
  unprotected_ids_.emplace(hint.sequence, GetStreamId(hint.record));
}

void HintTable::MarkProtected(Hint& hint) { unprotected_ids_.erase(std::exchange(hint.unprotected_sequence, 0)); }

void HintTable::EraseHintsUpTo(uint64_t sequence) {
  while (!ids_.empty() && ids_.begin()->first <= sequence) EraseOldestHint();
}

void HintTable::EraseOldestHint() {
  auto entry = hints_.extract(ids_.extract(ids_.begin()).mapped());
  MarkProtected(entry.mapped());
  if (entry.mapped().may_be_stored) erased_ids_.insert(entry.key());
}

HintTable::Changes HintTable::SelectChanges(const std::set<StreamId>& urgent_ids, TimePoint max_time,
                                            size_t max_count) {
  Changes changes;
  const auto add_hint = [&](StreamId id) {
    Hint& hint = hints_.at(id);
    hint.may_be_stored = true;
    changes.try_emplace(id, hint);
  };
  for (const StreamId id : urgent_ids) {
    if (changes.size() < max_count && !IsProtected(id, last_sequence_)) add_hint(id);
  }
  for (const auto& [sequence, id] : unprotected_ids_) {
    if (changes.size() == max_count || hints_.at(id).unprotected_time > max_time) break;
    add_hint(id);
  }
  for (auto id = erased_ids_.begin(); id != erased_ids_.end() && changes.size() < max_count; ++id) changes[*id];
  return changes;
}

void HintTable::ConfirmChanges(const Changes& changes) {
  for (const auto& [id, stored] : changes) {
    if (!stored) erased_ids_.erase(id);
    const auto entry = hints_.find(id);
    if (stored && entry != hints_.end() && entry->second.sequence == stored->sequence) MarkProtected(entry->second);
  }
}

}  // namespace stripecast
