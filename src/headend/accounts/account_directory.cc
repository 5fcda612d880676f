#include "headend/accounts/account_directory.h"

#include "headend/streams/stream_id.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

// A revocation is in effect without its list of stopped streams, so it does not wait longer for that.
constexpr Duration kRevokedListTimeout = 5s;
constexpr Duration kRevocationRetryDelay = 500ms;

proto::FindStreams MakeSearch(const proto::StreamRecord& revocation) {
  proto::FindStreams request;
  request.set_account(revocation.ticket().account());
  request.set_link_id(revocation.ticket().link_id());
  return request;
}

// Keeps the streams that `revocation` covers, and marks them as revoked.
void KeepCoveredStreams(const proto::StreamRecord& revocation, RecordList& records) {
  RevocationSet set;
  set.AddRecord(revocation);
  std::erase_if(records, [&set](const proto::StreamRecord& record) { return !set.CoversTicket(record.ticket()); });
  for (proto::StreamRecord& record : records) record.set_is_revoked(true);
}

}  // namespace

Task<SearchResult> AccountDirectory::ConfirmActiveStreams(RecordList records, uint64_t limit_ballot) {
  std::vector<Task<proto::StreamRecord>> lookups;
  Operation operation;
  operation.mutable_look_up()->set_limit_ballot(limit_ballot);
  for (const proto::StreamRecord& record : records) {
    operation.set_stream_id(record.ticket().stream_id());
    lookups.push_back(router_.SendOperation(record.ticket().group(), operation));
  }
  SearchResult result;
  for (size_t index = 0; index < records.size(); ++index) {
    const Task<proto::StreamRecord>& lookup = lookups[index];
    const auto current = co_await lookup;
    if (!current && current.error().code == ErrorCode::kNotFound) continue;
    if (!current) result.completeness = ForwardError(current);
    if (!current || IsStreamActive(*current)) result.streams.push_back(current.value_or(records[index]));
  }
  SortByLatestStart(result.streams);
  co_return result;
}

// After a loss of etcd, the cluster's view may lack groups.
Task<> AccountDirectory::ConfirmGroups() {
  if (context_.cluster.IsLoaded() && context_.catalog.CheckComplete()) co_return {};
  co_return co_await router_.ConfirmCatalog();
}

Task<RecordList> AccountDirectory::FindStreams(proto::FindStreams request) {
  const Result<> confirmed = co_await ConfirmGroups();
  if (!confirmed) co_return ForwardError(confirmed);
  auto found = co_await SearchGroups(context_, request);
  if (!found->completeness) co_return ForwardError(found->completeness);
  if (!request.includes_archive()) found = co_await ConfirmActiveStreams(std::move(found->streams));
  if (!found->completeness) {
    // An owner has not answered. The copy in memory may be a pointer, or precede a state that has been archived.
    proto::FindStreams lookup;
    lookup.set_includes_archive(true);
    for (const proto::StreamRecord& record : found->streams) lookup.add_stream_ids(record.ticket().stream_id());
    found = co_await SearchGroups(context_, lookup);
    if (!found->completeness) co_return ForwardError(found->completeness);
  }
  std::set<StreamId> revocation_ids;
  for (const proto::StreamRecord& record : found->streams) {
    for (const StreamId id : ListRevocationIds(record.ticket())) revocation_ids.insert(id);
  }
  const std::vector<StreamId> id_list(revocation_ids.begin(), revocation_ids.end());
  const auto revocations = co_await ReadRevocationSet(id_list);
  if (!revocations) co_return ForwardError(revocations);
  for (proto::StreamRecord& record : found->streams) revocations->ApplyToRecord(record);
  RemoveDuplicateAdmissions(found->streams);
  if (!request.includes_archive()) std::erase_if(found->streams, std::not_fn(IsStreamActive));
  // etcd may have been lost meanwhile.
  const Result<> reconfirmed = co_await ConfirmGroups();
  if (!reconfirmed) co_return ForwardError(reconfirmed);
  co_return std::move(found->streams);
}

Task<RevocationSet> AccountDirectory::ReadRevocationSet(std::vector<StreamId> ids) {
  RevocationSet set;
  if (ids.empty()) co_return set;
  const auto records = co_await ReadRevocations(context_, std::move(ids));
  if (!records) co_return ForwardError(records);
  set.AddRecords(*records);
  co_return set;
}

Task<> AccountDirectory::RevokeStream(proto::StreamRecord record, uint64_t limit_ballot) {
  Operation operation;
  operation.set_stream_id(record.ticket().stream_id());
  operation.mutable_revoke()->set_limit_ballot(limit_ballot);
  const auto revoked = co_await router_.SendOperation(record.ticket().group(), operation);
  co_return revoked ? Result<>() : ForwardError(revoked);
}

Task<> AccountDirectory::RevokeStreams(RecordList records, uint64_t limit_ballot) {
  std::vector<Task<>> revocations;
  for (proto::StreamRecord& record : records) revocations.push_back(RevokeStream(std::move(record), limit_ballot));
  Result<> result;
  for (const Task<>& revocation : revocations) {
    const Result<> revoked = co_await revocation;
    if (!revoked && revoked.error().code != ErrorCode::kNotFound) result = revoked;
  }
  co_return result;
}

// Every group is asked, since a revocation that failed may have reached only some.
Task<int64_t> AccountDirectory::ChooseRevocationTime(std::string account) {
  proto::FindStreams request;
  request.add_stream_ids(std::to_underlying(GetRevocationId(/*link_id=*/0, account)));
  request.add_stream_ids(std::to_underlying(GetAllLinksRevocationId()));
  std::vector<Task<QuorumRead>> searches;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    searches.push_back(SearchGroup(context_, group.config, request));
  }
  RevocationSet set;
  Result<> result = MakeError(ErrorCode::kUnavailable, "this head-end has not read any group from etcd yet");
  for (const Task<QuorumRead>& search : searches) {
    const auto read = co_await search;
    if (read) set.AddRecords(read->records);
    if (!result) result = read ? Result<>() : ForwardError(read);
  }
  if (!result) co_return ForwardError(result);
  co_return GetNextRevocationTime(set.GetRevocationTime(account), context_.loop.GetWallTime());
}

Task<RecordList> AccountDirectory::RevokeAccess(proto::FindStreams request, int64_t revocation_unix_ms) {
  Result<> result = co_await ConfirmGroups();
  proto::StreamRecord revocation;
  revocation.set_is_revoked(true);
  revocation.set_link_revocation_unix_ms(revocation_unix_ms);
  proto::Ticket& ticket = *revocation.mutable_ticket();
  ticket.set_account(request.account());
  ticket.set_link_id(request.link_id());
  ticket.set_stream_id(std::to_underlying(GetRevocationId(request.link_id(), request.account())));
  std::map<GroupIndex, Task<RecordList>> revocations;
  for (const auto& [index, group] : context_.cluster.GetGroups())
    revocations.emplace(index, RevokeInGroup(index, revocation));

  StreamRecordMap ended_streams;
  for (const auto& [index, task] : revocations) {
    const auto records = co_await task;
    if (records) {
      for (const proto::StreamRecord& record : *records) MergeStreamRecord(record, ended_streams[GetStreamId(record)]);
      continue;
    }
    result = ForwardError(records);
    // Otherwise that group would issue links and streams which the others count as revoked.
    const auto [unstored, is_new] = unstored_revocations_.try_emplace(index);
    MergeStreamRecord(revocation, unstored->second[GetStreamId(revocation)]);
    if (is_new) retries_.AddTask(RetryRevocations(index));
  }
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (revocations.contains(index)) continue;
    result = MakeError(ErrorCode::kUnavailable, "group {} was added during the revocation; retry", index);
  }
  if (!result) co_return ForwardError(result);

  std::unique_ptr<Timer> timer;
  const auto expiry = CallAsync([&](Callback<> on_expiry) { timer = context_.loop.CreateTimer(std::move(on_expiry)); });
  timer->StartAfter(kRevokedListTimeout);
  const Task<> search = AddRevokedStreams(revocation, ended_streams, *timer);
  co_await expiry;
  RecordList streams;
  for (auto& [id, record] : ended_streams) streams.push_back(std::move(record));
  RemoveDuplicateAdmissions(streams);
  co_return streams;
}

Task<RecordList> AccountDirectory::RevokeInGroup(GroupIndex group, proto::StreamRecord revocation) {
  // From here on, the owner refuses the covered streams, including those whose admission is in progress.
  Operation operation;
  *operation.mutable_store_revocation() = revocation;
  const auto stored = co_await router_.SendOperation(group, operation);
  if (!stored) co_return ForwardError(stored);
  const GroupView* view = context_.cluster.FindGroup(group);
  if (view == nullptr)
    co_return MakeError(ErrorCode::kUnavailable, "group {} is being removed or restored; retry", group);
  const ErasureScheme scheme = GetErasureScheme(view->config);
  auto read = co_await SearchGroup(context_, view->config, MakeSearch(revocation));
  if (!read) co_return ForwardError(read);
  read->is_current = HasStoredRevocations(scheme, *read);
  RecordList streams;
  for (auto& [id, record] : read->records) {
    if (HasReservation(record, group)) streams.push_back(std::move(record));
  }
  KeepCoveredStreams(revocation, streams);
  std::vector<Task<proto::StreamRecord>> writes;
  for (const proto::StreamRecord& record : streams)
    writes.push_back(router_.SendOperation(group, MakeSynchronization(record)));
  const auto written = co_await CollectResults(std::move(writes));
  if (!written) co_return ForwardError(written);
  if (const auto checked = CheckGroupRead(context_.cluster, group, *read); !checked) co_return ForwardError(checked);
  co_return streams;
}

Task<> AccountDirectory::AddRevokedStreams(proto::StreamRecord revocation, StreamRecordMap& streams, Timer& timer) {
  proto::FindStreams request = MakeSearch(revocation);
  request.set_includes_archive(true);
  auto found = co_await SearchGroups(context_, request);
  KeepCoveredStreams(revocation, found->streams);
  for (const proto::StreamRecord& record : found->streams) MergeStreamRecord(record, streams[GetStreamId(record)]);
  timer.StartAfter({});
  co_return {};
}

Task<> AccountDirectory::RetryRevocations(GroupIndex group) {
  StreamRecordMap& revocations = unstored_revocations_.at(group);
  for (bool has_failed = true; !revocations.empty();) {
    if (has_failed) co_await SleepFor(context_.loop, kRevocationRetryDelay);
    if (context_.cluster.IsGroupRemoved(group)) break;
    const proto::StreamRecord revocation = revocations.extract(revocations.begin()).mapped();
    const auto revoked = co_await RevokeInGroup(group, revocation);
    has_failed = !revoked;
    if (has_failed) MergeStreamRecord(revocation, revocations[GetStreamId(revocation)]);
  }
  unstored_revocations_.erase(group);
  co_return {};
}

Task<> AccountDirectory::CheckLink(proto::LinkClaims link) {
  proto::Ticket ticket;
  ticket.set_account(link.account());
  ticket.set_link_id(link.link_id());
  ticket.set_issue_unix_ms(link.signed_unix_ms());
  const auto revocations = co_await ReadRevocationSet(ListRevocationIds(ticket));
  if (!revocations) co_return ForwardError(revocations);
  if (revocations->CoversLink(ticket)) co_return MakeError(ErrorCode::kPermissionDenied, "the URL was revoked");
  co_return {};
}

Task<int64_t> AccountDirectory::ChooseSigningTime(std::string account) {
  proto::Ticket ticket;
  ticket.set_account(account);
  std::vector<StreamId> ids = ListRevocationIds(ticket);
  // Only an abandonment causes that revocation, so other clusters sign a link without an account from memory.
  if (ids.empty() &&
      std::ranges::any_of(context_.cluster.GetCatalogStamp().groups(), &proto::GroupEntry::is_abandoned)) {
    ids.push_back(GetAllLinksRevocationId());
  }
  const auto revocations = co_await ReadRevocationSet(std::move(ids));
  if (!revocations) co_return ForwardError(revocations);
  co_return GetIssueTime(revocations->GetRevocationTime(account), context_.loop.GetWallTime());
}

}  // namespace stripecast
