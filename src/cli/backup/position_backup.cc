#include "cli/backup/position_backup.h"

#include <absl/strings/escaping.h>

#include <set>

#include "headend/accounts/record_transfer.h"
#include "headend/accounts/shard_entry.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

constexpr const char* kPositionsPath = "/v1/positions";
constexpr int kBatchRecordCount = 100'000;
// Base64 adds a third, and the request's last record may exceed it.
constexpr size_t kMaxRequestBytes = kMaxHttpRequestBodyLength / 2;
constexpr Duration kPositionCallTimeout = 2 * kRecordTransferTimeout;

using KeyedRecord = std::pair<StreamId, const std::string*>;
using TitlesById = std::map<uint64_t, PositionSet::Title>;

proto::StreamRecord ParseRecord(const std::string& bytes) {
  proto::StreamRecord record;
  record.ParseFromString(bytes);
  return record;
}

// A PositionBatch that lists the title of each of its records.
struct BatchBuilder {
  void AddRecord(const std::string& bytes, const TitlesById& titles) {
    proto::StreamRecord& record = *batch.add_records() = ParseRecord(bytes);
    byte_count += bytes.size();
    if (const uint64_t id = record.ticket().title_id(); title_ids.insert(id).second)
      byte_count += (*batch.add_titles() = titles.at(id)).ByteSizeLong();
  }

  proto::PositionBatch batch;
  std::set<uint64_t> title_ids;
  size_t byte_count = 0;
};

// A JSON number holds it exactly, and it exceeds the versions of shard maps, which are import ids too.
uint64_t GenerateImportId(EventLoop& loop) { return (loop.GenerateRandom() >> 12) | (uint64_t{1} << 52); }

// A node replaces and syncs one file for each bucket of a request, so the number of buckets bounds the request's
// duration. `records` are in the order of their keys, so that it replaces each file about once.
uint64_t SendRecords(ClientSession& session, std::span<const KeyedRecord> records, const TitlesById& titles,
                     uint64_t import_id, bool is_for_shards) {
  uint64_t restored_count = 0;
  for (auto next = records.begin(); next != records.end();) {
    BatchBuilder builder;
    for (std::set<uint32_t> buckets; next != records.end() && builder.byte_count < kMaxRequestBytes; ++next) {
      buckets.insert(GetKeyBucket(next->first));
      if (buckets.size() > kImportBucketCount) break;
      builder.AddRecord(*next->second, titles);
    }
    const Json body = {{"batch", absl::Base64Escape(builder.batch.SerializeAsString())},
                       {"import_id", import_id},
                       {"is_for_shards", is_for_shards}};
    restored_count +=
        session.CallApi({"POST", kPositionsPath, body, kPositionCallTimeout}).at("restored_count").get<uint64_t>();
  }
  return restored_count;
}

}  // namespace

void PositionSet::AddBatch(const std::string& serialized_batch, const RecordFilter& filter) {
  proto::PositionBatch batch;
  if (!batch.ParseFromString(serialized_batch)) ThrowError("the batch of positions is malformed");
  std::map<uint64_t, const Title*> titles;
  for (const Title& title : batch.titles()) titles[title.title_id()] = &title;
  for (proto::StreamRecord& record : *batch.mutable_records()) {
    const auto title = titles.find(record.ticket().title_id());
    if (title == titles.end() || !filter(*title->second, record)) continue;
    titles_.try_emplace(title->first, *title->second);
    std::string& bytes = records_[GetStreamId(record)];
    if (!bytes.empty()) MergeStreamRecord(ParseRecord(bytes), record);
    bytes = record.SerializeAsString();
  }
}

void PositionSet::ReadFromCluster(ClientSession& session, const RecordFilter& filter) {
  Json groups;
  uint64_t cursor = 0;
  do {
    const Json page = session.CallApi(
        {.target = fmt::format("{}?cursor={}", kPositionsPath, cursor), .timeout = kPositionCallTimeout});
    if (cursor != 0 && page.at("groups") != groups) ThrowError("a group was added or removed meanwhile; retry");
    groups = page.at("groups");
    cursor = page.at("next_cursor");
    std::string bytes;
    if (!absl::Base64Unescape(page.at("batch").get<std::string>(), &bytes))
      ThrowError("the head-end's page of positions is malformed");
    AddBatch(bytes, filter);
  } while (cursor != 0);
}

bool PositionSet::HasPosition(const proto::StreamRecord& record) const {
  const auto stored = records_.find(GetStreamId(record));
  return stored != records_.end() && GetPositionVersion(ParseRecord(stored->second)) >= GetPositionVersion(record);
}

void PositionSet::WriteBatches(const std::function<void(const std::string&)>& store_batch) const {
  for (auto next = records_.begin(); next != records_.end();) {
    BatchBuilder builder;
    for (; next != records_.end() && builder.batch.records_size() < kBatchRecordCount; ++next)
      builder.AddRecord(next->second, titles_);
    store_batch(builder.batch.SerializeAsString());
  }
}

uint64_t PositionSet::RestoreToCluster(ClientSession& session) const {
  const uint64_t import_id = GenerateImportId(session.GetRuntime().loop);
  std::vector<KeyedRecord> keyed_records;
  for (const auto& [id, bytes] : records_) keyed_records.emplace_back(id, &bytes);
  SendRecords(session, keyed_records, titles_, import_id, /*is_for_shards=*/false);
  for (auto& [key, bytes] : keyed_records) key = GetStreamId(MakeShardEntry(ParseRecord(*bytes), /*shard=*/0));
  std::ranges::sort(keyed_records, {}, &KeyedRecord::first);
  return SendRecords(session, keyed_records, titles_, import_id, /*is_for_shards=*/true);
}

}  // namespace stripecast
