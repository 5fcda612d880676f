#include "protocol/catalog_stamp.h"

#include <algorithm>
#include <tuple>

namespace stripecast {
namespace {

// A rollback stays detectable until this many head-end processes have written to the restored catalog.
constexpr int kMaxWriterCount = 32;

auto FindWriter(const proto::CatalogStamp& stamp, uint64_t writer_id) {
  return std::find_if(stamp.writers().begin(), stamp.writers().end(),
                      [writer_id](const auto& writer) { return writer.writer_id() == writer_id; });
}

int FindEntryIndex(const proto::CatalogStamp& stamp, GroupIndex group) {
  const auto& entries = stamp.groups();
  const auto is_lower = [group](const proto::GroupEntry& entry) { return entry.group() < group; };
  return static_cast<int>(std::partition_point(entries.begin(), entries.end(), is_lower) - entries.begin());
}

int FindEntryIndex(const proto::CatalogStamp& stamp, const std::string& node_name) {
  const auto& entries = stamp.nodes();
  const auto is_lower = [&node_name](const proto::NodeEntry& entry) { return entry.name() < node_name; };
  return static_cast<int>(std::partition_point(entries.begin(), entries.end(), is_lower) - entries.begin());
}

template <typename Entry>
void InsertEntry(google::protobuf::RepeatedPtrField<Entry>& entries, int index, const Entry& entry) {
  *entries.Add() = entry;
  std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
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
  const int index = FindEntryIndex(stamp, group);
  return index < stamp.groups_size() && stamp.groups(index).group() == group ? &stamp.groups(index) : nullptr;
}

void MergeGroupEntry(proto::CatalogStamp& stamp, const proto::GroupEntry& entry) {
  auto& entries = *stamp.mutable_groups();
  const int index = FindEntryIndex(stamp, entry.group());
  const proto::GroupEntry* present = FindGroupEntry(stamp, entry.group());
  const auto get_rank = [](const proto::GroupEntry& ranked) {
    return std::tuple(ranked.epoch(), ranked.is_removed(), ranked.is_abandoned());
  };
  if (present == nullptr) return InsertEntry(entries, index, entry);
  proto::GroupEntry other = entry;
  if (get_rank(entry) > get_rank(*present)) entries[index].Swap(&other);
  if (other.group_id() == entries[index].group_id() && other.drain_command() > entries[index].drain_command()) {
    entries[index].set_drain_command(other.drain_command());
    entries[index].set_is_draining(other.is_draining());
  }
}

void MergeGroupEntries(proto::CatalogStamp& stamp, const proto::CatalogStamp& other) {
  for (const proto::GroupEntry& entry : other.groups()) MergeGroupEntry(stamp, entry);
  stamp.set_rebalance_generation(std::max(stamp.rebalance_generation(), other.rebalance_generation()));
  for (const uint64_t node_id : other.retired_node_ids()) AddRetiredNode(stamp, node_id);
  stamp.set_rebalance_command(std::max(stamp.rebalance_command(), other.rebalance_command()));
  stamp.set_preparation_command(std::max(stamp.preparation_command(), other.preparation_command()));
  for (const proto::NodeEntry& entry : other.nodes()) MergeNodeEntry(stamp, entry);
}

bool IsNodeRetired(const proto::CatalogStamp& stamp, uint64_t node_id) {
  return std::ranges::binary_search(stamp.retired_node_ids(), node_id);
}

void AddRetiredNode(proto::CatalogStamp& stamp, uint64_t node_id) {
  if (IsNodeRetired(stamp, node_id)) return;
  stamp.add_retired_node_ids(node_id);
  std::sort(stamp.mutable_retired_node_ids()->begin(), stamp.mutable_retired_node_ids()->end());
}

const proto::NodeEntry* FindNodeEntry(const proto::CatalogStamp& stamp, const std::string& name) {
  const int index = FindEntryIndex(stamp, name);
  return index < stamp.nodes_size() && stamp.nodes(index).name() == name ? &stamp.nodes(index) : nullptr;
}

void MergeNodeEntry(proto::CatalogStamp& stamp, const proto::NodeEntry& entry) {
  const int index = FindEntryIndex(stamp, entry.name());
  const proto::NodeEntry* present = FindNodeEntry(stamp, entry.name());
  if (present == nullptr) {
    InsertEntry(*stamp.mutable_nodes(), index, entry);
  } else if (std::pair(entry.epoch(), entry.sequence()) >= std::pair(present->epoch(), present->sequence())) {
    *stamp.mutable_nodes(index) = entry;
  }
}

uint64_t GetLastCommand(const proto::CatalogStamp& stamp) {
  uint64_t command = std::max(stamp.rebalance_command(), stamp.preparation_command());
  for (const proto::GroupEntry& entry : stamp.groups()) {
    command = std::max({command, entry.removal_command(), entry.drain_command()});
  }
  for (const proto::NodeEntry& entry : stamp.nodes()) command = std::max(command, entry.retirement_command());
  return command;
}

}  // namespace stripecast
