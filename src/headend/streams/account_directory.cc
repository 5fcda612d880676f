#include "headend/streams/account_directory.h"

#include <bit>

#include "headend/streams/position_quorum.h"
#include "headend/streams/stream_id.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

using Operation = proto::StreamOperation;

void SortByLatestTicket(AccountDirectory::RecordList& records) {
  std::ranges::sort(records, std::greater(), [](const proto::StreamRecord& record) {
    return std::pair(record.ticket().resume_epoch(), GetStreamId(record));
  });
}

Task<StreamRecordMap> SearchGroup(StreamContext context, const proto::GroupConfig& config, proto::FindStreams request) {
  request.set_group_id(config.group_id());
  // Only positions, which viewers write, can be on fewer nodes than a write quorum.
  return CallAsync<StreamRecordMap>(ReadFromQuorum, context, config, request, request.includes_archive());
}

}  // namespace

Task<AccountDirectory::SearchResult> AccountDirectory::SearchGroups(proto::FindStreams request,
                                                                    Duration group_interval) {
  std::vector<Task<StreamRecordMap>> searches;
  const auto& groups = context_.cluster.GetGroups();
  for (auto group = groups.begin(); group != groups.end();) {
    const GroupIndex index = group->first;
    searches.push_back(SearchGroup(context_, group->second.config, request));
    if (group_interval > 0s) co_await SleepFor(context_.loop, group_interval);
    group = groups.upper_bound(index);  // The groups may have changed.
  }
  SearchResult result;
  StreamRecordMap merged_records;
  for (const Task<StreamRecordMap>& search : searches) {
    const Result<StreamRecordMap> records = co_await search;
    if (!records) {
      result.completeness = ForwardError(records);
      continue;
    }
    for (const auto& [id, record] : *records) MergeStreamRecord(record, merged_records[id]);
  }
  for (auto& [id, record] : merged_records) {
    if (IsLinkRevocation(record) || !(request.includes_archive() || IsStreamActive(record))) continue;
    result.streams.push_back(std::move(record));
  }
  SortByLatestTicket(result.streams);
  co_return result;
}

Task<AccountDirectory::SearchResult> AccountDirectory::ConfirmActiveStreams(RecordList records) {
  std::vector<Task<proto::StreamRecord>> lookups;
  for (const proto::StreamRecord& record : records) {
    lookups.push_back(SendOperation(record.ticket().group(), Operation::LOOK_UP, record));
  }
  SearchResult result;
  for (size_t index = 0; index < records.size(); ++index) {
    const Task<proto::StreamRecord>& lookup = lookups[index];
    const auto current = co_await lookup;
    if (!current && current.error().code == ErrorCode::kNotFound) continue;
    if (!current) result.completeness = ForwardError(current);
    if (!current || IsStreamActive(*current)) result.streams.push_back(current.value_or(records[index]));
  }
  SortByLatestTicket(result.streams);
  co_return result;
}

// After a loss of etcd, the cluster's view may lack groups.
Task<> AccountDirectory::ConfirmGroups() {
  if (context_.cluster.IsLoaded() && context_.catalog.CheckComplete()) co_return {};
  co_return co_await CallAsync(&StreamRouter::ConfirmCatalog, router_);
}

Task<AccountDirectory::RecordList> AccountDirectory::FindStreams(proto::FindStreams request) {
  const Result<> confirmed = co_await ConfirmGroups();
  if (!confirmed) co_return ForwardError(confirmed);
  auto found = co_await SearchGroups(request);
  if (!found->completeness) co_return ForwardError(found->completeness);
  if (!request.includes_archive()) found = co_await ConfirmActiveStreams(std::move(found->streams));
  co_return std::move(found->streams);
}

Task<proto::StreamRecord> AccountDirectory::SendOperation(GroupIndex group, Operation::Kind kind,
                                                          const proto::StreamRecord& record) {
  Operation operation;
  operation.set_kind(kind);
  *operation.mutable_record() = record;
  return CallAsync<proto::StreamRecord>(&StreamRouter::SendOperation, router_, group, std::move(operation));
}

Task<> AccountDirectory::RevokeStream(proto::StreamRecord record) {
  const auto revoked = co_await SendOperation(record.ticket().group(), Operation::REVOKE, record);
  if (!revoked) co_return ForwardError(revoked);
  const auto synchronized =
      co_await CallAsync<proto::StreamRecord>(&StreamRouter::SynchronizeGroups, router_, *revoked);
  if (!synchronized) co_return ForwardError(synchronized);
  co_return {};
}

Task<> AccountDirectory::RevokeStreams(RecordList records) {
  std::vector<Task<>> revocations;
  for (proto::StreamRecord& record : records) revocations.push_back(RevokeStream(std::move(record)));
  Result<> result;
  for (const Task<>& revocation : revocations) {
    const Result<> revoked = co_await revocation;
    if (!revoked && revoked.error().code != ErrorCode::kNotFound) result = revoked;
  }
  co_return result;
}

Task<AccountDirectory::RecordList> AccountDirectory::RevokeAccess(proto::FindStreams request) {
  Result<> result = co_await ConfirmGroups();
  proto::StreamRecord revocation;
  revocation.set_is_revoked(true);
  revocation.set_link_revocation_unix_ms(context_.loop.GetWallTime().time_since_epoch() / 1ms);
  proto::Ticket& ticket = *revocation.mutable_ticket();
  ticket.set_account(request.account());
  ticket.set_link_id(request.link_id());
  const std::string key = fmt::format("revocation {} {}", request.link_id(), request.account());
  ticket.set_stream_id(std::to_underlying(DeriveStreamId(/*home_group=*/0, key)));
  std::vector<Task<proto::StreamRecord>> writes;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    writes.push_back(SendOperation(index, Operation::SYNCHRONIZE, revocation));
  }
  for (const Task<proto::StreamRecord>& write : writes) {
    const auto written = co_await write;
    if (!written) result = ForwardError(written);
  }

  request.set_includes_archive(true);  // The holder of a stopped stream could renew its ticket.
  auto found = co_await SearchGroups(request);
  const Result<> revoked = co_await RevokeStreams(found->streams);
  if (result) result = revoked ? found->completeness : revoked;
  if (!result) co_return ForwardError(result);
  for (proto::StreamRecord& record : found->streams) record.set_is_revoked(true);
  co_return std::move(found->streams);
}

// A group has the revocations since its formation, so the oldest group that is available answers.
Task<> AccountDirectory::CheckLink(proto::LinkClaims link) {
  std::vector<proto::GroupConfig> configs;
  for (const bool is_reachable : {true, false}) {
    for (const auto& [index, group] : context_.cluster.GetGroups()) {
      if ((std::popcount(group.unreachable_slots) <= 1) == is_reachable) configs.push_back(group.config);
    }
  }
  proto::FindStreams request;
  request.set_account(link.account());
  request.set_link_id(link.link_id());
  for (const proto::GroupConfig& config : configs) {
    const auto records = co_await SearchGroup(context_, config, request);
    if (!records) continue;
    for (const auto& [id, record] : *records) {
      if (IsLinkRevocation(record) &&
          (record.ticket().link_id() != 0 || link.signed_unix_ms() <= record.link_revocation_unix_ms())) {
        co_return MakeError(ErrorCode::kPermissionDenied, "the URL was revoked");
      }
    }
    co_return {};
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot check the URL for revocation: no group is available");
}

}  // namespace stripecast
