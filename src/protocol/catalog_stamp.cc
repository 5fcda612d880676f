#include "protocol/catalog_stamp.h"

#include <algorithm>
#include <functional>
#include <tuple>

namespace stripecast {
namespace {

// A rollback stays detectable until this many head-end processes have written to the restored catalog.
constexpr int kMaxWriterCount = 32;

auto FindWriter(const proto::CatalogStamp& stamp, uint64_t writer_id) {
  return std::find_if(stamp.writers().begin(), stamp.writers().end(),
                      [writer_id](const auto& writer) { return writer.writer_id() == writer_id; });
}

GroupIndex GetKey(const proto::GroupEntry& entry) { return entry.group(); }
StampKey GetKey(const proto::StampEntry& entry) { return {entry.kind(), entry.id(), entry.name()}; }

auto GetVersion(const proto::GroupEntry& entry) {
  return std::tuple(entry.epoch(), entry.is_removed(), entry.is_abandoned());
}
auto GetVersion(const proto::StampEntry& entry) { return std::tuple(entry.command(), entry.epoch(), entry.sequence()); }

// Returns the index at which the sorted `entries` have `key`, or would have it.
int FindIndex(const auto& entries, const auto& key) {
  const auto is_lower = [&key](const auto& entry) { return GetKey(entry) < key; };
  return static_cast<int>(std::partition_point(entries.begin(), entries.end(), is_lower) - entries.begin());
}

const auto* FindEntry(const auto& entries, const auto& key) {
  const int index = FindIndex(entries, key);
  return index < entries.size() && GetKey(entries[index]) == key ? &entries[index] : nullptr;
}

// `should_replace` gets the version of `entry` and that of the present entry with its key.
template <typename Entry>
void MergeEntry(google::protobuf::RepeatedPtrField<Entry>& entries, const Entry& entry, auto should_replace) {
  const int index = FindIndex(entries, GetKey(entry));
  if (index == entries.size() || GetKey(entries[index]) != GetKey(entry)) {
    *entries.Add() = entry;
    std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
  } else if (should_replace(GetVersion(entry), GetVersion(entries[index]))) {
    entries[index] = entry;
  }
}

}  // namespace

bool IncludesStamp(const proto::CatalogStamp& stamp, const proto::CatalogStamp& other) {
  if (stamp.epoch() != other.epoch()) return stamp.epoch() > other.epoch();
  if (other.writers().empty()) return true;
  const proto::CatalogStamp::Writer& last_writer = *other.writers().rbegin();
  const auto writer = FindWriter(stamp, last_writer.writer_id());
  if (writer != stamp.writers().end()) return writer->sequence() >= last_writer.sequence();
  return stamp.writers_size() == kMaxWriterCount && stamp.writers(0).sequence() > last_writer.sequence();
}

void AdvanceStamp(proto::CatalogStamp& stamp, uint64_t writer_id, uint64_t sequence) {
  auto& writers = *stamp.mutable_writers();
  if (const auto previous = FindWriter(stamp, writer_id); previous != writers.cend()) writers.erase(previous);
  if (writers.size() == kMaxWriterCount) writers.erase(writers.begin());
  proto::CatalogStamp::Writer& writer = *writers.Add();
  writer.set_writer_id(writer_id);
  writer.set_sequence(sequence);
}

const proto::GroupEntry* FindGroupEntry(const proto::CatalogStamp& stamp, GroupIndex group) {
  return FindEntry(stamp.groups(), group);
}

void MergeGroupEntry(proto::CatalogStamp& stamp, const proto::GroupEntry& entry) {
  MergeEntry(*stamp.mutable_groups(), entry, std::greater());
}

proto::StampEntry MakeStampEntry(const StampKey& key, uint64_t command) {
  proto::StampEntry entry;
  entry.set_kind(key.kind);
  entry.set_id(key.id);
  entry.set_name(std::string(key.name));
  entry.set_command(command);
  return entry;
}

const proto::StampEntry& GetStampEntry(const proto::CatalogStamp& stamp, const StampKey& key) {
  const proto::StampEntry* entry = FindEntry(stamp.entries(), key);
  return entry != nullptr ? *entry : proto::StampEntry::default_instance();
}

bool HasStampEntry(const proto::CatalogStamp& stamp, const StampKey& key) {
  return FindEntry(stamp.entries(), key) != nullptr;
}

void MergeStampEntry(proto::CatalogStamp& stamp, const proto::StampEntry& entry) {
  MergeEntry(*stamp.mutable_entries(), entry, std::greater_equal());
}

bool IsPendingWindow(const proto::StampEntry& entry) {
  return entry.kind() == proto::StampEntry::PENDING_WINDOW && !entry.name().empty();
}

bool IsBelowWindowWatermark(const proto::CatalogStamp& stamp, const proto::StampEntry& entry) {
  if (!IsPendingWindow(entry)) return false;
  const proto::StampEntry& watermark = GetStampEntry(stamp, {proto::StampEntry::PENDING_WINDOW});
  return std::tuple(entry.epoch(), entry.sequence()) <= std::tuple(watermark.epoch(), watermark.sequence());
}

void MergeStampContents(proto::CatalogStamp& stamp, const proto::CatalogStamp& other) {
  for (const proto::GroupEntry& entry : other.groups()) MergeGroupEntry(stamp, entry);
  // The removal comes first, because an entry below the watermark must not replace one above it.
  auto& entries = *stamp.mutable_entries();
  const auto is_removed = [&other](const proto::StampEntry& entry) { return IsBelowWindowWatermark(other, entry); };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_removed), entries.end());
  for (const proto::StampEntry& entry : other.entries()) {
    if (!IsBelowWindowWatermark(stamp, entry)) MergeStampEntry(stamp, entry);
  }
}

uint64_t GetLastCommand(const proto::CatalogStamp& stamp) {
  uint64_t command = 0;
  for (const proto::GroupEntry& entry : stamp.groups()) command = std::max(command, entry.removal_command());
  for (const proto::StampEntry& entry : stamp.entries()) command = std::max(command, entry.command());
  return command;
}

void SetRebalancing(proto::CatalogStamp& stamp, bool is_rebalancing) {
  proto::StampEntry entry = MakeStampEntry({proto::StampEntry::REBALANCE_GENERATION});
  entry.set_sequence(GetRebalanceGeneration(stamp) + (IsRebalancing(stamp) == is_rebalancing ? 2 : 1));
  MergeStampEntry(stamp, entry);
}

}  // namespace stripecast
