#include "headend/catalog/catalog_reader.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "protocol/catalog_stamp.h"
#include "protocol/catalog_stamp_migration.h"

namespace stripecast {
namespace {

constexpr std::string_view kRecordPrefix = "catalog/records/";
constexpr uint32_t kStampEntryFormatVersion = 3;
constexpr uint32_t kPageSize = 500;
constexpr size_t kMaxConcurrentReadCount = 6;

enum class Sequence : uint64_t {};

std::unexpected<Error> ReportUnknownFormat(const std::string& key) {
  spdlog::error("the etcd key {} is malformed or has a format version above {}", key, kCatalogFormatVersion);
  return MakeError(ErrorCode::kInternal, "cannot read the catalog: the etcd key {} has an unknown format", key);
}

// The result depends only on the stored value, so all head-ends agree on it until the next transaction stores it.
void MigrateState(proto::CatalogState& state) {
  MigrateStamp(*state.mutable_stamp());
  if (state.is_rebalancing()) SetRebalancing(*state.mutable_stamp(), true);
  state.clear_is_rebalancing();
  state.DiscardUnknownFields();
}

}  // namespace

std::string GetCatalogRecordKey(uint64_t sequence) { return std::string(kRecordPrefix) + FormatId(Sequence{sequence}); }

CatalogReader::CatalogReader(EventLoop& loop, KeyValueStore& store)
    : store_(store), read_permits_(loop, kMaxConcurrentReadCount) {}

Task<CatalogChanges> CatalogReader::ReadChanges(uint64_t known_sequence) {
  const std::string end_key = MakePrefixRange(kCatalogStateKey).end_key;
  auto page = co_await ReadPage(GetCatalogRecordKey(known_sequence + 1), end_key, /*revision=*/0);
  if (!page) co_return ForwardError(page);
  if (page->has_more) {
    auto state_page = co_await ReadPage(kCatalogStateKey, end_key, page->revision);
    if (!state_page) co_return ForwardError(state_page);
    std::ranges::move(state_page->entries, std::back_inserter(page->entries));
  }

  CatalogChanges changes;
  if (!page->entries.empty() && page->entries.back().key == kCatalogStateKey) {
    changes.state_value = std::move(page->entries.back().value);
    page->entries.pop_back();
  }
  if (!changes.state.ParseFromString(changes.state_value) || changes.state.format_version() > kCatalogFormatVersion) {
    co_return ReportUnknownFormat(kCatalogStateKey);
  }
  if (!changes.state_value.empty() && changes.state.format_version() < kStampEntryFormatVersion)
    MigrateState(changes.state);
  changes.first_page = std::move(*page);
  co_return changes;
}

Task<> CatalogReader::ApplyChanges(const CatalogChanges& changes, CatalogIndex& index) {
  return ApplyPages(changes.first_page, changes.state.sequence() + 1, index);
}

Task<> CatalogReader::ApplyPages(RangeResult page, uint64_t end_sequence, CatalogIndex& index) {
  uint64_t next_sequence = 0;
  for (const KeyValue& record : std::exchange(page.entries, {})) {
    const auto sequence = ParseId<Sequence>(std::string_view(record.key).substr(record.key.rfind('/') + 1));
    proto::TitleRecord title;
    if (!sequence || !title.ParseFromString(record.value)) co_return ReportUnknownFormat(record.key);
    index.PutTitle(std::move(title), std::to_underlying(*sequence));
    next_sequence = std::to_underlying(*sequence) + 1;
  }
  if (!page.has_more) co_return {};

  const uint64_t middle_sequence = std::midpoint(next_sequence, end_sequence);
  TaskGroup halves;
  halves.AddTask(ApplyRange(next_sequence, middle_sequence, page.revision, index));
  halves.AddTask(ApplyRange(middle_sequence, end_sequence, page.revision, index));
  co_return co_await halves.WaitForResult();
}

Task<> CatalogReader::ApplyRange(uint64_t first_sequence, uint64_t end_sequence, Revision revision,
                                 CatalogIndex& index) {
  if (first_sequence >= end_sequence) co_return {};
  auto page = co_await ReadPage(GetCatalogRecordKey(first_sequence), GetCatalogRecordKey(end_sequence), revision);
  if (!page) co_return ForwardError(page);
  co_return co_await ApplyPages(std::move(*page), end_sequence, index);
}

Task<RangeResult> CatalogReader::ReadPage(std::string start_key, std::string end_key, Revision revision) {
  const auto permit = co_await read_permits_.Acquire();
  const RangeRequest request{std::move(start_key), std::move(end_key), kPageSize, revision};
  co_return co_await CallAsync<RangeResult>(&KeyValueStore::ReadRange, store_, request);
}

}  // namespace stripecast
