#include "cli/backup/revocation_backup.h"

#include <map>

#include "ingest/backup/title_backup.h"
#include "io/http/http.h"
#include "protocol/proto_json.h"
#include "protocol/stream_record.h"

namespace stripecast {
namespace {

constexpr const char* kRevocationsPath = "/v1/revocations";
// In JSON, an entry has an id of 16 digits, a time of at most 19 and a shard of at most 4.
constexpr size_t kMaxEntryLength = 100;
constexpr int kRevocationBatchSize = kMaxHttpRequestBodyLength / 4 / kMaxEntryLength;

using Revocations = std::map<uint64_t, proto::RevocationList::Entry>;  // By id.

void AddUnexpiredEntries(const proto::RevocationList& list, WallTime now, Revocations& revocations) {
  for (const proto::RevocationList::Entry& entry : list.revocations()) {
    // The cluster may have dropped it, since all URLs that it covers have expired.
    if (now - WallTime(std::chrono::milliseconds(entry.revocation_unix_ms())) > kRevocationRetention) continue;
    proto::RevocationList::Entry& merged = revocations[entry.id()];
    if (entry.revocation_unix_ms() > merged.revocation_unix_ms()) merged = entry;
  }
}

Result<> CheckClusterHasRevocations(ClientSession& session, const std::string& cluster_id, Revocations missing) {
  const Result<proto::RevocationList> stored = FetchRevocations(session);
  if (!stored) return ForwardError(stored);
  for (const proto::RevocationList::Entry& entry : stored->revocations()) {
    if (missing[entry.id()].revocation_unix_ms() <= entry.revocation_unix_ms()) missing.erase(entry.id());
  }
  if (missing.empty() || stored->cluster_id() != cluster_id) return {};
  return MakeError(ErrorCode::kPermissionDenied, "the cluster lacks {} of them, and storing them needs an admin token",
                   missing.size());
}

// Returns 0 for the revocations of another cluster, whose URLs this one rejects anyway.
Result<size_t> StoreRevocations(ClientSession& session, const std::string& cluster_id, const Revocations& revocations) {
  size_t restored_count = 0;
  for (auto next = revocations.begin(); next != revocations.end();) {
    proto::RevocationList batch;
    batch.set_cluster_id(cluster_id);
    for (; next != revocations.end() && batch.revocations_size() < kRevocationBatchSize; ++next)
      *batch.add_revocations() = next->second;
    const Result<Json> response = session.TryCallApi({"POST", kRevocationsPath, ConvertMessageToJson(batch)});
    if (!response && response.error().code == ErrorCode::kFailedPrecondition) return 0;
    if (!response && response.error().code == ErrorCode::kPermissionDenied) {
      const Result<> checked = CheckClusterHasRevocations(session, cluster_id, revocations);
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

void MergeRevocations(const proto::RevocationList& earlier, WallTime now, proto::RevocationList& list) {
  if (earlier.cluster_id() != list.cluster_id()) return;
  Revocations revocations;
  for (const proto::RevocationList::Entry& entry : list.revocations()) revocations[entry.id()] = entry;
  AddUnexpiredEntries(earlier, now, revocations);
  list.clear_revocations();
  for (const auto& [id, entry] : revocations) *list.add_revocations() = entry;
}

size_t RestoreRevocations(ClientSession& session, std::span<const std::filesystem::path> backups) {
  const WallTime now = session.GetRuntime().loop.GetWallTime();
  std::map<std::string, Revocations> revocations_by_cluster;
  for (const std::filesystem::path& path : backups) {
    const proto::RevocationList list = GetValueOrThrow(ReadBackupRevocations(path));
    AddUnexpiredEntries(list, now, revocations_by_cluster[list.cluster_id()]);
  }
  size_t restored_count = 0;
  for (const auto& [cluster_id, revocations] : revocations_by_cluster) {
    const Result<size_t> count = StoreRevocations(session, cluster_id, revocations);
    if (!count) ThrowError("cannot restore the backup's revocations, so no title was saved: {}", count.error().message);
    restored_count += *count;
  }
  return restored_count;
}

}  // namespace stripecast
