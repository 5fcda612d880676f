#include "headend/accounts/revocation_backup_routes.h"

#include "base/task_completion.h"
#include "io/loop_tasks.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

Result<StreamRecordMap> MakeRecords(const proto::RevocationList& list, WallTime now) {
  StreamRecordMap records;
  for (const proto::RevocationList::Entry& entry : list.revocations()) {
    if (entry.id() == 0 || entry.shard() >= kShardCount || entry.revocation_unix_ms() <= 0 ||
        entry.revocation_unix_ms() > (now + kMaxRevocationLead).time_since_epoch() / 1ms) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "the revocation {} has shard {} and revocation_unix_ms {}: expected an id, a shard below {}, and "
          "a time from 1 to a day ahead of the head-end's clock",
          FormatId(StreamId{entry.id()}), entry.shard(), entry.revocation_unix_ms(), kShardCount);
    }
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(entry.id());
    record.set_is_revoked(true);
    record.set_link_revocation_unix_ms(entry.revocation_unix_ms());
    if (entry.has_shard()) record.mutable_shard_entry()->set_shard(entry.shard());
    SetUpdateTime(now, record);
    MergeStreamRecord(record, records[StreamId{entry.id()}]);
  }
  return records;
}

proto::RevocationList MakeList(const std::string& cluster_id, const StreamRecordMap& records) {
  proto::RevocationList list;
  list.set_cluster_id(cluster_id);
  for (const auto& [id, record] : records) {
    if (!RevokesUrls(record)) continue;
    proto::RevocationList::Entry& entry = *list.add_revocations();
    entry.set_id(std::to_underlying(id));
    entry.set_revocation_unix_ms(record.link_revocation_unix_ms());
    if (record.has_shard_entry()) entry.set_shard(record.shard_entry().shard());
  }
  return list;
}

}  // namespace

RevocationBackupRoutes::RevocationBackupRoutes(HeadendContext headend, StreamContext context, ShardClient& shards,
                                               StreamRegistry& registry)
    : context_(context), keys_(headend.keys), shards_(shards), registry_(registry) {
  headend.api.AddRoute("GET", "/v1/revocations", Role::kIngest, [this](const ApiCall& call) {
    calls_.AddTask(ReportCompletion(ListRevocations(), [call](const Result<std::string>& text) {
      text ? call.ReplyWithJsonText(*text) : call.Fail(ForwardError(text));
    }));
  });
  const ApiEndpoint endpoint{"/v1/revocations", ListFieldNames(proto::RevocationList())};
  headend.api.AddRoute("POST", endpoint, Role::kAdmin, [this](const ApiCall& call) {
    calls_.AddTask(ReportCompletion(RestoreRevocations(call.body()), [call](const Result<size_t>& count) {
      count ? call.Reply({{"restored_count", *count}}) : call.Fail(ForwardError(count));
    }));
  });
}

Task<ShardClient::BatchRead> RevocationBackupRoutes::ReadRevocations(const StreamRecordMap* records) {
  co_await shards_.WaitForMap(ShardConsistency::kRevocations);
  const auto reading = records != nullptr ? shards_.ReadRevocations(*records) : shards_.ReadAllRevocations();
  auto read = co_await reading;
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    if (read->GetConsistency(context_.cluster, shard) >= ShardConsistency::kRevocations) continue;
    co_return MakeError(
        ErrorCode::kUnavailable, "cannot read the revocations of account shard {}: {}", shard,
        read->completeness ? "its groups are unknown or abandoned" : read->completeness.error().message);
  }
  co_return read;
}

Task<std::string> RevocationBackupRoutes::ListRevocations() {
  auto read = co_await ReadRevocations();
  if (!read) co_return ForwardError(read);
  const auto formatting =
      ComputeOnWorker(context_.loop, [cluster_id = keys_.cluster_id, records = std::move(read->records)] {
        return Result<std::string>(SerializeJson(ConvertMessageToJson(MakeList(cluster_id, records))));
      });
  co_return co_await formatting;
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
  auto stored = co_await ReadRevocations(&*records);
  if (!stored) co_return ForwardError(stored);
  const size_t missing_count = std::ranges::count_if(*records, [&stored](const auto& entry) {
    return stored->records[entry.first].link_revocation_unix_ms() < entry.second.link_revocation_unix_ms();
  });
  Result<> result = stored->completeness ? context_.catalog.CheckComplete() : stored->completeness;
  if (!result && missing_count == 0) co_return 0;
  if (!result) co_return ForwardError(result);
  // A read also finds a record that a failed call has left on too few nodes, so all are written.
  const auto written = co_await shards_.WriteRecords(*records, proto::AccessShards::SYNCED);
  result = written->completeness;
  if (result) result = co_await EndCoveredStreams(*records);
  if (!result) co_return ForwardError(result);
  co_return missing_count;
}

// A backup has only the hashes of accounts and links, by which no shard can be searched.
Task<> RevocationBackupRoutes::EndCoveredStreams(const StreamRecordMap& records) {
  RevocationSet set;
  set.AddRecords(records);
  proto::FindStreams request;
  request.set_matches_reservations(true);
  std::vector<Task<QuorumRead>> searches;
  for (const auto& [index, group] : context_.cluster.GetGroups())
    searches.push_back(SearchGroup(context_, group.config, request));
  std::vector<Task<proto::StreamRecord>> reconciliations;
  const proto::StreamRecord no_revocation;
  for (const Task<QuorumRead>& search : searches) {
    const auto read = co_await search;
    if (!read) co_return ForwardError(read);
    for (const auto& [id, record] : read->records) {
      if (set.CoversTicket(record.ticket()))
        reconciliations.push_back(registry_.ReconcileStream(record, no_revocation));
    }
  }
  const auto reconciled = co_await CollectResults(std::move(reconciliations));
  co_return reconciled ? Result<>() : ForwardError(reconciled);
}

}  // namespace stripecast
