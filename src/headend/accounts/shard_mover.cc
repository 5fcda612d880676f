#include "headend/accounts/shard_mover.h"

#include "headend/accounts/revocation_set.h"
#include "headend/accounts/shard_entry.h"
#include "headend/accounts/stream_registry.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kSpreadRetryDelay = 5s;
// Between two pages of revocations. Every new owner spreads them all, while it also recovers its streams.
constexpr Duration kSpreadPageInterval = 20ms;
constexpr Duration kFenceTimeout = 2s;
// A rebuilt entry goes to a random bucket, whose file a node rewrites for each request. Large batches share that cost.
constexpr size_t kBatchRecordCount = 100'000;

StreamId GetMarkId(const proto::GroupConfig& config) {
  return DeriveRecordId(fmt::format("move of shards {}", config.group_id()));
}

proto::AccessShards MakeSyncedWrite(proto::StreamRecord record) {
  proto::AccessShards request;
  *request.add_records() = std::move(record);
  request.set_durability(proto::AccessShards::SYNCED);
  return request;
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

Duration ShardMover::ExtendRetryDelay(Duration delay, std::string_view action, const Error& error) {
  if (delay < kSpreadRetryDelay && 2 * delay >= kSpreadRetryDelay) {
    cluster_.RecordEvent("shard_copy_failing",
                         fmt::format("group {}: cannot {}, and keeps retrying: {}", group_, action, error.message));
  }
  return std::min(2 * delay, kSpreadRetryDelay);
}

Task<> ShardMover::FollowMaps() {
  Duration delay = kCheckInterval;
  for (std::shared_ptr<const ShardTable> finished_table;;) {
    co_await SleepFor(context_.loop, delay);
    const std::shared_ptr<const ShardTable> table = shards_.table();
    if (table == nullptr || !table->IsMoving() || table == finished_table) continue;
    const Result<> moved = co_await MoveShards(*table);
    if (moved) finished_table = table;
    delay = moved ? kCheckInterval : ExtendRetryDelay(delay, "move the account shards", moved.error());
  }
}

Task<> ShardMover::MoveShards(const ShardTable& table) {
  const auto has_finished = co_await HasFinishedMove(context_, shards_, group_, table.map().version());
  if (!has_finished) co_return ForwardError(has_finished);
  if (*has_finished) co_return {};
  std::vector<ShardIndex> moved_shards;
  for (ShardIndex shard = 0; shard < kShardCount && !table.map().is_rebuilding(); ++shard) {
    if (!table.ListMoveTargets(group_, shard).empty()) moved_shards.push_back(shard);
  }
  if (table.map().is_rebuilding() || !moved_shards.empty()) {
    const Result<> copied = co_await CopyRecords(table, moved_shards);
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

Task<> ShardMover::CopyRecords(const ShardTable& table, const std::vector<ShardIndex>& moved_shards) {
  const proto::GroupConfig config = GetGroup().config;
  const auto slots = co_await FenceNodes(table);
  GroupScan scan(context_, config, *slots, KeyRange(), moved_shards);
  RecordsByGroup batches;
  size_t batched_count = 0;
  while (!scan.IsFinished()) {
    auto records = co_await scan.ReadRecords();
    if (!records) co_return ForwardError(records);
    if (&table != shards_.table().get()) co_return MakeError(ErrorCode::kUnavailable, "the shard map has changed");
    for (auto& [key, record] : *records) batched_count += RouteRecord(table, std::move(record), batches);
    if (batched_count < kBatchRecordCount && !scan.IsFinished()) continue;
    batched_count = 0;
    const Result<> sent = co_await ImportRecords(context_, table.map().version(), std::exchange(batches, {}));
    if (!sent) co_return sent;
  }
  co_return {};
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
    const bool is_final = IsFinalState(context_.cluster, record);
    for (const ShardIndex shard : ListShards(record.ticket())) add_entry(MakeShardEntry(record, shard, is_final));
  }
  return copy_count;
}

Task<> ShardMover::SpreadRevocations() {
  Duration delay = kCheckInterval;
  for (KeyCursor cursor = 0; cursor != kEndCursor;) {
    co_await SleepFor(context_.loop, delay);
    if (shards_.table() == nullptr) continue;
    const Result<KeyCursor> next_cursor = co_await SpreadRevocationPage(cursor);
    cursor = next_cursor.value_or(cursor);
    delay = next_cursor ? kSpreadPageInterval : ExtendRetryDelay(delay, "copy the revocations", next_cursor.error());
  }
  co_return {};
}

Task<KeyCursor> ShardMover::SpreadRevocationPage(KeyCursor cursor) {
  proto::FindStreams request;
  request.set_matches_revocations(true);
  request.set_cursor(cursor);
  auto read = co_await SearchGroupPage(context_, GetGroup().config, request);
  if (!read) co_return ForwardError(read);
  std::erase_if(read->records, [](const auto& entry) { return !entry.second.has_shard_entry(); });
  const auto written = co_await shards_.WriteRecords(read->records, proto::AccessShards::DEFERRED);
  if (!written->completeness) co_return ForwardError(written->completeness);
  co_return read->next_cursor;
}

}  // namespace stripecast
