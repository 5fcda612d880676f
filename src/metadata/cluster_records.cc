#include "metadata/cluster_records.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/group_fence.h"

namespace stripecast {
namespace {

constexpr const char* kClusterPrefix = "cluster/";
constexpr const char* kHeadendPrefix = "cluster/headends/";
constexpr const char* kNodePrefix = "cluster/nodes/";
constexpr const char* kGroupPrefix = "cluster/groups/";
constexpr uint64_t kFullReadInterval = 20;  // In reads.

std::string GetRecordId(const proto::HeadendRecord& headend) { return headend.name(); }
std::string GetRecordId(const proto::NodeRecord& node) { return node.properties().name(); }
GroupIndex GetRecordId(const proto::GroupConfig& config) { return config.group(); }

// Returns the new value, or nullptr if `records` already has this revision or a later one.
template <typename Id, typename Message>
const Message* UpdateRecord(const KeyValue& entry, uint64_t read_index, std::map<Id, Record<Message>>& records) {
  Message value;
  if (!value.ParseFromString(entry.value)) {
    spdlog::error("ignoring the malformed metadata key {}", entry.key);
    return nullptr;
  }
  Record<Message>& record = records[GetRecordId(value)];
  if (entry.revision <= record.revision) return nullptr;
  record = {std::move(value), entry.revision, read_index};
  return &record.value;
}

template <typename Id, typename Message>
void AddConditionalWrites(const char* prefix, const std::vector<Message>& values,
                          const std::map<Id, Record<Message>>& records, Transaction& transaction) {
  for (const Message& value : values) {
    const std::string key = fmt::format("{}{}", prefix, GetRecordId(value));
    const auto record = records.find(GetRecordId(value));
    transaction.conditions.push_back({key, record == records.end() ? Revision{0} : record->second.revision});
    transaction.mutations.push_back({key, value.SerializeAsString()});
  }
}

}  // namespace

const proto::GroupConfig* ClusterRecords::FindGroup(GroupIndex group) const {
  const auto record = groups.find(group);
  return record == groups.end() ? nullptr : &record->second.value;
}

const proto::NodeProperties* ClusterRecords::FindNode(NodeId id) const {
  const auto entry = nodes_by_id.find(id);
  if (entry == nodes_by_id.end()) return nullptr;
  const proto::NodeRecord& node = *entry->second;
  return NodeId{node.properties().node_id()} == id && !node.is_retired() ? &node.properties() : nullptr;
}

void ClusterStore::ReadChanges(Completion<> done) {
  const auto own_record = records_.headends.find(headend_name_);
  if (own_record == records_.headends.end() || records_.read_count >= next_full_read_count_) {
    return ReadAllRecords(std::move(done));
  }
  const Revision own_revision = own_record->second.revision;
  RangeRequest request = MakePrefixRange(kClusterPrefix);
  request.min_revision = std::min(read_revision_ + 1, own_revision);
  store_.ReadAllPages(
      request, lifetime_.Bind([this, own_revision, done = std::move(done)](const Result<RangeResult>& range) mutable {
        if (!range) return done(ForwardError(range));
        // A snapshot from before a wipe has higher revisions than the store that it replaces.
        const bool has_own_record = std::ranges::any_of(range->entries, [&](const KeyValue& entry) {
          return entry.key == kHeadendPrefix + headend_name_ && entry.revision == own_revision;
        });
        if (!has_own_record) return ReadAllRecords(std::move(done));
        ApplyRange(*range);
        done({});
      }));
}

void ClusterStore::ReadAllRecords(Completion<> done) {
  auto replace_records = [this, done = std::move(done)](const Result<RangeResult>& range) mutable {
    const std::vector<KeyValue> own_writes = *std::exchange(concurrent_writes_, std::nullopt);
    if (!range) return done(ForwardError(range));
    const auto previous_headends = std::move(records_.headends);
    records_ = {.read_count = records_.read_count};
    ApplyRange(*range);
    for (const KeyValue& entry : own_writes) ApplyEntry(entry);
    for (auto& [name, record] : records_.headends) {
      const auto previous = previous_headends.find(name);
      if (previous != previous_headends.end() && previous->second.revision == record.revision) {
        record.read_index = previous->second.read_index;
      }
    }
    next_full_read_count_ = records_.read_count + kFullReadInterval;
    done({});
  };
  concurrent_writes_.emplace();
  store_.ReadAllPages(MakePrefixRange(kClusterPrefix), lifetime_.Bind(std::move(replace_records)));
}

void ClusterStore::CommitUpdate(const ClusterUpdate& update, Completion<> done) {
  Transaction transaction;
  AddConditionalWrites(kHeadendPrefix, update.headends, records_.headends, transaction);
  AddConditionalWrites(kNodePrefix, update.nodes, records_.nodes, transaction);
  AddConditionalWrites(kGroupPrefix, update.groups, records_.groups, transaction);
  for (const proto::GroupConfig& config : update.groups) AddFenceMutations(config, transaction);
  auto apply = [this, mutations = transaction.mutations,
                done = std::move(done)](const Result<Revision>& revision) mutable {
    if (!revision) return done(ForwardError(revision));
    for (const Mutation& mutation : mutations) {
      const KeyValue entry{mutation.key, *mutation.value, *revision};
      ApplyEntry(entry);
      if (concurrent_writes_) concurrent_writes_->push_back(entry);
    }
    done({});
  };
  store_.Commit(std::move(transaction), lifetime_.Bind(std::move(apply)));
}

void ClusterStore::ApplyRange(const RangeResult& range) {
  ++records_.read_count;
  read_revision_ = range.revision;
  for (const KeyValue& entry : range.entries) ApplyEntry(entry);
}

void ClusterStore::ApplyEntry(const KeyValue& entry) {
  if (entry.key.starts_with(kHeadendPrefix)) {
    UpdateRecord(entry, records_.read_count, records_.headends);
  } else if (entry.key.starts_with(kGroupPrefix)) {
    UpdateRecord(entry, records_.read_count, records_.groups);
  } else if (entry.key.starts_with(kNodePrefix)) {
    const proto::NodeRecord* node = UpdateRecord(entry, records_.read_count, records_.nodes);
    if (node != nullptr && !node->is_retired()) {
      records_.nodes_by_id[NodeId{node->properties().node_id()}] = node;
    }
  }
}

}  // namespace stripecast
