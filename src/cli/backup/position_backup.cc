#include "cli/backup/position_backup.h"

#include <absl/strings/escaping.h>

#include "headend/accounts/position_backup.pb.h"
#include "headend/accounts/shard_entry.h"

namespace stripecast {
namespace {

constexpr const char* kPositionsPath = "/v1/positions";
constexpr int kBatchRecordCount = 100'000;
// In Base64, it stays below the limit of a request's body.
constexpr size_t kMaxRequestBytes = 600 << 10;
constexpr Duration kPositionCallTimeout = 60s;

using KeyedRecord = std::pair<StreamId, const proto::StreamRecord*>;
using TitlesById = std::map<uint64_t, const proto::PositionBatch::Title*>;

uint64_t SendRecords(ClientSession& session, std::span<const KeyedRecord> records, const TitlesById& titles,
                     uint64_t import_id, bool is_for_shards) {
  uint64_t restored_count = 0;
  for (auto next = records.begin(); next != records.end();) {
    proto::PositionBatch batch;
    std::set<uint64_t> title_ids;
    for (size_t size = 0; next != records.end() && size < kMaxRequestBytes; ++next) {
      size += (*batch.add_records() = *next->second).ByteSizeLong();
      const uint64_t title_id = next->second->ticket().title_id();
      if (title_ids.insert(title_id).second) size += (*batch.add_titles() = *titles.at(title_id)).ByteSizeLong();
    }
    const Json body = {{"batch", absl::Base64Escape(batch.SerializeAsString())},
                       {"import_id", import_id},
                       {"is_for_shards", is_for_shards}};
    restored_count +=
        session.CallApi({"POST", kPositionsPath, body, kPositionCallTimeout}).at("restored_count").get<uint64_t>();
  }
  return restored_count;
}

}  // namespace

uint64_t ExportPositions(ClientSession& session, const std::function<void(const std::string&)>& store_batch) {
  uint64_t record_count = 0;
  proto::PositionBatch batch;
  std::set<uint64_t> title_ids;
  Json groups;
  uint64_t cursor = 0;
  do {
    const Json page = session.CallApi({.target = fmt::format("{}?cursor={}", kPositionsPath, cursor)});
    if (cursor != 0 && page.at("groups") != groups) ThrowError("a group was added or removed meanwhile; retry");
    groups = page.at("groups");
    cursor = page.at("next_cursor");
    std::string bytes;
    proto::PositionBatch part;
    if (!absl::Base64Unescape(page.at("batch").get<std::string>(), &bytes) || !part.ParseFromString(bytes))
      ThrowError("the head-end's page of positions is malformed");
    record_count += part.records_size();
    batch.mutable_records()->MergeFrom(part.records());
    for (const proto::PositionBatch::Title& title : part.titles()) {
      if (title_ids.insert(title.title_id()).second) *batch.add_titles() = title;
    }
    if (batch.records().empty() || (batch.records_size() < kBatchRecordCount && cursor != 0)) continue;
    store_batch(std::exchange(batch, {}).SerializeAsString());
    title_ids.clear();
  } while (cursor != 0);
  return record_count;
}

uint64_t RestorePositions(ClientSession& session, const std::string& serialized_batch,
                          const std::set<std::string>& title_names, uint64_t import_id) {
  proto::PositionBatch batch;
  if (!batch.ParseFromString(serialized_batch)) ThrowError("the batch of positions is malformed");
  TitlesById titles;
  for (const proto::PositionBatch::Title& title : batch.titles()) {
    if (title_names.contains(title.name())) titles[title.title_id()] = &title;
  }
  uint64_t restored_count = 0;
  for (const bool is_for_shards : {false, true}) {
    // A node rewrites one file for each bucket of a request, so the requests follow the order of the keys.
    std::vector<KeyedRecord> keyed_records;
    for (const proto::StreamRecord& record : batch.records()) {
      if (!titles.contains(record.ticket().title_id())) continue;
      keyed_records.emplace_back(is_for_shards ? GetStreamId(MakeShardEntry(record, 0)) : GetStreamId(record), &record);
    }
    std::ranges::sort(keyed_records);
    restored_count = SendRecords(session, keyed_records, titles, import_id, is_for_shards);
  }
  return restored_count;
}

}  // namespace stripecast
