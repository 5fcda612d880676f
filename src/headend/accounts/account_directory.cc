#include "headend/accounts/account_directory.h"

#include "headend/accounts/shard_entry.h"
#include "headend/streams/move_origin.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using enum ShardConsistency;

// A revocation is in effect without its list of stopped streams, so it does not wait longer for that.
constexpr Duration kRevokedListTimeout = 5s;
// A node may read two files for each id.
constexpr int kMaxReadBatchSize = 64;
// The release of a stream's reservation is on its nodes' disks by then, and its owner has normally copied it.
constexpr Duration kMinRepairAge = 5s;
// An attempt sends nothing while the group is unavailable.
constexpr Duration kMarkRetryDelay = 2s;

proto::AccessShards MakeRevokedStreamSearch(const proto::StreamRecord& revocation) {
  proto::AccessShards request;
  if (!revocation.ticket().account().empty())
    *request.mutable_query() = MakeAccountQuery(revocation.ticket().account());
  request.mutable_query()->set_link_id(revocation.ticket().link_id());
  return request;
}

StreamRecordMap SelectCoveredStreams(const proto::StreamRecord& revocation, const ShardRead& read) {
  RevocationSet set;
  set.AddRecord(revocation);
  StreamRecordMap records = RestoreStreamRecords(read.records);
  std::erase_if(records, [&set](const auto& entry) { return !set.CoversTicket(entry.second.ticket()); });
  return records;
}

void ApplyRevocations(const ShardRead& read, RecordList& records) {
  RevocationSet revocations;
  revocations.AddRecords(read.records);
  for (proto::StreamRecord& record : records) revocations.ApplyToRecord(record);
}

void MarkStale(proto::StreamRecord& record) {
  record.set_may_be_stale(true);
  // Its viewer may have connected since the copy, so it must not rank below an earlier stream of its title.
  record.set_used_epoch(record.ticket().resume_epoch());
}

}  // namespace

Task<> AccountDirectory::CompleteCopiesInGroup(GroupIndex group, std::vector<proto::StreamRecord*> records) {
  std::vector<proto::StreamRecord*> moved_records;
  for (std::span remaining(records); !remaining.empty();) {
    const auto batch = remaining.first(std::min<size_t>(kMaxReadBatchSize, remaining.size()));
    proto::FindStreams request;
    for (const proto::StreamRecord* record : batch) request.add_stream_ids(record->ticket().stream_id());
    Result<QuorumRead> read = QuorumRead();
    if (IsGroupAvailable(context_.cluster, group))
      read = co_await SearchGroup(context_, context_.cluster.FindGroup(group)->config, request);
    if (!read || !read->is_current) {
      for (proto::StreamRecord* record : remaining) MarkStale(*record);
      break;
    }
    remaining = remaining.subspan(batch.size());
    for (proto::StreamRecord* record : batch) {
      const uint64_t copy_epoch = record->ticket().resume_epoch();
      MergeStreamRecord(read->records[GetStreamId(*record)], *record);
      // The copy is from before a move. Each step raises the epoch, so the chain of pointers ends.
      if (record->is_pointer() && record->ticket().resume_epoch() > copy_epoch) {
        moved_records.push_back(record);
        continue;
      }
      const Result<> merged = co_await MergeOriginPosition(context_, *record);
      if (!merged || record->is_pointer() || IsPositionLost(context_.cluster, *record)) {
        MarkStale(*record);
      } else if (!IsStreamActive(*record) && context_.loop.GetWallTime() - GetUpdateTime(*record) > kMinRepairAge) {
        registry_.QueueCopy(*record);
      }
    }
  }
  co_return co_await CompleteCopiesInTheirGroups(std::move(moved_records));
}

Task<> AccountDirectory::CompleteCopiesInTheirGroups(std::vector<proto::StreamRecord*> records) {
  std::map<GroupIndex, std::vector<proto::StreamRecord*>> records_by_group;
  for (proto::StreamRecord* record : records) {
    const GroupIndex group = record->ticket().group();
    const GroupView* view = context_.cluster.IsGroupRemoved(group) ? ResolveGroup(context_.cluster, group) : nullptr;
    records_by_group[view == nullptr ? group : view->config.group()].push_back(record);
  }
  TaskGroup reads;
  for (auto& [group, copies] : records_by_group) reads.AddTask(CompleteCopiesInGroup(group, std::move(copies)));
  co_await reads.WaitForResult();
  co_return {};
}

Task<RecordList> AccountDirectory::CompleteCopies(StreamRecordMap records) {
  std::vector<proto::StreamRecord*> incomplete_records;
  for (auto& [id, record] : records) {
    if (shards_.table() != nullptr && shards_.table()->IsCopyOutdated(record.ticket())) record.set_is_pointer(true);
    if (record.is_pointer() || MayOriginHaveLaterPosition(record)) incomplete_records.push_back(&record);
  }
  co_await CompleteCopiesInTheirGroups(std::move(incomplete_records));
  RecordList streams;
  for (auto& [id, record] : records) {
    ReleaseIfGroupIsRemoved(context_.cluster, record);
    streams.push_back(std::move(record));
  }
  co_return streams;
}

Task<AccountDirectory::StreamList> AccountDirectory::ListStreams(std::string account, bool includes_archive) {
  const ShardIndex shard = GetAccountShard(account);
  proto::AccessShards request;
  *request.mutable_query() = MakeAccountQuery(account);
  request.mutable_query()->set_includes_archive(includes_archive);
  request.add_resident_ids(std::to_underlying(GetRevocationId(/*link_id=*/0, account)));
  request.set_includes_url_revocations(true);
  const auto read = co_await shards_.AccessShard(shard, std::move(request), kCurrent);
  if (const Result<> checked = read->CheckConsistency(kCurrent); !checked) co_return ForwardError(checked);
  StreamList streams{.checked_link_ids = {0}};
  for (const auto& [key, copy] : read->records) {
    for (const uint64_t link_id : {copy.ticket().link_id(), copy.ticket().first_link_id()}) {
      if (GetLinkShard(link_id) == shard) streams.checked_link_ids.insert(link_id);
    }
  }
  auto records = co_await CompleteCopies(RestoreStreamRecords(read->records));
  streams.records = std::move(*records);
  RemoveDuplicateAdmissions(streams.records);
  ApplyRevocations(*read, streams.records);
  co_return streams;
}

Task<AccountDirectory::StreamList> AccountDirectory::ListAllStreams(std::string account) {
  return ListStreams(std::move(account), /*includes_archive=*/true);
}

Task<RecordList> AccountDirectory::ListActiveStreams(std::string account) {
  auto streams = co_await ListStreams(account, /*includes_archive=*/false);
  // A holder that has missed a stream's final copy keeps an earlier one in memory, while the others archive theirs.
  // That matters only if the stream's group cannot correct it.
  if (streams && std::ranges::any_of(streams->records, &proto::StreamRecord::may_be_stale))
    streams = co_await ListStreams(account, /*includes_archive=*/true);
  if (!streams) co_return ForwardError(streams);
  std::erase_if(streams->records, std::not_fn(IsStreamActive));
  auto records = co_await ApplyRemainingRevocations(std::move(*streams));
  if (records) std::erase_if(*records, std::not_fn(IsStreamActive));
  co_return records;
}

Task<RecordList> AccountDirectory::ApplyRemainingRevocations(StreamList streams) {
  std::vector<proto::Ticket> tickets;
  for (const proto::StreamRecord& record : streams.records) {
    const proto::Ticket& ticket = record.ticket();
    if (!streams.checked_link_ids.contains(ticket.link_id()) ||
        !streams.checked_link_ids.contains(ticket.first_link_id())) {
      tickets.push_back(ticket);
    }
  }
  const auto read = co_await registry_.ReadRevocations(tickets);
  if (const Result<> checked = read->CheckConsistency(kRevocations); !checked) co_return ForwardError(checked);
  ApplyRevocations(*read, streams.records);
  co_return std::move(streams.records);
}

Task<int64_t> AccountDirectory::ChooseRevocationTime(std::string account) {
  proto::AccessShards request;
  request.add_resident_ids(std::to_underlying(GetRevocationId(/*link_id=*/0, account)));
  request.add_resident_ids(std::to_underlying(GetAllLinksRevocationId()));
  // That also finds a revocation that failed, and has reached only one of two groups.
  const auto read = co_await shards_.AccessShard(GetAccountShard(account), std::move(request), kAllWrites);
  if (const Result<> checked = read->CheckConsistency(kAvailable); !checked) co_return ForwardError(checked);
  RevocationSet revocations;
  revocations.AddRecords(read->records);
  co_return GetNextRevocationTime(revocations.GetRevocationTime(account), context_.loop.GetWallTime());
}

Task<RecordList> AccountDirectory::RevokeAccess(proto::StreamRecord revocation) {
  // 1. Store it. A grant that this request does not find has yet to be registered, and then finds the revocation.
  SetUpdateTime(context_.loop.GetWallTime(), revocation);
  proto::AccessShards request = MakeRevokedStreamSearch(revocation);
  *request.add_records() = revocation;
  request.set_durability(proto::AccessShards::SYNCED);
  const auto read = co_await shards_.AccessShard(revocation.shard_entry().shard(), std::move(request), kAllWrites);
  Result<> result = read->CheckConsistency(kAllWrites);

  // 2. End the streams in their groups. One that has just stopped may still have a gateway's lease.
  const StreamRecordMap copies = SelectCoveredStreams(revocation, *read);
  std::map<StreamId, Task<proto::StreamRecord>> reconciliations;
  for (const auto& [id, copy] : copies) reconciliations.emplace(id, registry_.ReconcileStream(copy, revocation));
  StreamRecordMap streams;
  for (const auto& [id, reconciliation] : reconciliations) {
    const auto record = co_await reconciliation;
    if (record && record->is_revoked()) streams[id] = *record;
    const proto::StreamRecord& copy = copies.at(id);
    if (record || record.error().code == ErrorCode::kNotFound || !copy.is_pointer()) continue;
    registry_.QueueReconciliation(copy, revocation);
    if (!result) continue;
    const auto latest = co_await ReadCoveredCopy(copy, revocation);
    if (!latest || latest->is_pointer()) result = ForwardError(record);
  }
  if (!result) co_return ForwardError(result);

  // 3. List the stopped ones too.
  std::unique_ptr<Timer> timer;
  const auto expiry = CallAsync([&](Callback<> on_expiry) { timer = context_.loop.CreateTimer(std::move(on_expiry)); });
  timer->StartAfter(kRevokedListTimeout);
  const Task<> search = AddRevokedStreams(revocation, streams, *timer);
  co_await expiry;
  RecordList records;
  for (auto& [id, record] : streams) records.push_back(std::move(record));
  RemoveDuplicateAdmissions(records);
  co_return records;
}

Task<proto::StreamRecord> AccountDirectory::ReadCoveredCopy(proto::StreamRecord copy, proto::StreamRecord revocation) {
  auto latest = co_await registry_.ReadStream(copy.ticket(), /*link_id=*/0, kAllWrites);
  if (!latest) co_return ForwardError(latest);
  if (!latest->completeness) co_return ForwardError(latest->completeness);
  if (GetStreamId(latest->record) == GetStreamId(copy)) MergeStreamRecord(latest->record, copy);
  RevocationSet set;
  set.AddRecord(revocation);
  co_return set.CoversTicket(copy.ticket()) ? std::move(copy) : proto::StreamRecord();
}

Task<> AccountDirectory::AddRevokedStreams(proto::StreamRecord revocation, StreamRecordMap& streams, Timer& timer) {
  proto::AccessShards request = MakeRevokedStreamSearch(revocation);
  request.mutable_query()->set_includes_archive(true);
  const auto read = co_await shards_.AccessShard(revocation.shard_entry().shard(), std::move(request), kAllWrites);
  StreamRecordMap copies = SelectCoveredStreams(revocation, *read);
  std::map<GroupIndex, RecordList> unmarked_copies;
  for (const auto& [id, record] : copies) {
    if (!record.is_revoked() && !streams.contains(id)) unmarked_copies[record.ticket().group()].push_back(record);
  }
  // A stream whose own record is marked stays revoked if the shard is lost. This process may end before an unavailable
  // group returns, so the witness has the revocation until then.
  const bool needs_witness = std::ranges::any_of(
      unmarked_copies, [this](const auto& entry) { return MayGroupReturn(context_.cluster, entry.first); });
  tasks_.AddTask(MarkRevokedStreams(std::move(unmarked_copies), revocation, needs_witness));
  std::optional<Task<>> witness_write;
  if (needs_witness) witness_write = witness_.StoreRevocation(revocation);

  for (auto& [id, record] : copies) {
    // The shard of a URL that has only resumed a stream gets no further copy once another URL has resumed it.
    const proto::Ticket& ticket = record.ticket();
    const uint64_t link_id = revocation.ticket().link_id();
    if (link_id != 0 && ticket.has_first_link_id() && ticket.first_link_id() != link_id && !streams.contains(id)) {
      auto latest = co_await ReadCoveredCopy(record, revocation);
      if (!latest || !latest->has_ticket()) continue;
      record = std::move(*latest);
    }
    record.set_is_revoked(true);
    if (!record.is_pointer()) streams.try_emplace(id, std::move(record));
  }
  if (witness_write) {
    const Task<>& write = *witness_write;
    co_await write;
  }
  timer.StartAfter({});
  co_return {};
}

Task<> AccountDirectory::MarkRevokedStreams(std::map<GroupIndex, RecordList> copies, proto::StreamRecord revocation,
                                            bool is_witnessed) {
  TaskGroup marks;
  for (auto& [group, records] : copies) marks.AddTask(MarkStreamsInGroup(std::move(records), revocation));
  co_await marks.WaitForResult();
  if (is_witnessed) co_await witness_.DeleteRevocation(revocation);
  co_return {};
}

Task<> AccountDirectory::MarkStreamsInGroup(RecordList copies, proto::StreamRecord revocation) {
  const TimePoint deadline = context_.loop.Now() + kRevocationRetention;
  for (auto copy = copies.begin(); copy != copies.end() && context_.loop.Now() < deadline;) {
    const auto marked = co_await registry_.ReconcileStream(*copy, revocation);
    if (marked || (marked.error().code != ErrorCode::kUnavailable && marked.error().code != ErrorCode::kTimeout)) {
      ++copy;
    } else {
      co_await SleepFor(context_.loop, kMarkRetryDelay);
    }
  }
  co_return {};
}

Task<> AccountDirectory::CheckLink(proto::LinkClaims link) {
  std::vector<proto::Ticket> tickets(1);
  tickets[0].set_account(link.account());
  tickets[0].set_link_id(link.link_id());
  tickets[0].set_issue_unix_ms(link.signed_unix_ms());
  const auto read = co_await registry_.ReadRevocations(tickets);
  RevocationSet revocations;
  revocations.AddRecords(read->records);
  if (revocations.CoversLink(tickets[0])) co_return MakeError(ErrorCode::kPermissionDenied, "the URL was revoked");
  co_return read->CheckConsistency(kRevocations);
}

Task<int64_t> AccountDirectory::ChooseSigningTime(proto::LinkClaims link) {
  std::vector<proto::Ticket> tickets(1);
  tickets[0].set_account(link.account());
  tickets[0].set_link_id(link.link_id());
  const auto read = co_await registry_.ReadRevocations(tickets);
  // Only an abandonment revokes all links. Another cluster has that revocation only from a backup, and may otherwise
  // sign a link without an account while its shard is unavailable.
  const bool needs_revocations =
      !link.account().empty() ||
      std::ranges::any_of(context_.cluster.GetCatalogStamp().groups(), &proto::GroupEntry::is_abandoned);
  if (const Result<> checked = read->CheckConsistency(kRevocations); !checked && needs_revocations)
    co_return ForwardError(checked);
  RevocationSet revocations;
  revocations.AddRecords(read->records);
  co_return GetIssueTime(revocations.GetRevocationTime(link.account()), context_.loop.GetWallTime());
}

Task<> AccountDirectory::CheckLinkLimit(uint64_t link_id, std::string account, uint32_t max_count, StreamId stream_id,
                                        std::optional<StreamRecordMap> copies) {
  if (link_id == 0 || max_count == 0) co_return {};
  if (!copies) {
    proto::AccessShards request;
    *request.mutable_query() = MakeLinkQuery(link_id, account);
    const auto read = co_await shards_.AccessShard(GetLinkShard(link_id), std::move(request), kAvailable);
    if (const Result<> checked = read->CheckConsistency(kAvailable); !checked) co_return checked;
    copies = RestoreStreamRecords(read->records);
  }
  const auto is_counted = [&](const proto::StreamRecord& record) {
    return IsStreamActive(record) && !record.may_be_stale() && record.ticket().link_id() == link_id &&
           GetStreamId(record) != stream_id;
  };
  std::erase_if(*copies, [&is_counted](const auto& entry) { return !is_counted(entry.second); });
  if (copies->size() < max_count) co_return {};
  const auto streams = co_await CompleteCopies(std::move(*copies));
  if (std::ranges::count_if(*streams, is_counted) < max_count) co_return {};
  co_return MakeError(ErrorCode::kResourceExhausted, "the URL has {} playbacks, which is its limit; stop one and retry",
                      max_count);
}

}  // namespace stripecast
