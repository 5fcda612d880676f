#include "headend/accounts/shard_mover.h"

#include <spdlog/spdlog.h>

#include "headend/accounts/revocation_set.h"
#include "headend/accounts/shard_entry.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kSpreadRetryDelay = 5s;
constexpr Duration kFenceTimeout = 2s;
constexpr Duration kPageTimeout = 30s;
// A cursor of ScanStreams is a bucket, which is the first 12 bits of a key.
constexpr int kBucketShift = 52;
constexpr uint32_t kEndCursor = 4096;
// A rebuilt entry goes to a random bucket, whose file a node rewrites for each request. Large batches share that cost.
constexpr size_t kBatchRecordCount = 100'000;
constexpr int kRequestRecordCount = 2000;
constexpr size_t kRequestBucketCount = 64;

StreamId GetMarkId(const proto::GroupConfig& config) {
  return DeriveRecordId(fmt::format("move of shards {}", config.group_id()));
}

uint32_t GetBucket(StreamId key) { return std::to_underlying(key) >> kBucketShift; }

proto::AccessShards MakeSyncedWrite(proto::StreamRecord record) {
  proto::AccessShards request;
  *request.add_records() = std::move(record);
  request.set_durability(proto::AccessShards::SYNCED);
  return request;
}

template <typename Response>
Task<Response> CallNode(StreamContext context, const proto::SlotAssignment& node,
                        const google::protobuf::MessageLite& request, Duration timeout) {
  return CallAsync<Response>([&](Completion<Response> done) {
    context.rpc_client.Call<Response>(node.internal_address(), request, timeout, std::move(done));
  });
}

}  // namespace

Task<bool> HasFinishedMove(StreamContext context, ShardClient& shards, GroupIndex group, uint64_t version) {
  const StreamId id = GetMarkId(context.cluster.FindGroup(group)->config);
  proto::AccessShards request;
  request.add_resident_ids(std::to_underlying(id));
  auto read = co_await shards.AccessGroup(group, request);
  if (!read) co_return ForwardError(read);
  co_return read->records[id].shard_map().version() >= version;
}

Task<> ShardMover::FollowMaps() {
  Duration delay = kCheckInterval;
  for (std::shared_ptr<const ShardTable> finished_table;;) {
    co_await SleepFor(context_.loop, delay);
    const std::shared_ptr<const ShardTable> table = shards_.table();
    if (table == nullptr || !table->IsMoving() || table == finished_table) continue;
    const Result<> moved = co_await MoveShards(*table);
    if (moved) finished_table = table;
    delay = moved ? kCheckInterval : std::min(2 * delay, kSpreadRetryDelay);
    if (delay == kSpreadRetryDelay)
      spdlog::warn("cannot move the account shards of group {}: {}", group_, moved.error().message);
  }
}

Task<> ShardMover::MoveShards(const ShardTable& table) {
  const auto has_finished = co_await HasFinishedMove(context_, shards_, group_, table.map().version());
  if (!has_finished) co_return ForwardError(has_finished);
  if (*has_finished) co_return {};
  proto::ScanStreams request;
  request.set_group_id(GetGroup().config.group_id());
  request.set_max_age_ms(kRevocationRetention / 1ms);
  request.set_requires_current(true);
  for (ShardIndex shard = 0; shard < kShardCount && !table.map().is_rebuilding(); ++shard) {
    if (!table.ListMoveTargets(group_, shard).empty()) request.add_shards(shard);
  }
  if (table.map().is_rebuilding() || !request.shards().empty()) {
    const Result<> copied = co_await CopyRecords(table, request);
    if (!copied) co_return copied;
  }
  proto::ShardMap mark;
  mark.set_version(table.map().version());
  const auto write = MakeSyncedWrite(MakeMapRecord(GetMarkId(GetGroup().config), mark, context_.loop.GetWallTime()));
  const auto marked = co_await shards_.AccessGroup(group_, write);
  co_return marked ? Result<>() : ForwardError(marked);
}

Task<std::vector<SlotIndex>> ShardMover::FenceNodes(const ShardTable& table) {
  auto request = MakeSyncedWrite(MakeMapRecord(kShardMapId, table.map(), context_.loop.GetWallTime()));
  request.set_group_id(GetGroup().config.group_id());
  std::map<SlotIndex, Task<proto::StreamPage>> calls;
  for (int slot = 0; slot < GetGroup().config.slots_size(); ++slot) {
    if (!HasSlot(GetGroup().suspected_slots, slot))
      calls.emplace(slot, CallNode<proto::StreamPage>(context_, GetGroup().config.slots(slot), request, kFenceTimeout));
  }
  std::vector<SlotIndex> slots;
  for (const auto& [slot, call] : calls) {
    const auto page = co_await call;
    if (page) slots.push_back(slot);
  }
  co_return slots;
}

Task<> ShardMover::CopyRecords(const ShardTable& table, proto::ScanStreams request) {
  const proto::GroupConfig config = GetGroup().config;
  const auto slots = co_await FenceNodes(table);
  std::map<SlotIndex, uint32_t> cursors;
  for (const SlotIndex slot : *slots) cursors[slot] = 0;
  StreamRecordMap records;  // Those from the lowest cursor on, of which a node may have another copy.
  RecordsByGroup batches;
  size_t batched_count = 0;
  while (cursors.size() >= GetQuorumPolicy(config).GetReadQuorum() && &table == shards_.table().get()) {
    // 1. Send the records that every node has passed.
    const auto slowest = std::ranges::min_element(cursors, {}, [](const auto& entry) { return entry.second; });
    while (!records.empty() && GetBucket(records.begin()->first) < slowest->second)
      batched_count += RouteRecord(table, std::move(records.extract(records.begin()).mapped()), batches);
    if (batched_count >= kBatchRecordCount || slowest->second == kEndCursor) {
      batched_count = 0;
      const Result<> sent = co_await SendRecords(table, std::exchange(batches, {}));
      if (!sent || slowest->second == kEndCursor) co_return sent;
    }

    // 2. Read the next page of the slowest node.
    request.set_cursor(slowest->second);
    const auto page = co_await CallNode<proto::StreamPage>(context_, config.slots(static_cast<int>(slowest->first)),
                                                           request, kPageTimeout);
    if (!page) {
      cursors.erase(slowest);
      continue;
    }
    for (const proto::StreamRecord& record : page->records()) MergeStreamRecord(record, records[GetStreamId(record)]);
    slowest->second = page->next_cursor() == 0 ? kEndCursor : page->next_cursor();
  }
  co_return MakeError(ErrorCode::kUnavailable, "the shard map has changed, or fewer than {} nodes have caught up",
                      GetQuorumPolicy(config).GetReadQuorum());
}

size_t ShardMover::RouteRecord(const ShardTable& table, proto::StreamRecord record, RecordsByGroup& batches) const {
  size_t copy_count = 0;
  const auto add_entry = [&](const proto::StreamRecord& entry) {
    for (const GroupIndex target : table.ListMoveTargets(group_, entry.shard_entry().shard())) {
      MergeStreamRecord(entry, batches[target][GetStreamId(entry)]);
      ++copy_count;
    }
  };
  const GroupIndex holder = record.ticket().group();
  if (record.has_shard_entry()) {
    add_entry(record);
  } else if (record.ticket().resume_epoch() != 0 && !IsPositionLost(context_.cluster, record) &&
             (holder == group_ || context_.cluster.IsGroupRemoved(holder))) {
    ReleaseIfGroupIsRemoved(context_.cluster, record);
    const bool is_final = !HasReservation(record, holder);
    for (const ShardIndex shard : ListShards(record.ticket())) add_entry(MakeShardEntry(record, shard, is_final));
  }
  return copy_count;
}

Task<> ShardMover::SendRecords(const ShardTable& table, RecordsByGroup batches) {
  for (const auto& [target, records] : batches) {
    for (auto next = records.begin(); next != records.end() && !context_.cluster.IsGroupRemoved(target);) {
      const GroupView* view = context_.cluster.FindGroup(target);
      if (view == nullptr) co_return MakeError(ErrorCode::kUnavailable, "this head-end does not know group {}", target);
      proto::AccessShards request;
      request.set_group_id(view->config.group_id());
      request.set_map_version(table.map().version());
      request.set_durability(proto::AccessShards::IMPORTED);
      for (std::set<uint32_t> buckets; next != records.end() && request.records_size() < kRequestRecordCount &&
                                       buckets.size() < kRequestBucketCount;
           ++next) {
        buckets.insert(GetBucket(next->first));
        *request.add_records() = next->second;
      }
      // Imported records get no hints, so every node of a group that uses hints must take them.
      const QuorumPolicy quorums = GetQuorumPolicy(view->config);
      const uint32_t quorum = quorums.UsesPositionHints() ? view->config.slots_size() : quorums.GetShardWriteQuorum();
      const auto import = CallAsync([&](Completion<> done) {
        CallWriteQuorum(context_.rpc_client, view->config, request, kPageTimeout, std::move(done), quorum);
      });
      const Result<> imported = co_await import;
      if (!imported) co_return imported;
    }
  }
  co_return {};
}

Task<> ShardMover::SpreadRevocations() {
  proto::FindStreams request;
  request.set_matches_revocations(true);
  for (Duration delay = kCheckInterval;; delay = std::min(2 * delay, kSpreadRetryDelay)) {
    co_await SleepFor(context_.loop, delay);
    auto read = co_await SearchGroup(context_, GetGroup().config, request);
    if (!read || shards_.table() == nullptr) continue;
    std::erase_if(read->records, [](const auto& entry) { return !entry.second.has_shard_entry(); });
    const auto written = co_await shards_.WriteRecords(read->records, proto::AccessShards::DEFERRED);
    if (written->completeness) co_return {};
  }
}

}  // namespace stripecast
