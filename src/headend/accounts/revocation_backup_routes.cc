#include "headend/accounts/revocation_backup_routes.h"

#include <set>

#include "base/task_completion.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

Result<StreamRecordMap> MakeRecords(const proto::RevocationList& list, WallTime now) {
  StreamRecordMap records;
  for (const proto::RevocationList::Entry& entry : list.revocations()) {
    if (entry.id() == 0 || entry.revocation_unix_ms() <= 0 ||
        entry.revocation_unix_ms() > (now + kMaxRevocationLead).time_since_epoch() / 1ms) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the revocation {} has revocation_unix_ms {}: expected an id, and a time from 1 to a day ahead "
                       "of the head-end's clock",
                       FormatId(StreamId{entry.id()}), entry.revocation_unix_ms());
    }
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(entry.id());
    record.set_is_revoked(true);
    record.set_link_revocation_unix_ms(entry.revocation_unix_ms());
    MergeStreamRecord(record, records[StreamId{entry.id()}]);
  }
  return records;
}

}  // namespace

RevocationBackupRoutes::RevocationBackupRoutes(HeadendContext headend, StreamContext context, StreamRouter& router,
                                               AccountDirectory& directory)
    : context_(context), keys_(headend.keys), router_(router), directory_(directory) {
  headend.api.AddRoute("GET", "/v1/revocations", Role::kIngest, [this](const ApiCall& call) {
    calls_.AddTask(ReportCompletion(ListRevocations(), [call](const Result<proto::RevocationList>& list) {
      list ? call.Reply(ConvertMessageToJson(*list)) : call.Fail(ForwardError(list));
    }));
  });
  const ApiEndpoint endpoint{"/v1/revocations", ListFieldNames(proto::RevocationList())};
  headend.api.AddRoute("POST", endpoint, Role::kAdmin, [this](const ApiCall& call) {
    calls_.AddTask(ReportCompletion(RestoreRevocations(call.body()), [call](const Result<size_t>& count) {
      count ? call.Reply({{"restored_count", *count}}) : call.Fail(ForwardError(count));
    }));
  });
}

Task<proto::RevocationList> RevocationBackupRoutes::ListRevocations() {
  const auto records = co_await ReadRevocations(context_, {});
  if (!records) co_return ForwardError(records);
  proto::RevocationList list;
  list.set_cluster_id(keys_.cluster_id);
  for (const auto& [id, record] : *records) {
    if (!RevokesUrls(record)) continue;
    proto::RevocationList::Entry& entry = *list.add_revocations();
    entry.set_id(std::to_underlying(id));
    entry.set_revocation_unix_ms(record.link_revocation_unix_ms());
  }
  co_return list;
}

Task<size_t> RevocationBackupRoutes::RestoreRevocations(Json body) {
  proto::RevocationList list;
  if (const Result<> parsed = ParseMessageFromJson(body, list); !parsed) co_return ForwardError(parsed);
  if (list.cluster_id() != keys_.cluster_id) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "the revocations are those of cluster \"{}\", not of \"{}\"",
                        list.cluster_id(), keys_.cluster_id);
  }
  const Result<StreamRecordMap> records = MakeRecords(list, context_.loop.GetWallTime());
  if (!records) co_return ForwardError(records);
  if (records->empty()) co_return 0;
  const auto missing_count = co_await CountMissingRecords(*records);
  if (!missing_count) co_return ForwardError(missing_count);
  if (!*missing_count) co_return 0;
  // A read also finds a record that a failed call has left on too few nodes, so all are written.
  Result<> result = co_await StoreRecords(*records);
  if (result) result = co_await EndCoveredStreams(*records);
  if (!result) co_return ForwardError(result);
  co_return **missing_count;
}

Task<std::optional<size_t>> RevocationBackupRoutes::CountMissingRecords(const StreamRecordMap& records) {
  proto::FindStreams request;
  for (const auto& [id, record] : records) request.add_stream_ids(std::to_underlying(id));
  std::map<GroupIndex, Task<QuorumRead>> searches;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    searches.emplace(index, SearchGroup(context_, group.config, request));
  }
  Result<> completeness = context_.catalog.CheckComplete();
  if (searches.empty()) completeness = MakeError(ErrorCode::kUnavailable, "the cluster has no group yet");
  bool has_answer = false;
  std::set<StreamId> missing_ids;
  for (const auto& [index, search] : searches) {
    auto read = co_await search;
    if (completeness) completeness = read ? CheckGroupRead(context_.cluster, index, *read) : ForwardError(read);
    if (!read) continue;
    has_answer = true;
    for (const auto& [id, record] : records) {
      if (read->records[id].link_revocation_unix_ms() < record.link_revocation_unix_ms()) missing_ids.insert(id);
    }
  }
  if (completeness) co_return missing_ids.size();
  if (has_answer && missing_ids.empty()) co_return std::nullopt;
  co_return ForwardError(completeness);
}

Task<> RevocationBackupRoutes::StoreRecords(const StreamRecordMap& records) {
  proto::StreamOperation operation;
  // One group at a time bounds the calls in flight. A group that is added meanwhile has the highest index, and is
  // included.
  for (auto group = context_.cluster.GetGroups().begin(); group != context_.cluster.GetGroups().end();) {
    const GroupIndex index = group->first;
    std::vector<Task<proto::StreamRecord>> writes;
    for (const auto& [id, record] : records) {
      *operation.mutable_store_revocation() = record;
      writes.push_back(router_.SendOperation(index, operation));
    }
    const auto written = co_await CollectResults(std::move(writes));
    if (!written) co_return ForwardError(written);
    group = context_.cluster.GetGroups().upper_bound(index);
  }
  co_return {};
}

Task<> RevocationBackupRoutes::EndCoveredStreams(const StreamRecordMap& records) {
  proto::FindStreams request;
  request.set_matches_reservations(true);
  auto found = co_await SearchGroups(context_, request);
  if (!found->completeness) co_return found->completeness;
  RevocationSet set;
  set.AddRecords(records);
  std::erase_if(found->streams, [&set](const auto& record) { return !set.CoversTicket(record.ticket()); });
  co_return co_await directory_.RevokeStreams(std::move(found->streams), /*limit_ballot=*/0);
}

}  // namespace stripecast
