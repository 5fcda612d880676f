#include "headend/accounts/shard_client.h"

#include <bit>

#include "headend/accounts/revocation_set.h"
#include "headend/cluster/restored_nodes.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using enum ShardConsistency;

// A request asks further nodes of a group after this multiple of the mean latency, so that hedges add little load when
// all nodes are slow.
constexpr int kHedgeLatencyRatio = 4;
constexpr Duration kMinNodeHedgeDelay = 30ms;
constexpr Duration kMaxNodeHedgeDelay = 500ms;
// After this much more time it asks the remaining holder, and no longer waits for answers that it does not need.
constexpr Duration kHolderHedgeMargin = 70ms;
constexpr int kLatencySampleCount = 64;
// A new cluster has its first map sooner.
constexpr Duration kMapTimeout = 2s;
constexpr Duration kMapCheckInterval = 20ms;
constexpr Duration kBalancedPollInterval = 1s;
constexpr Duration kUnbalancedPollInterval = 100ms;

// Nodes that have not caught up have copied from all peers but one. That suffices for a synced write unless two of its
// three disks have lost it too, so only a group of three, or one with restored disks, stops opening links for one dead
// node.
ShardConsistency ClassifyRead(ErasureScheme scheme, const QuorumRead& read) {
  if (read.is_current) return kCurrent;
  const bool has_spare_copy = QuorumPolicy(scheme).GetPositionWriteQuorum() >= scheme.parity_count() + 2;
  return has_spare_copy && !read.relies_on_restored_disks ? kAllWrites : kAvailable;
}

std::string DescribeMissingMap(const ShardTable* table) {
  if (table == nullptr) return "this head-end has not read the shard map; the first one needs every group";
  if (!table->map().is_rebuilding()) return "the account shards are leaving an abandoned group, which needs etcd";
  return "the account shards are being built from the groups' positions, which needs every group";
}

}  // namespace

Result<> ShardRead::CheckConsistency(ShardConsistency required) const {
  if (consistency >= required) return {};
  return MakeError(ErrorCode::kUnavailable, "cannot use the account shard: {}", cause);
}

ShardConsistency ShardClient::BatchRead::GetConsistency(const ClusterView& cluster, ShardIndex shard) const {
  return table == nullptr ? kNone : table->EvaluateAnswers(cluster, shard, answers);
}

proto::StreamRecord MakeMapRecord(StreamId id, const proto::ShardMap& map, WallTime now) {
  proto::StreamRecord record;
  record.mutable_ticket()->set_stream_id(std::to_underlying(id));
  *record.mutable_shard_map() = map;
  SetUpdateTime(now, record);
  return record;
}

ShardClient::ShardClient(StreamContext context) : context_(context) {}

bool ShardClient::IsBalanced() const {
  return table_ != nullptr && !table_->IsMoving() &&
         std::ranges::equal(table_->map().groups(), ListIntendedMembers(context_.cluster, table_->map()));
}

void ShardClient::AdoptMap(const proto::ShardMap& map) {
  if (map.version() > (table_ == nullptr ? 0 : table_->map().version())) table_ = std::make_shared<ShardTable>(map);
}

Task<> ShardClient::PollMap() {
  for (GroupIndex group = 0;;) {
    const Duration interval = IsBalanced() ? kBalancedPollInterval : kUnbalancedPollInterval;
    co_await SleepFor(context_.loop, interval);
    const auto& groups = context_.cluster.GetGroups();
    if (groups.empty()) continue;
    const auto next = groups.lower_bound(group);
    group = (next == groups.end() ? groups.begin() : next)->first;
    bool has_answered = false;
    if (IsGroupAvailable(context_.cluster, group)) {
      const auto read = co_await AccessGroup(group, proto::AccessShards());
      has_answered = read.has_value();
    }
    if (!has_answered || !IsBalanced()) ++group;
  }
}

Task<> ShardClient::WaitForMap(ShardConsistency consistency) {
  const TimePoint deadline = context_.loop.Now() + kMapTimeout;
  const auto is_usable = [&] {
    return table_ != nullptr && (consistency < kAllWrites || !table_->MayLackWrites(context_.cluster));
  };
  while (!is_usable() && context_.loop.Now() < deadline) co_await SleepFor(context_.loop, kMapCheckInterval);
  co_return {};
}

Duration ShardClient::GetNodeHedgeDelay() const {
  return std::clamp(kHedgeLatencyRatio * mean_latency_, kMinNodeHedgeDelay, kMaxNodeHedgeDelay);
}

void ShardClient::CallGroup(GroupIndex group, proto::AccessShards request, Completion<QuorumRead> done) {
  const GroupView* view = context_.cluster.FindGroup(group);
  if (view == nullptr) return done(MakeError(ErrorCode::kUnavailable, "this head-end does not know group {}", group));
  request.set_map_version(table_ == nullptr ? 0 : table_->map().version());
  AccessGroupShards(
      context_, *view, std::move(request), GetNodeHedgeDelay(),
      lifetime_.Bind([this, start_time = context_.loop.Now(), done = std::move(done)](Result<QuorumRead> read) mutable {
        if (read) {
          const Duration latency = std::min(context_.loop.Now() - start_time, kMaxNodeHedgeDelay);
          mean_latency_ += (latency - mean_latency_) / kLatencySampleCount;
          if (auto map = read->records.extract(kShardMapId)) AdoptMap(map.mapped().shard_map());
        }
        done(std::move(read));
      }));
}

Task<QuorumRead> ShardClient::AccessGroup(GroupIndex group, proto::AccessShards request) {
  return CallAsync<QuorumRead>(&ShardClient::CallGroup, this, group, std::move(request));
}

ShardConsistency ShardClient::AddAnswer(GroupIndex group, const Result<QuorumRead>& read, StreamRecordMap& records,
                                        std::string& cause) const {
  const GroupView* view = context_.cluster.FindGroup(group);
  if (!read) cause = read.error().message;
  if (view == nullptr) return kNone;
  if (const SlotMask slots = FindIrreplaceableSlots(*view); slots != 0 && !read)
    cause = DescribeIrreplaceableSlot(*view, std::countr_zero(slots));
  if (!read) return kNone;
  for (const auto& [key, record] : read->records) MergeStreamRecord(record, records[key]);
  if (!read->is_current) {
    cause = fmt::format("the latest records of group {} may be on an unavailable node; {}", group,
                        DescribeStaleReadRemedy(context_.cluster, group));
  }
  return ClassifyRead(GetErasureScheme(view->config), *read);
}

Task<ShardRead> ShardClient::AccessShard(ShardIndex shard, proto::AccessShards request, ShardConsistency consistency) {
  co_await WaitForMap(consistency);
  ShardRead result{.consistency = kNone, .cause = DescribeMissingMap(table_.get())};
  for (std::shared_ptr<const ShardTable> table; table != table_;) {
    table = table_;
    auto read = co_await AccessHolders(*table, shard, request, consistency);
    // Only the first attempt sees the copies that the request's records replace.
    for (const auto& [key, record] : result.records) MergeStreamRecord(record, read->records[key]);
    result = std::move(*read);
  }
  co_return result;
}

Task<ShardRead> ShardClient::AccessHolders(const ShardTable& table, ShardIndex shard,
                                           const proto::AccessShards& request, ShardConsistency consistency) {
  ShardRead result{.consistency = kNone, .cause = "its groups were abandoned, and it is not yet rebuilt"};
  HolderAnswers answers;  // It has each group that was asked.
  size_t pending_count = 0;
  bool needs_hedge = false;
  Callback<> on_event;
  const auto signal_event = [&on_event] {
    if (auto resume = std::exchange(on_event, nullptr)) resume();
  };
  const Lifetime lifetime;
  const auto call_groups = [&](const HolderList& groups) {
    for (const GroupIndex group : groups) {
      if (context_.cluster.IsGroupRemoved(group) || !answers.emplace(group, kNone).second) continue;
      ++pending_count;
      CallGroup(group, request, lifetime.Bind([&, group](const Result<QuorumRead>& read) {
        answers[group] = AddAnswer(group, read, result.records, result.cause);
        if (answers[group] != kNone) result.answering_groups.push_back(group);
        --pending_count;
        needs_hedge |= answers[group] < consistency;
        signal_event();
      }));
    }
  };
  bool is_late = false;
  const std::unique_ptr<Timer> timer = context_.loop.CreateTimer([&] {
    is_late = true;
    signal_event();
  });
  timer->StartAfter(GetNodeHedgeDelay() + kHolderHedgeMargin);

  // A revocation goes to every holder, so that it outlasts a restore of one from snapshots.
  const bool is_revocation = std::ranges::any_of(request.records(), &proto::StreamRecord::is_revoked);
  call_groups(is_revocation ? table.ListHolders(shard) : table.ChooseQuorum(context_.cluster, shard));
  const ShardConsistency attainable =
      table.MayLackWrites(context_.cluster) ? std::min(consistency, kRevocations) : consistency;
  while (true) {
    result.consistency = table.EvaluateAnswers(context_.cluster, shard, answers);
    const bool is_sufficient = result.consistency >= attainable;
    if (!is_sufficient && (needs_hedge || is_late || pending_count == 0)) call_groups(table.ListHolders(shard));
    if (pending_count == 0 || (is_sufficient && is_late)) break;
    const auto event = CallAsync([&on_event](Callback<> resume) { on_event = std::move(resume); });
    co_await event;
  }
  if (table.MayLackWrites(context_.cluster) && result.consistency >= attainable)
    result.cause = DescribeMissingMap(&table);
  result.is_replicated = table.IsReplicated(context_.cluster, shard, std::move(answers));
  co_return result;
}

Task<ShardClient::BatchRead> ShardClient::CollectAnswers(std::map<GroupIndex, Task<QuorumRead>> calls) {
  BatchRead result{.table = table_};
  for (const auto& [group, call] : calls) {
    const Result<QuorumRead> read = co_await call;
    std::string cause;
    result.answers[group] = AddAnswer(group, read, result.records, cause);
    if (result.answers[group] < kAllWrites) result.completeness = MakeError(ErrorCode::kUnavailable, "{}", cause);
  }
  if (result.table == nullptr || result.table != table_) {
    result.table = nullptr;
    result.completeness = MakeError(ErrorCode::kUnavailable, "the shard map is missing or has just changed; retry");
  }
  co_return result;
}

Task<ShardClient::BatchRead> ShardClient::WriteRecords(const StreamRecordMap& records,
                                                       proto::AccessShards::Durability durability) {
  std::map<GroupIndex, proto::AccessShards> requests;
  for (const auto& [key, record] : records) {
    if (!record.has_shard_entry()) {
      for (const auto& [group, view] : context_.cluster.GetGroups()) *requests[group].add_records() = record;
    } else if (table_ != nullptr) {
      const bool may_be_active = IsShardCopy(record) && !IsFinalCopy(record);
      const std::vector<StreamId> ids = may_be_active ? ListRevocationIds(record.ticket()) : std::vector<StreamId>();
      for (const GroupIndex group : table_->ListHolders(record.shard_entry().shard())) {
        *requests[group].add_records() = record;
        for (const StreamId id : ids) requests[group].add_resident_ids(std::to_underlying(id));
      }
    }
  }
  std::map<GroupIndex, Task<QuorumRead>> calls;
  for (auto& [group, request] : requests) {
    const bool is_optional = durability == proto::AccessShards::DEFERRED && !IsGroupAvailable(context_.cluster, group);
    if (is_optional || context_.cluster.IsGroupRemoved(group)) continue;
    request.set_durability(durability);
    calls.emplace(group, AccessGroup(group, std::move(request)));
  }
  return CollectAnswers(std::move(calls));
}

Task<ShardClient::BatchRead> ShardClient::ReadRevocations(const StreamRecordMap& records) {
  proto::AccessShards request;
  for (const auto& [key, record] : records) request.add_resident_ids(std::to_underlying(key));
  std::map<GroupIndex, Task<QuorumRead>> calls;
  for (const auto& [index, group] : context_.cluster.GetGroups()) calls.emplace(index, AccessGroup(index, request));
  return CollectAnswers(std::move(calls));
}

Task<ShardClient::BatchRead> ShardClient::ReadAllRevocations() {
  StreamRecordMap records;
  std::map<GroupIndex, Task<QuorumRead>> calls;
  for (const auto& [index, group] : context_.cluster.GetGroups())
    calls.emplace(index, ReadGroupRevocations(group.config, records));
  auto read = co_await CollectAnswers(std::move(calls));
  read->records = std::move(records);
  co_return read;
}

Task<QuorumRead> ShardClient::ReadGroupRevocations(proto::GroupConfig config, StreamRecordMap& records) {
  proto::FindStreams request;
  request.set_matches_revocations(true);
  QuorumRead summary{.is_current = true};
  do {
    const auto page = co_await SearchGroupPage(context_, config, request);
    if (!page) co_return ForwardError(page);
    for (const auto& [key, record] : page->records) MergeStreamRecord(record, records[key]);
    summary.is_current &= page->is_current;
    summary.relies_on_restored_disks |= page->relies_on_restored_disks;
    request.set_cursor(EncodeNextCursor(page->next_cursor));
  } while (request.cursor() != 0);
  co_return summary;
}

}  // namespace stripecast
