#include "headend/accounts/shard_balancer.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <ranges>

#include "headend/accounts/revocation_set.h"
#include "headend/accounts/shard_mover.h"
#include "headend/streams/position_exporter.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kLagCheckInterval = 2s;
// A version is the leading group, a sequence number and the owner's term, from the highest bits down. The lowest group
// only rises, so a map outranks each one that an earlier leader may have left on a few nodes.
constexpr int kSequenceShift = 26;
constexpr int kGroupShift = 50;

std::vector<GroupIndex> ListGroups(const ClusterView& cluster) {
  const auto indexes = cluster.GetGroups() | std::views::keys;
  return {indexes.begin(), indexes.end()};
}

StreamId GetReleaseId(const proto::GroupConfig& config) {
  return DeriveRecordId(fmt::format("release of shards {}", config.group_id()));
}

// Before the first map, each group had all revocations once it had stored its import mark. The first group needed none.
bool WereLegacyRevocationsLost(const ClusterView& cluster, const StreamRecordMap& revocations) {
  const auto is_abandoned_predecessor = [&cluster](const proto::GroupEntry& entry) {
    return entry.is_abandoned() && entry.group() < cluster.GetGroups().begin()->first;
  };
  const auto has_mark = [&revocations](const GroupView& group) {
    return revocations.contains(DeriveRecordId(fmt::format("import of revocations {}", group.config.group_id())));
  };
  return std::ranges::any_of(cluster.GetCatalogStamp().groups(), is_abandoned_predecessor) &&
         std::ranges::none_of(cluster.GetGroups() | std::views::values, has_mark);
}

}  // namespace

bool ShardBalancer::IsLeader() const {
  return quorum_.fence().claim_number() == 0 && context_.cluster.GetGroups().begin()->first == quorum_.fence().group();
}

Result<> ShardBalancer::CheckGroups() const {
  const ClusterView& cluster = context_.cluster;
  if (auto complete = context_.catalog.CheckComplete(); !complete) return complete;
  std::vector<GroupIndex> groups = ListGroups(cluster);
  for (const proto::GroupEntry& entry : cluster.GetCatalogStamp().groups()) groups.push_back(entry.group());
  if (const auto& table = shards_.table()) {
    std::ranges::copy(table->map().groups(), std::back_inserter(groups));
    std::ranges::copy(table->map().next_groups(), std::back_inserter(groups));
  }
  for (const GroupIndex group : groups) {
    if (!cluster.IsGroupRemoved(group) && !IsGroupAvailable(cluster, group))
      return MakeError(ErrorCode::kUnavailable, "the account shards cannot move while group {} is unavailable", group);
  }
  return {};
}

Result<> ShardBalancer::CheckRemoval() {
  const GroupIndex group = quorum_.fence().group();
  // The last group takes no shards with it, since its removal is refused.
  if (context_.cluster.GetGroups().size() == 1) return {};
  if (shards_.table() != nullptr && !shards_.table()->HasMember(group) && (!IsLeader() || IsSettled())) return {};
  if (auto checked = CheckGroups(); !checked) return checked;
  if (shards_.table() != nullptr && release_requests_.running_count() == 0) release_requests_.AddTask(RequestRelease());
  for (const auto& [index, view] : context_.cluster.GetGroups()) {
    if (view.GetFaultySlots() == 0) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "the positions of group {} may need every node of group {}, but {} is faulty; start or replace it",
                     group, index, view.config.slots(std::countr_zero(view.GetFaultySlots())).node_name());
  }
  return MakeError(ErrorCode::kUnavailable, "the account shards of group {} {}s that stay; retry", group,
                   kPositionCopyPhrase);
}

Task<> ShardBalancer::RequestRelease() {
  const GroupIndex group = quorum_.fence().group();
  proto::ShardMap map;
  map.set_version(shards_.table()->map().version());
  proto::AccessShards request;
  *request.add_records() =
      MakeMapRecord(GetReleaseId(context_.cluster.FindGroup(group)->config), map, context_.loop.GetWallTime());
  // The next CheckRemoval repeats a request that has failed.
  co_await shards_.AccessGroup(group, std::move(request));
  co_return {};
}

Task<std::vector<GroupIndex>> ShardBalancer::ListReleasedGroups() {
  std::vector<GroupIndex> groups;
  const std::shared_ptr<const ShardTable> table = shards_.table();
  if (table == nullptr) co_return groups;
  for (const GroupIndex group : ListIntendedMembers(context_.cluster, table->map())) {
    const GroupView* view = context_.cluster.FindGroup(group);
    if (view == nullptr || !view->config.is_draining() || !IsGroupAvailable(context_.cluster, group)) continue;
    const StreamId id = GetReleaseId(view->config);
    proto::AccessShards request;
    request.add_resident_ids(std::to_underlying(id));
    auto read = co_await shards_.AccessGroup(group, std::move(request));
    if (read && read->records[id].shard_map().version() == table->map().version()) groups.push_back(group);
  }
  co_return groups;
}

Task<> ShardBalancer::FollowGroups() {
  TimePoint lag_check_time = context_.loop.Now();
  for (Duration delay = kCheckInterval;;) {
    co_await SleepFor(context_.loop, delay);
    Result<> result;
    bool needs_move = IsLeader() && !IsSettled();
    if (IsLeader() && IsSettled()) {
      const auto released_groups = co_await ListReleasedGroups();
      const proto::ShardMap& map = shards_.table()->map();
      needs_move = !released_groups->empty() &&
                   !std::ranges::equal(map.groups(), ListIntendedMembers(context_.cluster, map, *released_groups));
    }
    if (needs_move && CheckGroups()) result = co_await BalanceShards(/*needs_new_move=*/false);
    if (context_.loop.Now() >= lag_check_time && IsLeader() && IsSettled() && shards_.table()->HasTwoMembers() &&
        CheckGroups()) {
      result = co_await UpdateLaggingGroups();
      lag_check_time = context_.loop.Now() + kLagCheckInterval;
    }
    delay = result ? kCheckInterval : std::min(2 * delay, kMaxRetryDelay);
  }
}

Task<> ShardBalancer::UpdateLaggingGroups() {
  auto marks = co_await witness_.ReadLagMarks();
  if (!marks || (marks->is_complete && marks->marks.entries.empty())) co_return {};
  const Result<> moved = co_await BalanceShards(/*needs_new_move=*/true);
  if (!moved) co_return moved;
  co_return co_await witness_.ClearLagMarks(std::move(*marks));
}

Task<> ShardBalancer::BalanceShards(bool needs_new_move) {
  // 1. Read the latest map. After the first read, no earlier owner can complete the write of one.
  const auto stored = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, kShardMapId);
  if (!stored) co_return ForwardError(stored);
  shards_.AdoptMap(stored->shard_map());
  Result<> result = co_await AccessAllGroups(proto::AccessShards());
  const auto released_groups = co_await ListReleasedGroups();
  if (result) result = CheckGroups();
  const std::shared_ptr<const ShardTable> table = shards_.table();
  proto::ShardMap map = table == nullptr ? proto::ShardMap() : table->map();
  const std::vector<GroupIndex> members = ListIntendedMembers(context_.cluster, map, *released_groups);
  const bool needs_rebuild =
      table == nullptr || (table->HasLostShards(context_.cluster) && !table->map().is_rebuilding());
  if (result) result = co_await SpreadGlobalRevocations(table.get());
  if (!result) co_return result;

  // 2. Begin a move, or continue the present one.
  const bool needs_move = map.next_groups().empty() && (needs_new_move || !std::ranges::equal(map.groups(), members));
  if (needs_new_move && !needs_move) co_return MakeError(ErrorCode::kUnavailable, "an earlier move is unfinished");
  if (needs_move) map.mutable_next_groups()->Add(members.begin(), members.end());
  if (needs_rebuild) map.set_is_rebuilding(true);
  if (needs_move || needs_rebuild) map = MakeSuccessor(std::move(map));
  result = co_await PublishMap(map);
  if (!result || map.next_groups().empty()) co_return result;

  // 3. End it.
  result = co_await WaitForMovers(map.version());
  if (result) result = co_await RecordLoss(map);
  if (!result) co_return result;
  map.mutable_groups()->Swap(map.mutable_next_groups());
  map.clear_next_groups();
  map.clear_is_rebuilding();
  result = co_await PublishMap(MakeSuccessor(map));
  if (result) spdlog::info("the account shards are now in {} groups", map.groups_size());
  co_return result;
}

Task<> ShardBalancer::RecordLoss(proto::ShardMap& map) {
  const ClusterView& cluster = context_.cluster;
  const bool has_lost_member = shards_.table()->HasLostMember(cluster);
  Result<bool> has_lost_writes = shards_.table()->HasLostShards(cluster);
  if (has_lost_member) {
    const GroupIndex survivor = map.groups(cluster.IsGroupRemoved(map.groups(0)) ? 1 : 0);
    has_lost_writes = co_await witness_.HasLagMark(survivor);
  }
  if (!has_lost_writes) co_return ForwardError(has_lost_writes);
  if (*has_lost_writes) {
    spdlog::warn("abandoned groups had the only copies of some writes; the positions of their streams may be stale");
    proto::ShardMap::Loss& loss = *map.add_losses();
    *loss.mutable_members() = map.groups();
    for (const proto::GroupEntry& entry : cluster.GetCatalogStamp().groups()) {
      if (entry.is_abandoned()) loss.add_abandoned_groups(entry.group());
    }
  }
  if (!has_lost_member) co_return {};
  const auto revocations = co_await witness_.ReadRevocations();
  if (!revocations) co_return ForwardError(revocations);
  proto::AccessShards request;
  request.set_durability(proto::AccessShards::SYNCED);
  request.mutable_records()->Add(revocations->begin(), revocations->end());
  co_return co_await AccessAllGroups(std::move(request));
}

Task<> ShardBalancer::SpreadGlobalRevocations(const ShardTable* table) {
  const auto read = co_await shards_.ReadAllRevocations();
  for (const auto& [group, consistency] : read->answers) {
    if (consistency < ShardConsistency::kAllWrites)
      co_return MakeError(ErrorCode::kUnavailable, "cannot read the revocations of group {}", group);
  }
  proto::AccessShards request;
  request.set_durability(proto::AccessShards::SYNCED);
  RevocationSet set;
  for (const auto& [id, record] : read->records) {
    if (record.has_shard_entry() || !RevokesUrls(record)) continue;
    *request.add_records() = record;
    set.AddRecord(record);
  }
  if (table == nullptr ? WereLegacyRevocationsLost(context_.cluster, read->records)
                       : table->HasLostShards(context_.cluster) && !table->map().is_rebuilding()) {
    const auto unmarked = co_await witness_.ReadRevocations();
    if (!unmarked) co_return ForwardError(unmarked);
    request.mutable_records()->Add(unmarked->begin(), unmarked->end());
    spdlog::warn("revocations were lost with abandoned groups; revoking all URLs that have been signed so far");
    proto::StreamRecord& revocation = *request.add_records();
    revocation.mutable_ticket()->set_stream_id(std::to_underlying(GetAllLinksRevocationId()));
    revocation.set_link_revocation_unix_ms(
        GetNextRevocationTime(set.GetRevocationTime(""), context_.loop.GetWallTime()));
    SetUpdateTime(context_.loop.GetWallTime(), revocation);
  }
  if (request.records().empty()) co_return {};
  co_return co_await AccessAllGroups(std::move(request));
}

proto::ShardMap ShardBalancer::MakeSuccessor(proto::ShardMap map) const {
  const uint64_t sequence = (map.version() % (uint64_t{1} << kGroupShift) >> kSequenceShift) + 1;
  map.set_version(uint64_t{quorum_.fence().group()} << kGroupShift | sequence << kSequenceShift |
                  quorum_.fence().term() % (uint64_t{1} << kSequenceShift));
  return map;
}

Task<> ShardBalancer::PublishMap(proto::ShardMap map) {
  proto::AccessShards request;
  request.set_durability(proto::AccessShards::SYNCED);
  *request.add_records() = MakeMapRecord(kShardMapId, map, context_.loop.GetWallTime());
  const auto stored =
      co_await CallAsync<proto::StreamRecord>(&PositionQuorum::WriteRecord, quorum_, request.records(0));
  if (!stored) co_return ForwardError(stored);
  shards_.AdoptMap(map);
  const Result<> published = co_await AccessAllGroups(request);
  if (!published) co_return published;
  if (shards_.table()->map().version() != map.version())
    co_return MakeError(ErrorCode::kUnavailable, "a group has a later shard map");
  published_table_ = shards_.table();
  co_return {};
}

Task<> ShardBalancer::AccessAllGroups(proto::AccessShards request) {
  google::protobuf::RepeatedPtrField<proto::StreamRecord> records;
  records.Swap(request.mutable_records());
  auto next = records.begin();
  do {
    request.clear_records();
    for (PageBudget budget; next != records.end() && !budget.IsFull(); ++next)
      budget.AddItem((*request.add_records() = std::move(*next)).ByteSizeLong());
    std::vector<Task<QuorumRead>> calls;
    for (const GroupIndex group : ListGroups(context_.cluster)) calls.push_back(shards_.AccessGroup(group, request));
    const auto reads = co_await CollectResults(std::move(calls));
    if (!reads) co_return ForwardError(reads);
  } while (next != records.end());
  co_return {};
}

Task<> ShardBalancer::WaitForMovers(uint64_t version) {
  const std::vector<GroupIndex> groups = ListGroups(context_.cluster);
  for (auto group = groups.begin(); groups == ListGroups(context_.cluster);) {
    if (shards_.table()->map().version() != version) break;
    if (group == groups.end()) co_return {};
    const auto has_finished = co_await HasFinishedMove(context_, shards_, *group, version);
    if (has_finished.value_or(false)) {
      ++group;
    } else {
      co_await SleepFor(context_.loop, kCheckInterval);
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "the groups or the shard map have changed during the move");
}

}  // namespace stripecast
