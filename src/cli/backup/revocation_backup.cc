#include "cli/backup/revocation_backup.h"

#include <map>

#include "ingest/backup/title_backup.h"
#include "protocol/proto_json.h"
#include "protocol/stream_record.h"

namespace stripecast {
namespace {

constexpr const char* kRevocationsPath = "/v1/revocations";
constexpr int kRevocationBatchSize = 1000;

using RevocationTimes = std::map<uint64_t, int64_t>;  // By id.

Result<> CheckClusterHasRevocations(ClientSession& session, const std::string& cluster_id, RevocationTimes times) {
  const Result<proto::RevocationList> stored = FetchRevocations(session);
  if (!stored) return ForwardError(stored);
  for (const proto::RevocationList::Entry& entry : stored->revocations()) {
    if (times[entry.id()] <= entry.revocation_unix_ms()) times.erase(entry.id());
  }
  if (times.empty() || stored->cluster_id() != cluster_id) return {};
  return MakeError(ErrorCode::kPermissionDenied, "the cluster lacks {} of them, and storing them needs an admin token",
                   times.size());
}

// Returns 0 for the revocations of another cluster, whose URLs this one rejects anyway.
Result<size_t> StoreRevocations(ClientSession& session, const std::string& cluster_id, const RevocationTimes& times) {
  size_t restored_count = 0;
  for (auto next = times.begin(); next != times.end();) {
    proto::RevocationList batch;
    batch.set_cluster_id(cluster_id);
    for (; next != times.end() && batch.revocations_size() < kRevocationBatchSize; ++next) {
      proto::RevocationList::Entry& entry = *batch.add_revocations();
      entry.set_id(next->first);
      entry.set_revocation_unix_ms(next->second);
    }
    const Result<Json> response = session.TryCallApi({"POST", kRevocationsPath, ConvertMessageToJson(batch)});
    if (!response && response.error().code == ErrorCode::kFailedPrecondition) return 0;
    if (!response && response.error().code == ErrorCode::kPermissionDenied) {
      const Result<> checked = CheckClusterHasRevocations(session, cluster_id, times);
      return checked ? Result<size_t>(0) : ForwardError(checked);
    }
    if (!response) return ForwardError(response);
    restored_count += response->at("restored_count").get<size_t>();
  }
  return restored_count;
}

}  // namespace

Result<proto::RevocationList> FetchRevocations(ClientSession& session) {
  const Result<Json> response = session.TryCallApi({.target = kRevocationsPath});
  proto::RevocationList list;
  const Result<> parsed =
      response ? ParseMessageFromJson(*response, list, UnknownKeys::kIgnore) : ForwardError(response);
  if (!parsed) return ForwardError(parsed);
  return list;
}

size_t RestoreRevocations(ClientSession& session, std::span<const std::filesystem::path> backups) {
  const WallTime now = session.GetRuntime().loop.GetWallTime();
  std::map<std::string, RevocationTimes> times_by_cluster;
  for (const std::filesystem::path& path : backups) {
    const proto::RevocationList list = GetValueOrThrow(ReadBackupRevocations(path));
    for (const proto::RevocationList::Entry& entry : list.revocations()) {
      // The cluster may have dropped it, since all URLs that it covers have expired.
      if (now - WallTime(std::chrono::milliseconds(entry.revocation_unix_ms())) > kRevocationRetention) continue;
      int64_t& time_unix_ms = times_by_cluster[list.cluster_id()][entry.id()];
      time_unix_ms = std::max(time_unix_ms, entry.revocation_unix_ms());
    }
  }
  size_t restored_count = 0;
  for (const auto& [cluster_id, times] : times_by_cluster) {
    const Result<size_t> count = StoreRevocations(session, cluster_id, times);
    if (!count) ThrowError("cannot restore the backup's revocations, so no title was saved: {}", count.error().message);
    restored_count += *count;
  }
  return restored_count;
}

}  // namespace stripecast
