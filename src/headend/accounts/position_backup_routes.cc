#include "headend/accounts/position_backup_routes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "base/task_completion.h"
#include "headend/accounts/account_streams.h"
#include "headend/accounts/position_backup.pb.h"
#include "headend/accounts/record_transfer.h"
#include "headend/accounts/shard_entry.h"
#include "headend/admission/replica_choice.h"

namespace stripecast {
namespace {

// A page ends after this many rounds of requests to its group's nodes, or with the round that reaches this size.
constexpr int kPageRoundCount = 8;
constexpr size_t kPageByteCount = 2 << 20;

std::vector<SlotIndex> ListUnsuspectedSlots(const GroupView& group) {
  std::vector<SlotIndex> slots;
  for (int slot = 0; slot < group.config.slots_size(); ++slot) {
    if (!HasSlot(group.suspected_slots, slot)) slots.push_back(slot);
  }
  return slots;
}

// `groups` lets the client notice a removal between two pages, which may move records into a group that it has read.
Result<Json> MakePage(const ClusterView& cluster, const proto::PositionBatch& batch, uint64_t next_cursor) {
  Json page = {{"batch", absl::Base64Escape(batch.SerializeAsString())}, {"groups", Json::array()}};
  for (const auto& [index, group] : cluster.GetGroups()) page["groups"].push_back(index);
  const bool is_last = cluster.GetGroups().lower_bound(next_cursor / kEndCursor) == cluster.GetGroups().end();
  page["next_cursor"] = is_last ? 0 : next_cursor;
  return Result<Json>(std::in_place, std::move(page));
}

Result<proto::PositionBatch> ParseBatch(const ApiCall& call) {
  const auto text = call.GetField<std::string>("batch");
  if (!text) return ForwardError(text);
  const auto is_stream = [](const proto::StreamRecord& record) {
    return GetStreamId(record) > kShardMapId && record.ticket().resume_epoch() != 0 && !record.has_shard_entry() &&
           !record.has_shard_map() && !IsLinkRevocation(record);
  };
  proto::PositionBatch batch;
  std::string bytes;
  if (absl::Base64Unescape(*text, &bytes) && batch.ParseFromString(bytes) &&
      std::ranges::all_of(batch.records(), is_stream)) {
    return batch;
  }
  return MakeError(ErrorCode::kInvalidArgument, "\"batch\" is not a batch of streams as GET /v1/positions returns it");
}

// Returns the group at which a request for the stream looks first.
GroupIndex ChooseGroup(const ClusterView& cluster, const ShardTable& table, StreamId id) {
  const GroupIndex group = GetHomeGroup(id).value_or(table.ListHolders(GetStreamShard(id)).front());
  return ResolveGroup(cluster, group)->config.group();
}

}  // namespace

proto::StreamRecord MakeRestoredRecord(proto::StreamRecord saved, const proto::TitleRecord& title, GroupIndex group) {
  proto::Ticket& ticket = *saved.mutable_ticket();
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  const PositionVersion position_version = GetPositionVersion(saved);
  const bool has_same_id = ticket.title_id() == title.title_id();
  const uint64_t epoch = has_same_id ? std::max<uint64_t>(ticket.resume_epoch() - 1, 1) : ticket.resume_epoch() + 1;
  // A reservation pins its replica, so a ticket whose replica is gone has none.
  const bool has_lost_replica =
      ticket.replica_id() != 0 && FindReplica(title, ReplicaId{ticket.replica_id()}) == nullptr;
  saved.set_released_epoch(std::max({saved.released_epoch(), epoch, has_lost_replica ? ticket.resume_epoch() : 0}));
  saved.mutable_viewer()->set_start_epoch(GetStartEpoch(saved));
  // The saved epoch follows the commands of the backup's cluster, and the title's next revocation here must cover it.
  saved.mutable_viewer()->set_min_revocation_epoch(
      std::min(GetMinRevocationEpoch(saved), title.rights().revocation_epoch() + 1));
  saved.mutable_viewer()->clear_ticket_epoch();
  saved.mutable_viewer()->clear_move_origin();
  saved.clear_origins();
  ticket.set_resume_epoch(epoch);
  // The restore writes the shards' final copies itself.
  saved.set_final_copy_epoch(epoch);
  saved.set_has_revoked_copy(saved.is_revoked());
  saved.set_viewer_epoch(std::min(saved.viewer_epoch(), epoch));
  SetPositionVersion(position_version, saved);
  saved.clear_is_pointer();
  saved.clear_may_be_stale();

  ticket.set_group(group);
  ticket.set_title_id(title.title_id());
  if (!has_same_id) ticket.set_title_version(version.version());
  ticket.clear_replica_id();
  ticket.clear_audio_replica_id();
  ticket.clear_seed();
  ticket.clear_lower_renditions();
  // The rendition is an index in the ticket's revision.
  if (!has_same_id || FindRevision(version, ticket.track_revision()) == nullptr) {
    if (std::cmp_greater_equal(ticket.rendition(), version.renditions_size())) ticket.set_rendition(0);
    ticket.clear_track_revision();
    ticket.clear_track_mask();
  }
  return saved;
}

PositionBackupRoutes::PositionBackupRoutes(HeadendContext headend, StreamContext context, ShardClient& shards,
                                           StreamRouter& router, PeerMonitor& peers)
    : context_(context), shards_(shards), router_(router), peers_(peers) {
  const auto add_route = [&](const char* method, const ApiEndpoint& endpoint, auto handler) {
    headend.api.AddRoute(method, endpoint, Role::kAdmin, [handler, this](const ApiCall& call) {
      calls_.AddTask(ReportCompletion(std::invoke(handler, this, call), [call](Result<Json> response) {
        response ? call.Reply(std::move(*response)) : call.Fail(ForwardError(response));
      }));
    });
  };
  add_route("GET", {"/v1/positions", {}, {"cursor"}}, &PositionBackupRoutes::ListPositions);
  add_route("POST", {"/v1/positions", {"batch", "import_id", "is_for_shards"}},
            &PositionBackupRoutes::RestorePositions);
}

// The groups are read in turn, so a stream can move from an unread group into one that has been read. The group that it
// has left keeps a pointer with its state at the move. A page therefore has pointers too, and the client merges them.
std::optional<proto::StreamRecord> PositionBackupRoutes::SelectRecord(proto::StreamRecord stored) const {
  if (stored.ticket().resume_epoch() == 0) return std::nullopt;
  if (!stored.has_shard_entry()) return stored;
  // Only the account shards have the streams of an abandoned group.
  if (!IsShardCopy(stored) || !IsGroupAbandoned(context_.cluster, stored.ticket().group())) return std::nullopt;
  return RestoreStreamRecord(std::move(stored));
}

// A cursor is a group's index times kEndCursor, plus a KeyCursor.
Task<Json> PositionBackupRoutes::ListPositions(ApiCall call) {
  uint64_t cursor = 0;
  if (const std::string text = call.GetParameter("cursor");
      !text.empty() && (!absl::SimpleAtoi(text, &cursor) || !std::in_range<GroupIndex>(cursor / kEndCursor)))
    co_return MakeError(ErrorCode::kInvalidArgument, "the parameter \"cursor\" must be the next_cursor of a page");
  const Result<> confirmed = co_await router_.ConfirmCatalog();
  if (!confirmed) co_return ForwardError(confirmed);
  proto::PositionBatch batch;
  const auto next = context_.cluster.GetGroups().lower_bound(cursor / kEndCursor);
  if (next == context_.cluster.GetGroups().end()) co_return MakePage(context_.cluster, batch, cursor);
  const GroupIndex group = next->first;
  const KeyRange range{.begin = std::max(cursor, group * kEndCursor) % kEndCursor};
  GroupScan scan(context_, next->second.config, ListUnsuspectedSlots(next->second), range);

  std::set<uint64_t> title_ids;
  size_t byte_count = 0;
  for (int count = 0; !scan.IsFinished() && count < kPageRoundCount && byte_count < kPageByteCount; ++count) {
    auto records = co_await scan.ReadRecords();
    if (!records) co_return ForwardError(records);
    for (auto& [key, stored] : *records) {
      std::optional<proto::StreamRecord> record = SelectRecord(std::move(stored));
      if (!record) continue;
      const proto::TitleRecord* title = context_.catalog.FindById(TitleId{record->ticket().title_id()});
      if (title == nullptr || GetNamedVersion(*title) == 0 || IsOfDeletedFilm(*title, record->ticket())) continue;
      record->set_position_us(LimitToCurrentVersion(*title, *record).count());
      if (GetMinRevocationEpoch(*record) <= title->rights().revocation_epoch()) record->set_is_revoked(true);
      byte_count += (*batch.add_records() = std::move(*record)).ByteSizeLong();
      if (!title_ids.insert(title->title_id()).second) continue;
      proto::PositionBatch::Title& entry = *batch.add_titles();
      entry.set_title_id(title->title_id());
      entry.set_name(title->name());
      entry.set_first_version(title->first_version());
    }
  }
  co_return MakePage(context_.cluster, batch, (group * kEndCursor) + scan.next_cursor());
}

// The records and their copies in the shards have unrelated buckets. Separate requests let the client sort each kind,
// so that a node rewrites each file once.
Task<Json> PositionBackupRoutes::RestorePositions(ApiCall call) {
  const auto batch = ParseBatch(call);
  const auto import_id = call.GetField<uint64_t>("import_id");
  const auto is_for_shards = call.GetField<bool>("is_for_shards");
  if (!batch) co_return ForwardError(batch);
  if (!import_id) co_return ForwardError(import_id);
  if (!is_for_shards) co_return ForwardError(is_for_shards);
  Result<> result = co_await router_.ConfirmCatalog();
  if (!result) co_return ForwardError(result);
  co_await shards_.WaitForMap(ShardConsistency::kAllWrites);
  const std::shared_ptr<const ShardTable> table = shards_.table();
  if (table == nullptr || table->map().is_rebuilding() || context_.cluster.GetGroups().empty())
    co_return MakeError(ErrorCode::kUnavailable, "the account shards are being built, which needs every group; retry");

  // 1. Assign each record to a title and to its groups.
  std::map<uint64_t, const proto::TitleRecord*> titles;
  for (const proto::PositionBatch::Title& entry : batch->titles())
    titles[entry.title_id()] = context_.catalog.LookUpTitle(entry.name()).value_or(nullptr);
  RecordsByGroup batches;
  size_t restored_count = 0;
  uint64_t last_start_epoch = 0;
  for (const proto::StreamRecord& saved : batch->records()) {
    const proto::TitleRecord* title = titles[saved.ticket().title_id()];
    if (title == nullptr || context_.loop.GetWallTime() - GetUpdateTime(saved) > kPositionRetention) continue;
    if (title->title_id() == saved.ticket().title_id() && IsOfDeletedFilm(*title, saved.ticket())) continue;
    // The clock of the saved cluster may have been ahead. Later starts and limit checks must outrank its values.
    last_start_epoch = std::max({last_start_epoch, GetStartEpoch(saved), saved.limit_ballot()});
    ++restored_count;
    const StreamId id = GetStreamId(saved);
    const GroupIndex group = ChooseGroup(context_.cluster, *table, id);
    const proto::StreamRecord record = MakeRestoredRecord(saved, *title, group);
    if (!*is_for_shards) {
      MergeStreamRecord(record, batches[group][id]);
      continue;
    }
    for (const ShardIndex shard : ListShards(record.ticket())) {
      const proto::StreamRecord entry = MakeShardEntry(record, shard, /*is_final=*/true);
      for (const GroupIndex holder : table->ListHolders(shard))
        MergeStreamRecord(entry, batches[holder][GetStreamId(entry)]);
    }
  }
  peers_.ObserveStartEpoch(last_start_epoch);

  // 2. Store them. A move of shards that has scanned a group before that has left its map there.
  std::vector<GroupIndex> groups;
  for (const auto& [group, records] : batches) groups.push_back(group);
  result = co_await ImportRecords(context_, *import_id, std::move(batches));
  if (!result) co_return ForwardError(result);
  for (const GroupIndex group : groups) {
    const auto read = co_await shards_.AccessGroup(group, proto::AccessShards());
    if (!read) co_return ForwardError(read);
  }
  if (table != shards_.table()) co_return MakeError(ErrorCode::kUnavailable, "the shard map has just changed; retry");
  Json response;
  response["restored_count"] = restored_count;
  co_return Result<Json>(std::in_place, std::move(response));
}

}  // namespace stripecast
