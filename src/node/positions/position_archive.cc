#include "node/positions/position_archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <bit>

namespace stripecast {
namespace {

using FileId = PositionArchive::FileId;
using Part = PositionArchive::Part;

// About 4% false positives for a group of 2,000 viewers.
constexpr size_t kIdFilterSize = size_t{1} << 16;
// A part above this size is split even if none of its records has changed.
constexpr uint64_t kOversizedPartSize = 2 * PositionArchive::kMaxPartSize;

bool IsRecentFile(FileId file) { return std::to_underlying(file) < PositionArchive::kRecentFileCount; }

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

void IndexPart(FileId file, const std::vector<EncodedRecord>& records, Part& part) {
  part.is_indexed = true;
  part.search_keys = CollectSearchKeys(records);
  part.last_update_time =
      records.empty() ? WallTime() : std::ranges::max(records, {}, &EncodedRecord::update_time).update_time;
  if (!IsRecentFile(file)) return;
  part.id_filter.assign(kIdFilterSize, false);
  for (const EncodedRecord& record : records) part.id_filter[GetIdFilterIndex(record.id)] = true;
}

std::string GetPartName(FileId file, KeyCursor begin) {
  const uint32_t index = std::to_underlying(file);
  const std::string name = IsRecentFile(file) ? fmt::format("recent-{:02}", index)
                                              : fmt::format("bucket-{:04}", index - PositionArchive::kRecentFileCount);
  return begin == PositionArchive::GetFileRange(file).begin ? name : fmt::format("{}-{:010}", name, begin);
}

std::string GetPartPath(FileId file, KeyCursor begin) {
  return fmt::format("{}/{}", kPositionDirectory, GetPartName(file, begin));
}

// The inverse of GetPartName.
std::optional<std::pair<FileId, KeyCursor>> ParsePartName(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  uint32_t number = 0;
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[1], &number) || number >= PositionArchive::kBucketCount)
    return std::nullopt;
  const FileId file = fields[0] == "recent" ? FileId{number} : PositionArchive::GetBucketFile(number);
  const KeyRange range = PositionArchive::GetFileRange(file);
  KeyCursor begin = range.begin;
  if (fields.size() > 2 && !absl::SimpleAtoi(fields[2], &begin)) return std::nullopt;
  if (begin < range.begin || begin >= range.end || GetPartName(file, begin) != name) return std::nullopt;
  return std::pair(file, begin);
}

// Returns the cursor above which the records in `range` fill half of a part, or 0 if they all fit in one part.
KeyCursor FindSplitCursor(const StreamRecordMap& records, KeyRange range) {
  KeyCursor split_cursor = 0;
  KeyCursor previous_cursor = 0;
  uint64_t byte_count = 0;
  for (const auto& [id, record] : range.SelectEntries(records) | std::views::reverse) {
    if (split_cursor == 0 && byte_count >= PositionArchive::kMaxPartSize / 2 && GetKeyCursor(id) < previous_cursor)
      split_cursor = previous_cursor;
    previous_cursor = GetKeyCursor(id);
    byte_count += record.ByteSizeLong();
    if (split_cursor != 0 && byte_count > PositionArchive::kMaxPartSize) return split_cursor;
  }
  return 0;
}

// Returns the records in `range` that pass `filter` and have not expired at `now`.
Result<StreamRecordMap> DecodeRecords(const std::vector<EncodedRecord>& records, KeyRange range,
                                      const PositionArchive::RecordFilter& filter, WallTime now) {
  const WallTime oldest_time = now - kPositionRetention;
  StreamRecordMap decoded;
  for (const EncodedRecord& encoded : records) {
    if (encoded.update_time < oldest_time || !range.Contains(encoded.id) || !filter(encoded)) continue;
    auto record = DecodeRecord(encoded);
    if (!record) return ForwardError(record);
    decoded[encoded.id].Swap(&*record);
  }
  return decoded;
}

// Returns whether `records` has changed. Adds no record outside `range` or last updated before `oldest_time`.
bool MergeRecords(const StreamRecordMap& merged_records, KeyRange range, WallTime oldest_time,
                  StreamRecordMap& records) {
  bool has_changed = false;
  for (const auto& [id, record] : range.SelectEntries(merged_records)) {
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

bool PositionArchive::Part::MayHaveRecord(StreamId id) const {
  return is_stored && range.Contains(id) && (id_filter.empty() || id_filter[GetIdFilterIndex(id)]);
}

bool PositionArchive::Part::MayHaveMatch(const SearchKeys& keys) const {
  const auto is_listed = [this](uint32_t key) { return std::ranges::binary_search(search_keys, key); };
  return is_stored && (!is_indexed || std::ranges::any_of(keys, is_listed));
}

bool PositionArchive::Part::MayHaveUpdateSince(WallTime time) const {
  return is_stored && (!is_indexed || last_update_time >= time);
}

KeyRange PositionArchive::GetFileRange(FileId file) {
  const uint32_t index = std::to_underlying(file);
  return IsRecentFile(file) ? KeyRange::FromBuckets(index * kBucketsPerRecentFile, kBucketsPerRecentFile)
                            : KeyRange::FromBuckets(index - kRecentFileCount, 1);
}

PositionArchive::PositionArchive(EventLoop& loop, Disk& disk, RetentionClock& retention_clock, Callback<> on_data_loss)
    : loop_(loop), disk_(disk), retention_clock_(retention_clock), on_data_loss_(std::move(on_data_loss)) {}

void PositionArchive::Open(Completion<> done) {
  disk_.CreateDirectory(kPositionDirectory, lifetime_.Bind([this, done = std::move(done)](Result<> created) mutable {
    if (!created) return done(std::move(created));
    disk_.SyncDirectory(".", lifetime_.Bind([this, done = std::move(done)](Result<> synced) mutable {
      if (!synced) return done(std::move(synced));
      // A crash may have left the name of an upper part unsynced, and the next write drops its records from the lower.
      disk_.SyncDirectory(kPositionDirectory, lifetime_.Bind([this, done = std::move(done)](Result<> result) mutable {
        result ? ListFiles(std::move(done)) : done(std::move(result));
      }));
    }));
  }));
}

void PositionArchive::ListFiles(Completion<> done) {
  disk_.ListDirectory(
      kPositionDirectory,
      lifetime_.Bind([this, done = std::move(done)](const Result<std::vector<FileInfo>>& files) mutable {
        if (!files) return done(ForwardError(files));
        std::map<std::pair<FileId, KeyCursor>, uint64_t> sizes;
        for (const FileInfo& file : *files) {
          if (const auto part = ParsePartName(file.name)) sizes[*part] = file.size;
        }
        for (const auto& [part, size] : sizes) {
          const auto [file, begin] = part;
          std::vector<Part>& parts = GetParts(file);
          if (begin != parts.back().range.begin) {
            const KeyRange range{begin, std::exchange(parts.back().range.end, begin)};
            parts.push_back({.range = range});
          }
          parts.back().is_stored = true;
          parts.back().byte_count = size;
        }
        stored_part_count_ = sizes.size();
        done({});
      }));
}

std::vector<Part>& PositionArchive::GetParts(FileId file) {
  std::vector<Part>& parts = parts_[file];
  if (parts.empty()) parts.push_back({.range = GetFileRange(file)});
  return parts;
}

std::span<const Part> PositionArchive::ListParts(FileId file) const {
  const auto parts = parts_.find(file);
  return parts == parts_.end() ? std::span<const Part>() : parts->second;
}

std::vector<FileId> PositionArchive::ListOversizedFiles() const {
  std::vector<FileId> files;
  for (const auto& [file, parts] : parts_) {
    if (std::ranges::any_of(parts, [](const Part& part) { return part.byte_count > kOversizedPartSize; }))
      files.push_back(file);
  }
  return files;
}

bool PositionArchive::MayHaveRecord(FileId file, StreamId id) const {
  return std::ranges::any_of(ListParts(file), [id](const Part& part) { return part.MayHaveRecord(id); });
}

void PositionArchive::ReadFile(FileId file, Query query, FileCompletion done) {
  QueueOperation({.file = file, .query = std::move(query), .done = std::move(done)});
}

void PositionArchive::UpdateFile(FileId file, Update update, Completion<> done) {
  if (!update.merged_records.empty()) GetParts(file);
  auto finish = [done = std::move(done)](const Result<StreamRecordMap>& result) mutable {
    done(result ? Result<>() : ForwardError(result));
  };
  QueueOperation({.file = file, .update = std::move(update), .done = std::move(finish)});
}

void PositionArchive::QueueOperation(Operation operation) {
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) VisitNextPart();
}

std::optional<size_t> PositionArchive::FindNextPart(const Operation& operation) const {
  const auto is_needed = [&operation](const Part& part) {
    if (part.range.end <= operation.cursor || !operation.result) return false;
    if (operation.query.filter) return part.is_stored && operation.query.needs_part(part);
    const Update& update = operation.update;
    return !part.range.SelectEntries(update.merged_records).empty() ||
           (part.is_stored && (update.on_part || !part.range.SelectEntries(update.removed_records).empty()));
  };
  const std::span<const Part> parts = ListParts(operation.file);
  const auto part = std::ranges::find_if(parts, is_needed);
  return part == parts.end() ? std::nullopt : std::optional<size_t>(part - parts.begin());
}

void PositionArchive::VisitNextPart() {
  const std::optional<size_t> index = FindNextPart(operations_.front());
  if (!index)
    return loop_.Post(lifetime_.Bind([this] { FinishOperation(std::exchange(operations_.front().result, {})); }));
  active_part_index_ = *index;
  if (!GetActivePart().is_stored) return loop_.Post(lifetime_.Bind([this] { ContinueOperation({}, {}); }));
  const std::string path = GetPartPath(operations_.front().file, GetActivePart().range.begin);
  disk_.ReadFile(path, lifetime_.Bind([this, path](const Result<Buffer>& bytes) {
    Part& part = GetActivePart();
    const auto records = bytes ? ListEncodedRecords(bytes->span(), FindOnlyAccount()) : ForwardError(bytes);
    if (records && !part.is_indexed) IndexPart(operations_.front().file, *records, part);
    if (records) return ContinueOperation(*records, bytes->span());
    spdlog::error("cannot read {}: {}", path, records.error().message);
    if (records.error().code == ErrorCode::kDataLoss || records.error().code == ErrorCode::kNotFound) {
      part = {.range = part.range, .split_cursor = part.split_cursor};
      --stored_part_count_;
      on_data_loss_();
    }
    FinishOperation(ForwardError(records));
  }));
}

std::string_view PositionArchive::FindOnlyAccount() {
  const Operation& first = operations_.front();
  const auto needs_other_records = [&first](const Operation& operation) {
    return operation.file == first.file && operation.query.account != first.query.account;
  };
  if (!GetActivePart().is_indexed || std::ranges::any_of(operations_, needs_other_records)) return {};
  return first.query.account;
}

void PositionArchive::ContinueOperation(const std::vector<EncodedRecord>& records, ByteSpan stored_bytes) {
  if (operations_.front().query.filter) return ContinueReads(records);
  const KeyRange range = GetActivePart().range;
  operations_.front().cursor = range.end;
  auto decoded = DecodeRecords(records, range, [](const EncodedRecord&) { return true; }, retention_clock_.ReadTime());
  if (!decoded) return FinishOperation(decoded);
  const bool has_expired_records = decoded->size() < records.size();
  ApplyUpdate(std::move(*decoded), has_expired_records, stored_bytes);
}

void PositionArchive::ContinueReads(const std::vector<EncodedRecord>& records) {
  const FileId file = operations_.front().file;
  const KeyRange range = GetActivePart().range;
  std::list<Operation> finished_reads;
  for (auto next = operations_.begin(); next != operations_.end();) {
    const auto read = next++;
    if (!read->query.filter || read->file != file) continue;
    if (FindNextPart(*read) == active_part_index_) {
      read->cursor = range.end;
      auto decoded = DecodeRecords(records, range, read->query.filter, retention_clock_.ReadTime());
      if (decoded) read->result->merge(*decoded);
      if (!decoded) read->result = ForwardError(decoded);
    }
    if (!FindNextPart(*read)) finished_reads.splice(finished_reads.end(), operations_, read);
  }
  if (!operations_.empty()) VisitNextPart();
  for (Operation& read : finished_reads) read.done(read.result);
}

void PositionArchive::ApplyUpdate(StreamRecordMap records, bool has_expired_records, ByteSpan stored_bytes) {
  Operation& operation = operations_.front();
  const Part& part = GetActivePart();
  const WallTime oldest_time = retention_clock_.ReadTime() - kPositionRetention;
  bool has_changed = MergeRecords(operation.update.merged_records, part.range, oldest_time, records);
  const auto should_remove = [&](const StreamRecordMap::value_type& entry) {
    const auto removed = operation.update.removed_records.find(entry.first);
    return removed != operation.update.removed_records.end() && !MergeStreamRecord(entry.second, removed->second);
  };
  has_changed |= std::erase_if(records, should_remove) > 0;
  if (!has_changed && part.byte_count > kOversizedPartSize) return SplitPart(std::move(records), has_changed);
  if (!has_changed && !has_expired_records) return FinishPart(records);

  // A catch-up has an update from each peer. Those that this write covers find no change when their turn comes.
  for (const Operation& queued : operations_) {
    if (has_changed && &queued != &operation && queued.file == operation.file) {
      MergeRecords(queued.update.merged_records, part.range, oldest_time, records);
    }
  }
  const Buffer bytes = Buffer::CopyFrom(AsBytes(EncodeArchiveFrame(records)));
  // A merge also reports the fields that a file omits as a change.
  if (std::ranges::equal(bytes.span(), stored_bytes)) return FinishPart(records);
  if (bytes.size() > kMaxPartSize || part.split_cursor != 0) return SplitPart(std::move(records), has_changed);
  WritePart(part.range.begin, bytes, std::move(records), has_changed);
}

void PositionArchive::SplitPart(StreamRecordMap records, bool has_changed) {
  Part& part = GetActivePart();
  if (part.split_cursor == 0) part.split_cursor = FindSplitCursor(records, part.range);
  const KeyRange range{std::max(part.split_cursor, part.range.begin), part.range.end};
  const auto selected = range.SelectEntries(records);
  const Buffer bytes = Buffer::CopyFrom(AsBytes(EncodeArchiveFrame(StreamRecordMap(selected.begin(), selected.end()))));
  WritePart(range.begin, bytes, std::move(records), has_changed);
}

void PositionArchive::WritePart(KeyCursor begin, const Buffer& bytes, StreamRecordMap records, bool has_changed) {
  const FileId file = operations_.front().file;
  auto on_replaced = [=, this, records = std::move(records)](const Result<>& replaced) mutable {
    if (!replaced) return has_changed ? FinishOperation(ForwardError(replaced)) : FinishPart(records);
    Part& part = GetActivePart();
    Part written{.range = {begin, part.range.end}, .is_stored = true, .byte_count = bytes.size()};
    IndexPart(file, ListEncodedRecords(bytes.span()).value(), written);
    if (begin == part.range.begin) {
      if (!part.is_stored) ++stored_part_count_;
      part = std::move(written);
      return FinishPart(records);
    }
    ++stored_part_count_;
    part.range.end = std::exchange(part.split_cursor, 0);
    std::vector<Part>& parts = GetParts(file);
    parts.insert(parts.begin() + static_cast<ptrdiff_t>(active_part_index_) + 1, std::move(written));
    SplitPart(std::move(records), has_changed);
  };
  ReplaceFile(disk_, GetPartPath(file, begin), bytes, lifetime_.Bind(std::move(on_replaced)));
}

void PositionArchive::FinishPart(const StreamRecordMap& records) {
  const Operation& operation = operations_.front();
  if (operation.update.on_part) operation.update.on_part(records);
  FindNextPart(operation) ? VisitNextPart() : FinishOperation({});
}

void PositionArchive::FinishOperation(const Result<StreamRecordMap>& result) {
  FileCompletion done = std::move(operations_.front().done);
  operations_.pop_front();
  if (!operations_.empty()) VisitNextPart();
  done(result);
}

}  // namespace stripecast
