#include "headend/accounts/stream_registry.h"

#include "headend/accounts/account_streams.h"
#include "headend/accounts/shard_entry.h"
#include "headend/streams/move_origin.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using enum ShardConsistency;

constexpr Duration kFlushDelay = 500ms;
constexpr Duration kLagMarkRetryDelay = 1s;
constexpr Duration kReconciliationRetryDelay = 1s;
constexpr Duration kMaxReconciliationRetryDelay = 8s;

// Each shard gets all ids, since a revocation that has no shard is in all of them.
void AddRevocationIds(const proto::Ticket& ticket, std::map<ShardIndex, proto::AccessShards>& requests) {
  const std::vector<StreamId> ids = ListRevocationIds(ticket);
  for (const ShardIndex shard : ListShards(ticket)) {
    proto::AccessShards& request = requests[shard];
    for (const StreamId id : ids) {
      if (std::ranges::count(request.resident_ids(), std::to_underlying(id)) == 0)
        request.add_resident_ids(std::to_underlying(id));
    }
  }
}

}  // namespace

bool IsFinalState(const ClusterView& cluster, const proto::StreamRecord& record) {
  return !IsStreamActive(record) && ListUnfencedOrigins(cluster, record).empty();
}

StreamRegistry::StreamRegistry(StreamContext context, ShardClient& shards, ShardWitness& witness, StreamRouter& router)
    : context_(context),
      shards_(shards),
      witness_(witness),
      router_(router),
      flush_timer_(context.loop.CreateTimer([this] { FlushCopies(); })) {}

Task<ShardRead> StreamRegistry::AccessShards(std::map<ShardIndex, proto::AccessShards> requests,
                                             ShardConsistency consistency) {
  std::vector<Task<ShardRead>> calls;
  for (auto& [shard, request] : requests) calls.push_back(shards_.AccessShard(shard, std::move(request), consistency));
  ShardRead result;
  for (const Task<ShardRead>& call : calls) {
    auto read = co_await call;
    for (const auto& [key, record] : result.records) MergeStreamRecord(record, read->records[key]);
    result.records = std::move(read->records);
    result.is_replicated &= read->is_replicated && read->consistency != kNone;
    if (read->consistency >= result.consistency) continue;
    result.consistency = read->consistency;
    result.cause = std::move(read->cause);
  }
  co_return result;
}

Task<ShardRead> StreamRegistry::ReadRevocations(const std::vector<proto::Ticket>& tickets) {
  std::map<ShardIndex, proto::AccessShards> requests;
  for (proto::Ticket ticket : tickets) {
    ticket.clear_stream_id();
    AddRevocationIds(ticket, requests);
  }
  return AccessShards(std::move(requests), kRevocations);
}

Task<StreamRegistry::StreamCopy> StreamRegistry::ReadStream(proto::Ticket ticket, uint64_t link_id,
                                                            ShardConsistency consistency) {
  const StreamId id{ticket.stream_id()};
  std::map<ShardIndex, proto::AccessShards> requests;
  AddRevocationIds(ticket, requests);
  if (link_id != 0 && link_id != ticket.link_id()) {
    ticket.set_link_id(link_id);
    AddRevocationIds(ticket, requests);
  }
  if (id != StreamId{}) *requests[GetStreamShard(id)].mutable_query() = MakeStreamQuery(ticket);
  const auto read = co_await AccessShards(std::move(requests), consistency);
  if (const Result<> checked = read->CheckConsistency(kAvailable); !checked) co_return ForwardError(checked);
  StreamCopy copy{.completeness = read->CheckConsistency(consistency),
                  .has_all_writes = read->consistency >= kAllWrites};
  copy.revocations.AddRecords(read->records);
  // An idempotency key's stream of an earlier release has a home group in its id.
  for (auto& [found_id, record] : RestoreStreamRecords(read->records)) {
    if (found_id == id || (!GetHomeGroup(id) && !copy.record.has_ticket())) copy.record = std::move(record);
  }
  if (copy.record.has_ticket() && shards_.table()->IsCopyOutdated(copy.record.ticket()))
    copy.record.set_is_pointer(true);
  co_return copy;
}

Task<ShardRead> StreamRegistry::AccessKeyShard(ShardIndex shard, proto::AccessShards request) {
  const ClusterView& cluster = context_.cluster;
  const auto list_holders_except = [&](const HolderList& excluded_groups) {
    HolderList groups;
    for (const GroupIndex group : shards_.table()->ListHolders(shard)) {
      if (!cluster.IsGroupRemoved(group) && std::ranges::count(excluded_groups, group) == 0) groups.push_back(group);
    }
    return groups;
  };
  // A mark costs a later copy of all records, so the request waits for a holder that is merely slow.
  const auto is_available = std::bind_front(IsGroupAvailable, std::cref(cluster));
  ShardConsistency consistency = std::ranges::all_of(list_holders_except({}), is_available) ? kAllWrites : kAvailable;
  // A mark must follow a write, so that the copy which clears it has the record. It must precede a read, because the
  // answering group's own mark may have been cleared since an earlier one.
  for (HolderList marked_groups;; consistency = kAvailable) {
    auto read = co_await shards_.AccessShard(shard, request, consistency);
    if (const Result<> checked = read->CheckConsistency(kAvailable); !checked) co_return ForwardError(checked);
    const HolderList missing_groups = list_holders_except(read->answering_groups);
    if (read->consistency >= kAllWrites || missing_groups.empty() || missing_groups == marked_groups) co_return read;
    const Result<> marked = co_await witness_.MarkLaggingGroups(read->answering_groups, missing_groups);
    if (!marked) co_return ForwardError(marked);
    if (!request.records().empty()) co_return read;
    marked_groups = missing_groups;
  }
}

Task<StreamRegistry::StreamCopy> StreamRegistry::ReadKeyStream(proto::Ticket ticket, uint64_t link_id) {
  auto copy = co_await ReadStream(ticket, link_id, kRevocations);
  if (!copy || copy->has_all_writes || !shards_.table()->HasTwoMembers()) co_return copy;
  const StreamId id{ticket.stream_id()};
  proto::AccessShards request;
  *request.mutable_query() = MakeStreamQuery(ticket);
  const auto read = co_await AccessKeyShard(GetStreamShard(id), std::move(request));
  if (!read) co_return ForwardError(read);
  if (auto found = RestoreStreamRecords(read->records).extract(id)) copy->record = std::move(found.mapped());
  // The other group may have resumed the stream since the copy became final.
  copy->completeness = read->CheckConsistency(kAllWrites);
  co_return copy;
}

Task<> StreamRegistry::ConfirmKeyStream(proto::StreamRecord record) {
  if (!shards_.table()->HasTwoMembers()) co_return {};
  const ShardIndex shard = GetStreamShard(GetStreamId(record));
  proto::AccessShards request;
  *request.add_records() = MakeShardEntry(std::move(record), shard);
  request.set_durability(proto::AccessShards::SYNCED);
  const auto written = co_await AccessKeyShard(shard, std::move(request));
  co_return written ? Result<>() : ForwardError(written);
}

Task<StreamRegistry::StreamCopy> StreamRegistry::ReadLink(proto::Ticket ticket) {
  std::map<ShardIndex, proto::AccessShards> requests;
  AddRevocationIds(ticket, requests);
  *requests[GetLinkShard(ticket.link_id())].mutable_query() = MakeLinkQuery(ticket.link_id(), ticket.account());
  const auto read = co_await AccessShards(std::move(requests), kRevocations);
  if (const Result<> checked = read->CheckConsistency(kAvailable); !checked) co_return ForwardError(checked);
  StreamCopy copy{.completeness = read->CheckConsistency(kRevocations),
                  .link_streams = RestoreStreamRecords(read->records)};
  copy.revocations.AddRecords(read->records);
  co_return copy;
}

Task<StreamRegistry::StreamCopy> StreamRegistry::FindStream(StreamId id, uint64_t link_id,
                                                            ShardConsistency consistency) {
  proto::AccessShards request;
  request.mutable_query()->set_stream_id(std::to_underlying(id));
  request.mutable_query()->set_includes_archive(true);
  const auto read = co_await shards_.AccessShard(GetStreamShard(id), std::move(request), consistency);
  StreamRecordMap records = RestoreStreamRecords(read->records);
  if (records.contains(id)) co_return co_await ReadStream(records[id].ticket(), link_id, consistency);
  co_return StreamCopy{.completeness = read->CheckConsistency(consistency)};
}

Task<StreamRegistry::Registration> StreamRegistry::RegisterStream(proto::StreamRecord record) {
  const proto::Ticket& ticket = record.ticket();
  const bool is_limited = record.viewer().max_streams() != 0 && IsStreamActive(record);
  std::map<ShardIndex, proto::AccessShards> requests;
  AddRevocationIds(ticket, requests);
  for (auto& [shard, request] : requests) {
    *request.add_records() = MakeShardEntry(record, shard);
    request.set_durability(proto::AccessShards::SYNCED);
  }
  if (is_limited) *requests[GetAccountShard(ticket.account())].mutable_query() = MakeAccountQuery(ticket.account());
  // A revocation that only one of two members has needs etcd, so it waits for one that is merely slow.
  const bool awaits_both = record.is_revoked() && shards_.table() != nullptr && shards_.table()->HasTwoMembers() &&
                           ListUnavailableMembers().empty();
  const ShardConsistency consistency = awaits_both ? kAllWrites : kAvailable;
  const auto read = co_await AccessShards(std::move(requests), consistency);
  if (const Result<> checked = read->CheckConsistency(kAvailable); !checked) co_return ForwardError(checked);
  // The other member has a final copy, which this write outdates. If etcd fails, the stream's next copy marks it.
  const bool outdates_copy = record.final_copy_epoch() != 0 && !read->is_replicated;
  if (const HolderList groups = ListUnavailableMembers();
      outdates_copy && !groups.empty() && context_.cluster.IsMetadataAvailable()) {
    co_await witness_.MarkLaggingGroups(HolderList(), groups);
  }

  // The answers have the copies as they were before the write.
  StreamRecordMap copies = RestoreStreamRecords(read->records);
  proto::StreamRecord& stored = copies[GetStreamId(record)];
  RevocationSet revocations;
  revocations.AddRecords(read->records);
  Registration registration{.is_revoked = stored.is_revoked() || revocations.CoversTicket(ticket),
                            .is_replicated = read->is_replicated};
  if (stored.ticket().resume_epoch() > ticket.resume_epoch()) {
    registration.later_copy = stored;
  } else if (stored.is_pointer() && stored.ticket().group() != ticket.group() &&
             stored.ticket().resume_epoch() > record.final_copy_epoch()) {
    registration.earlier_copy = stored;
  }
  stored = record;
  RecordList streams;
  for (auto& [id, copy] : copies) streams.push_back(std::move(copy));
  registration.may_exceed_limit = is_limited && (read->consistency < kAllWrites || MayExceedLimit(streams));
  co_return registration;
}

Task<> StreamRegistry::WitnessRevocation(const proto::StreamRecord& record) {
  const proto::StreamRecord entry = MakeShardEntry(record, GetStreamShard(GetStreamId(record)));
  witnessed_keys_.insert(GetStreamId(entry));
  const Result<> stored = co_await witness_.StoreRevocation(entry);
  if (stored) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "stream {} is revoked in only one of two groups, and etcd cannot record that: {}; retry",
                      FormatId(StreamId{entry.shard_entry().stream_id()}), stored.error().message);
}

std::vector<GroupIndex> StreamRegistry::ListHolders(const proto::Ticket& ticket) const {
  std::vector<GroupIndex> groups;
  if (shards_.table() == nullptr) return groups;
  for (const ShardIndex shard : ListShards(ticket))
    std::ranges::copy(shards_.table()->ListHolders(shard), std::back_inserter(groups));
  return groups;
}

HolderList StreamRegistry::ListUnavailableMembers() const {
  HolderList groups;
  if (shards_.table() == nullptr || !shards_.table()->HasTwoMembers()) return groups;
  const proto::ShardMap& map = shards_.table()->map();
  std::ranges::copy_if(map.groups_size() == 2 ? map.groups() : map.next_groups(), std::back_inserter(groups),
                       std::bind_front(MayGroupReturn, std::cref(context_.cluster)));
  return groups;
}

Task<> StreamRegistry::MarkLaggingGroups() {
  while (!lagging_groups_.empty()) {
    const HolderList groups(lagging_groups_.begin(), lagging_groups_.end());
    lagging_groups_.clear();
    const Result<> marked = co_await witness_.MarkLaggingGroups(HolderList(), groups);
    if (marked) continue;
    lagging_groups_.insert(groups.begin(), groups.end());
    co_await SleepFor(context_.loop, kLagMarkRetryDelay);
  }
  co_return {};
}

void StreamRegistry::QueueCopy(const proto::StreamRecord& record, Callback<bool> done) {
  const bool is_final = IsFinalState(context_.cluster, record);
  CopyBatch& batch = is_final ? final_copies_ : other_copies_;
  std::set<ShardIndex> shards = ListShards(record.ticket());
  for (const ShardIndex shard : shards) {
    const proto::StreamRecord entry = MakeShardEntry(record, shard, is_final);
    MergeStreamRecord(entry, batch.entries[GetStreamId(entry)]);
  }
  if (done) batch.callbacks.emplace_back(std::move(shards), std::move(done));
  if (batch.entries.size() >= PageBudget::kMaxItemCount) return FlushCopies();
  if (!flush_timer_->IsRunning()) flush_timer_->StartAfter(kFlushDelay);
}

void StreamRegistry::FlushCopies() {
  if (!final_copies_.entries.empty())
    tasks_.AddTask(WriteCopies(std::exchange(final_copies_, {}), proto::AccessShards::SYNCED));
  if (!other_copies_.entries.empty())
    tasks_.AddTask(WriteCopies(std::exchange(other_copies_, {}), proto::AccessShards::DEFERRED));
}

Task<> StreamRegistry::WriteCopies(CopyBatch batch, proto::AccessShards::Durability durability) {
  const auto written = co_await shards_.WriteRecords(batch.entries, durability);
  const auto is_replicated = [&](ShardIndex shard) {
    return written->table != nullptr && written->table->IsReplicated(context_.cluster, shard, written->answers);
  };
  for (auto& [shards, done] : batch.callbacks) done(std::ranges::all_of(shards, is_replicated));
  const auto has_stored = [](const auto& answer) { return answer.second != kNone; };
  for (const GroupIndex group : ListUnavailableMembers()) {
    const auto answer = written->answers.find(group);
    if (std::ranges::any_of(written->answers, has_stored) && (answer == written->answers.end() || !has_stored(*answer)))
      lagging_groups_.insert(group);
  }
  if (lag_marks_.running_count() == 0) lag_marks_.AddTask(MarkLaggingGroups());

  RevocationSet revocations;
  revocations.AddRecords(written->records);
  for (const auto& [key, entry] : batch.entries) {
    if (entry.is_revoked() && is_replicated(entry.shard_entry().shard()) && witnessed_keys_.erase(key) > 0)
      tasks_.AddTask(witness_.DeleteRevocation(entry));
    if (IsFinalCopy(entry) || entry.is_revoked()) continue;
    const auto stored = written->records.find(key);
    const bool is_superseded =
        stored != written->records.end() &&
        (stored->second.is_revoked() || (stored->second.ticket().resume_epoch() > entry.ticket().resume_epoch() &&
                                         stored->second.ticket().group() != entry.ticket().group()));
    if (is_superseded || revocations.CoversTicket(entry.ticket())) QueueReconciliation(RestoreStreamRecord(entry));
  }
  co_return {};
}

Task<proto::StreamRecord> StreamRegistry::ReconcileStream(const proto::StreamRecord& copy,
                                                          const proto::StreamRecord& revocation) {
  const GroupIndex group = copy.ticket().group();
  if (!context_.cluster.IsGroupRemoved(group) && !IsGroupAvailable(context_.cluster, group)) {
    co_return MakeError(ErrorCode::kUnavailable, "stream {} is in group {}, which is unavailable",
                        FormatId(GetStreamId(copy)), group);
  }
  proto::StreamOperation operation;
  operation.set_stream_id(copy.ticket().stream_id());
  *operation.mutable_reconcile() = revocation;
  co_return co_await router_.SendOperation(group, std::move(operation));
}

void StreamRegistry::QueueReconciliation(const proto::StreamRecord& copy, const proto::StreamRecord& revocation) {
  tasks_.AddTask(RetryReconciliation(copy, revocation));
}

// After an outage of kCopyInterval, all of a group's streams are due to be copied.
Task<> StreamRegistry::RetryReconciliation(proto::StreamRecord copy, proto::StreamRecord revocation) {
  const TimePoint deadline = context_.loop.Now() + kCopyInterval + kMaxReconciliationRetryDelay;
  for (Duration delay = kReconciliationRetryDelay; context_.loop.Now() < deadline;) {
    const bool is_sent = IsGroupAvailable(context_.cluster, copy.ticket().group());
    const auto reconciled = co_await ReconcileStream(copy, revocation);
    if (reconciled || reconciled.error().code == ErrorCode::kNotFound) break;
    co_await SleepFor(context_.loop, delay);
    if (is_sent) delay = std::min(2 * delay, kMaxReconciliationRetryDelay);
  }
  co_return {};
}

Task<proto::StreamRecord> StreamRegistry::SendOperation(StreamId id, proto::StreamOperation operation) {
  const auto group = co_await ChooseCoordinator(id, operation);
  if (!group) co_return ForwardError(group);
  operation.set_stream_id(std::to_underlying(id));
  co_return co_await router_.SendOperation(*group, std::move(operation));
}

Task<> StreamRegistry::ConfirmShardsAreBuilt() {
  co_await shards_.WaitForMap(kAllWrites);
  if (shards_.table() != nullptr && !shards_.table()->map().is_rebuilding()) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "the account shards are being built, which needs every group; retry");
}

Task<GroupIndex> StreamRegistry::ChooseCoordinator(StreamId id, const proto::StreamOperation& operation) {
  const ClusterView& cluster = context_.cluster;
  const std::optional<GroupIndex> home_group = GetHomeGroup(id);
  // A restored stream's home group may never have existed here, which only etcd can confirm. Its shard has a copy.
  if (home_group && IsGroupKnown(cluster, *home_group)) {
    const GroupView* view = ResolveGroup(cluster, *home_group);
    if (view == nullptr || CanPerformOperation(cluster, view->config.group(), operation)) co_return *home_group;
  }
  co_await shards_.WaitForMap(kAvailable);
  if (shards_.table() != nullptr) {
    for (const GroupIndex holder : shards_.table()->ChooseQuorum(cluster, GetStreamShard(id))) {
      if (CanPerformOperation(cluster, holder, operation)) co_return holder;
    }
  }
  if (home_group) co_return *home_group;
  co_return MakeError(ErrorCode::kUnavailable, "no group of the account shard of stream {} is available", FormatId(id));
}

}  // namespace stripecast
