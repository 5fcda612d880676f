#include "node/position/position_archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <optional>
#include <set>

#include "node/position/position_frame.h"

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

std::vector<uint32_t> HashAccounts(const StreamRecordMap& records) {
  std::set<uint32_t> hashes;
  for (const auto& [id, record] : records) {
    hashes.insert({HashAccount(record.ticket().account()), static_cast<uint32_t>(record.ticket().link_id())});
  }
  return {hashes.begin(), hashes.end()};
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

Result<StreamRecordMap> DecodeFile(const Result<Buffer>& file) {
  if (!file) return ForwardError(file);
  ByteSpan bytes = file->span();
  auto frame = ConsumePositionFrame(bytes);
  if (!frame) return ForwardError(frame);
  StreamRecordMap records;
  for (auto& record : *frame->mutable_records()) records[GetStreamId(record)].Swap(&record);
  return records;
}

}  // namespace

PositionArchive::PositionArchive(EventLoop& loop, Disk& disk, Callback<> on_data_loss)
    : loop_(loop), disk_(disk), on_data_loss_(std::move(on_data_loss)) {}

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

bool PositionArchive::MayHaveMatch(FileId file, const proto::FindStreams& request) const {
  if (!HasFile(file)) return false;
  const auto hashes = account_hashes_.find(std::to_underlying(file));
  return hashes == account_hashes_.end() ||
         (!request.account().empty() && std::ranges::binary_search(hashes->second, HashAccount(request.account()))) ||
         (request.link_id() != 0 &&
          std::ranges::binary_search(hashes->second, static_cast<uint32_t>(request.link_id())));
}

void PositionArchive::UpdateFile(FileId file, Update update, FileCompletion done) {
  operations_.push_back({std::to_underlying(file), std::move(update), std::move(done)});
  if (operations_.size() == 1) StartOperation();
}

void PositionArchive::StartOperation() {
  const uint32_t file_index = operations_.front().file_index;
  if (!stored_files_[file_index]) return loop_.Post(lifetime_.Bind([this] { ApplyUpdate({}); }));
  disk_.ReadFile(GetFilePath(file_index), lifetime_.Bind([this, file_index](const Result<Buffer>& file) {
    auto records = DecodeFile(file);
    if (records) return ApplyUpdate(std::move(*records));
    spdlog::error("cannot read {}: {}", GetFilePath(file_index), records.error().message);
    if (records.error().code == ErrorCode::kDataLoss || records.error().code == ErrorCode::kNotFound) {
      stored_files_.reset(file_index);
      on_data_loss_();
    }
    FinishOperation(std::move(records));
  }));
}

void PositionArchive::ApplyUpdate(StreamRecordMap records) {
  Operation& operation = operations_.front();
  bool has_changed = false;
  for (const auto& [id, record] : operation.update.merged_records)
    has_changed |= MergeStreamRecord(record, records[id]);
  const WallTime oldest_time = loop_.GetWallTime() - kPositionRetention;
  const auto should_remove = [&](const StreamRecordMap::value_type& entry) {
    const auto removed = operation.update.removed_records.find(entry.first);
    return GetUpdateTime(entry.second) < oldest_time ||
           (removed != operation.update.removed_records.end() && !MergeStreamRecord(entry.second, removed->second));
  };
  has_changed |= std::erase_if(records, should_remove) > 0;
  if (!has_changed) return FinishOperation(std::move(records));

  std::vector<const proto::StreamRecord*> frame_records;
  for (const auto& [id, record] : records) frame_records.push_back(&record);
  ReplaceFile(disk_, GetFilePath(operation.file_index),
              Buffer::CopyFrom(AsBytes(EncodePositionFrame({}, frame_records))),
              lifetime_.Bind([this, records = std::move(records)](const Result<>& replaced) mutable {
                if (!replaced) return FinishOperation(ForwardError(replaced));
                stored_files_.set(operations_.front().file_index);
                FinishOperation(std::move(records));
              }));
}

void PositionArchive::FinishOperation(Result<StreamRecordMap> result) {
  const uint32_t file_index = operations_.front().file_index;
  if (result && stored_files_[file_index]) account_hashes_[file_index] = HashAccounts(*result);
  if (result && file_index < kRecentFileCount) {
    id_filters_[file_index].assign(kIdFilterSize, false);
    for (const auto& [id, record] : *result) id_filters_[file_index][GetIdFilterIndex(id)] = true;
  }
  std::vector<FileCompletion> completions;
  for (Operation& operation : operations_) {
    const bool is_read = operation.update.merged_records.empty() && operation.update.removed_records.empty();
    if (completions.empty() || (result && is_read && operation.file_index == file_index)) {
      completions.push_back(std::exchange(operation.done, nullptr));
    }
  }
  std::erase_if(operations_, [](const Operation& operation) { return !operation.done; });
  if (!operations_.empty()) StartOperation();
  for (FileCompletion& done : completions) done(result);
}

}  // namespace stripecast
