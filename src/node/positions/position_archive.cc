#include "node/positions/position_archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <optional>

namespace stripecast {
namespace {

constexpr const char* kRecentPrefix = "recent-";
constexpr const char* kBucketPrefix = "bucket-";
// About 4% false positives for a group of 2,000 viewers.
constexpr size_t kIdFilterSize = size_t{1} << 16;

// Uses the random bits that follow those of the recent file's index.
size_t GetIdFilterIndex(StreamId id) {
  constexpr int kBitCount = std::countr_zero(PositionArchive::kRecentFileCount * kIdFilterSize);
  return (std::to_underlying(id) >> (64 - kBitCount)) % kIdFilterSize;
}

std::vector<uint32_t> CollectSearchKeys(const std::vector<EncodedRecord>& records) {
  std::vector<uint32_t> keys;
  for (const EncodedRecord& record : records) std::ranges::copy(ListSearchKeys(record), std::back_inserter(keys));
  std::ranges::sort(keys);
  return {keys.begin(), std::unique(keys.begin(), keys.end())};
}

std::string GetFilePath(uint32_t file_index) {
  return file_index < PositionArchive::kRecentFileCount
             ? fmt::format("{}/{}{:02}", kPositionDirectory, kRecentPrefix, file_index)
             : fmt::format("{}/{}{:04}", kPositionDirectory, kBucketPrefix,
                           file_index - PositionArchive::kRecentFileCount);
}

std::optional<uint32_t> ParseFileNumber(absl::string_view name, absl::string_view prefix, uint32_t file_count) {
  uint32_t number = 0;
  if (!absl::ConsumePrefix(&name, prefix) || !absl::SimpleAtoi(name, &number) || number >= file_count)
    return std::nullopt;
  return number;
}

// Returns the records that pass `filter` and have not expired at `now`.
Result<StreamRecordMap> DecodeRecords(const std::vector<EncodedRecord>& records,
                                      const PositionArchive::RecordFilter& filter, WallTime now) {
  const WallTime oldest_time = now - kPositionRetention;
  StreamRecordMap decoded;
  for (const EncodedRecord& encoded : records) {
    if (encoded.update_time < oldest_time || !filter(encoded)) continue;
    auto record = DecodeRecord(encoded);
    if (!record) return ForwardError(record);
    decoded[encoded.id].Swap(&*record);
  }
  return decoded;
}

// Returns whether `records` has changed. Adds no record that was last updated before `oldest_time`.
bool MergeRecords(const StreamRecordMap& merged_records, WallTime oldest_time, StreamRecordMap& records) {
  bool has_changed = false;
  for (const auto& [id, record] : merged_records) {
    // An idempotency key can start a new stream under the id of a record that reads hide but that is not yet deleted.
    const auto stored = records.find(id);
    if (stored != records.end() &&
        WallTime(Duration(record.ticket().resume_epoch())) > GetUpdateTime(stored->second) + kPositionRetention) {
      records.erase(stored);
    }
    if (records.contains(id) || GetUpdateTime(record) >= oldest_time)
      has_changed |= MergeStreamRecord(record, records[id]);
  }
  return has_changed;
}

}  // namespace

PositionArchive::PositionArchive(EventLoop& loop, Disk& disk, RetentionClock& retention_clock, Callback<> on_data_loss)
    : loop_(loop), disk_(disk), retention_clock_(retention_clock), on_data_loss_(std::move(on_data_loss)) {}

void PositionArchive::Open(Completion<> done) {
  disk_.CreateDirectory(kPositionDirectory, lifetime_.Bind([this, done = std::move(done)](Result<> created) mutable {
    if (!created) return done(std::move(created));
    disk_.SyncDirectory(".", lifetime_.Bind([this, done = std::move(done)](Result<> synced) mutable {
      if (!synced) return done(std::move(synced));
      ListFiles(std::move(done));
    }));
  }));
}

void PositionArchive::ListFiles(Completion<> done) {
  disk_.ListDirectory(
      kPositionDirectory,
      lifetime_.Bind([this, done = std::move(done)](const Result<std::vector<FileInfo>>& files) mutable {
        if (!files) return done(ForwardError(files));
        for (const FileInfo& file : *files) {
          if (const auto index = ParseFileNumber(file.name, kRecentPrefix, kRecentFileCount)) stored_files_.set(*index);
          if (const auto bucket = ParseFileNumber(file.name, kBucketPrefix, kBucketCount)) {
            stored_files_.set(std::to_underlying(GetBucketFile(*bucket)));
          }
        }
        done({});
      }));
}

bool PositionArchive::MayHaveRecentRecord(StreamId id) const {
  const FileId file = GetRecentFile(GetBucket(id));
  const std::vector<bool>& filter = id_filters_[std::to_underlying(file)];
  return HasFile(file) && (filter.empty() || filter[GetIdFilterIndex(id)]);
}

bool PositionArchive::MayHaveMatch(FileId file, const SearchKeys& search_keys) const {
  if (!HasFile(file)) return false;
  const auto keys = search_keys_.find(std::to_underlying(file));
  return keys == search_keys_.end() || std::ranges::any_of(search_keys, [&keys](uint32_t key) {
           return std::ranges::binary_search(keys->second, key);
         });
}

bool PositionArchive::MayHaveUpdateSince(FileId file, WallTime time) const {
  const auto last_time = last_update_times_.find(std::to_underlying(file));
  return HasFile(file) && (last_time == last_update_times_.end() || last_time->second >= time);
}

void PositionArchive::ReadFile(FileId file, RecordFilter filter, std::string account, FileCompletion done) {
  QueueOperation({.file_index = std::to_underlying(file),
                  .filter = std::move(filter),
                  .account = std::move(account),
                  .done = std::move(done)});
}

void PositionArchive::UpdateFile(FileId file, Update update, FileCompletion done) {
  QueueOperation({.file_index = std::to_underlying(file), .update = std::move(update), .done = std::move(done)});
}

void PositionArchive::QueueOperation(Operation operation) {
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) StartOperation();
}

void PositionArchive::StartOperation() {
  const uint32_t file_index = operations_.front().file_index;
  if (!stored_files_[file_index]) return loop_.Post(lifetime_.Bind([this] { ContinueOperation({}); }));
  disk_.ReadFile(GetFilePath(file_index), lifetime_.Bind([this, file_index](const Result<Buffer>& file) {
    const auto records = file ? ListEncodedRecords(file->span(), FindOnlyAccount(file_index)) : ForwardError(file);
    if (records && !search_keys_.contains(file_index)) IndexFile(file_index, *records);
    if (records) operations_.front().stored_bytes = *file;
    if (records) return ContinueOperation(*records);
    spdlog::error("cannot read {}: {}", GetFilePath(file_index), records.error().message);
    if (records.error().code == ErrorCode::kDataLoss || records.error().code == ErrorCode::kNotFound) {
      stored_files_.reset(file_index);
      on_data_loss_();
    }
    FinishOperation(ForwardError(records));
  }));
}

std::string_view PositionArchive::FindOnlyAccount(uint32_t file_index) const {
  const std::string& account = operations_.front().account;
  const auto needs_other_records = [&](const Operation& operation) {
    return operation.file_index == file_index && operation.account != account;
  };
  if (!search_keys_.contains(file_index) || std::ranges::any_of(operations_, needs_other_records)) return {};
  return account;
}

void PositionArchive::ContinueOperation(const std::vector<EncodedRecord>& records) {
  if (operations_.front().filter) return FinishReads(records);
  auto decoded = DecodeRecords(records, [](const EncodedRecord&) { return true; }, retention_clock_.ReadTime());
  if (!decoded) return FinishOperation(decoded);
  const bool has_expired_records = decoded->size() < records.size();
  ApplyUpdate(std::move(*decoded), has_expired_records);
}

void PositionArchive::IndexFile(uint32_t file_index, const std::vector<EncodedRecord>& records) {
  search_keys_[file_index] = CollectSearchKeys(records);
  last_update_times_[file_index] =
      records.empty() ? WallTime() : std::ranges::max(records, {}, &EncodedRecord::update_time).update_time;
  if (file_index >= kRecentFileCount) return;
  id_filters_[file_index].assign(kIdFilterSize, false);
  for (const EncodedRecord& record : records) id_filters_[file_index][GetIdFilterIndex(record.id)] = true;
}

void PositionArchive::FinishReads(const std::vector<EncodedRecord>& records) {
  const uint32_t file_index = operations_.front().file_index;
  std::list<Operation> reads;
  for (auto next = operations_.begin(); next != operations_.end();) {
    const auto operation = next++;
    if (operation->filter && operation->file_index == file_index) reads.splice(reads.end(), operations_, operation);
  }
  if (!operations_.empty()) StartOperation();
  for (Operation& read : reads) read.done(DecodeRecords(records, read.filter, retention_clock_.ReadTime()));
}

void PositionArchive::ApplyUpdate(StreamRecordMap records, bool has_expired_records) {
  Operation& operation = operations_.front();
  const WallTime oldest_time = retention_clock_.ReadTime() - kPositionRetention;
  bool has_changed = MergeRecords(operation.update.merged_records, oldest_time, records);
  const auto should_remove = [&](const StreamRecordMap::value_type& entry) {
    const auto removed = operation.update.removed_records.find(entry.first);
    return removed != operation.update.removed_records.end() && !MergeStreamRecord(entry.second, removed->second);
  };
  has_changed |= std::erase_if(records, should_remove) > 0;
  if (!has_changed && !has_expired_records) return FinishOperation(std::move(records));

  // A catch-up has an update from each peer. Those that this write covers find no change when their turn comes.
  for (const Operation& queued : operations_) {
    if (has_changed && &queued != &operation && queued.file_index == operation.file_index) {
      MergeRecords(queued.update.merged_records, oldest_time, records);
    }
  }
  const Buffer file = Buffer::CopyFrom(AsBytes(EncodeArchiveFrame(records)));
  // A merge also reports the fields that a file omits as a change.
  if (std::ranges::equal(file.span(), operation.stored_bytes.span())) return FinishOperation(std::move(records));
  ReplaceFile(disk_, GetFilePath(operation.file_index), file,
              lifetime_.Bind([this, file, has_changed, records = std::move(records)](const Result<>& replaced) mutable {
                if (!replaced && has_changed) return FinishOperation(ForwardError(replaced));
                stored_files_.set(operations_.front().file_index);
                IndexFile(operations_.front().file_index, ListEncodedRecords(file.span()).value());
                FinishOperation(std::move(records));
              }));
}

void PositionArchive::FinishOperation(const Result<StreamRecordMap>& result) {
  FileCompletion done = std::move(operations_.front().done);
  operations_.pop_front();
  if (!operations_.empty()) StartOperation();
  done(result);
}

}  // namespace stripecast
