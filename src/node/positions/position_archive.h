#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <list>
#include <vector>

#include "io/disk/disk.h"
#include "io/event_loop.h"
#include "node/positions/entry_query.h"
#include "node/positions/retention_clock.h"
#include "protocol/stream_record.h"

namespace stripecast {

// The records of idle streams: two hash tables on disk. Each file holds one range of ids, whose high bits are uniformly
// distributed. The recent files are few, so that each can take new records every minute. The bucket files are many, so
// that each stays small. Memory is 4 bytes for each account, link and stream of the shards' copies in each file.
// Operations run one at a time, and the queued reads of a file share one disk read. Not thread-safe.
class PositionArchive {
 public:
  // Recent files sort before bucket files.
  enum class FileId : uint32_t {};

  using FileCompletion = Callback<const Result<StreamRecordMap>&>;
  using RecordFilter = std::function<bool(const EncodedRecord&)>;

  struct Update {
    StreamRecordMap merged_records;
    StreamRecordMap removed_records;  // A stored record stays if it has later state than its copy here.
  };

  static constexpr uint32_t kBucketBitCount = 12;
  static constexpr uint32_t kBucketCount = 1U << kBucketBitCount;
  static constexpr uint32_t kRecentFileCount = 16;
  static constexpr uint32_t kBucketsPerRecentFile = kBucketCount / kRecentFileCount;

  static uint32_t GetBucket(StreamId id) { return std::to_underlying(id) >> (64 - kBucketBitCount); }
  static StreamId GetFirstId(uint32_t bucket) { return StreamId{uint64_t{bucket} << (64 - kBucketBitCount)}; }
  static FileId GetRecentFile(uint32_t bucket) { return FileId{bucket / kBucketsPerRecentFile}; }
  static FileId GetBucketFile(uint32_t bucket) { return FileId{kRecentFileCount + bucket}; }

  // `on_data_loss` runs when a file is found corrupt. That operation fails, and the file then counts as empty.
  PositionArchive(EventLoop& loop, Disk& disk, RetentionClock& retention_clock, Callback<> on_data_loss);

  // Creates the directory of the position files if needed. Call once, before any other method.
  void Open(Completion<> done);

  [[nodiscard]] bool HasFile(FileId file) const { return stored_files_[std::to_underlying(file)]; }
  [[nodiscard]] uint32_t CountFiles() const { return stored_files_.count(); }
  // Returns false only if no recent file has a record of `id`.
  [[nodiscard]] bool MayHaveRecentRecord(StreamId id) const;
  // Returns false only if `file` has no copy with one of `search_keys`; see ListSearchKeys.
  [[nodiscard]] bool MayHaveMatch(FileId file, const SearchKeys& search_keys) const;
  // Returns false only if no record of `file` was updated at `time` or later.
  [[nodiscard]] bool MayHaveUpdateSince(FileId file, WallTime time) const;

  // Returns the records of `file` that pass `filter` and have not expired by `retention_clock`. It decodes no
  // others, and writes nothing. If `account` is not empty, `filter` passes only records of it, which is faster.
  void ReadFile(FileId file, RecordFilter filter, std::string account, FileCompletion done);
  // Durably applies `update`, which may be empty, to `file`. It also drops the records that are older than
  // kPositionRetention by `retention_clock`, unless that is the only change and the disk refuses it. Returns all
  // records of the file.
  void UpdateFile(FileId file, Update update, FileCompletion done);

 private:
  struct Operation {
    uint32_t file_index = 0;
    RecordFilter filter;  // Empty for an update.
    std::string account;
    Update update;
    FileCompletion done;
    Buffer stored_bytes;  // Of the file, once it has been read.
  };

  void ListFiles(Completion<> done);
  void QueueOperation(Operation operation);
  void StartOperation();
  // Returns an empty string unless the file is indexed and all its queued operations need only one account's records.
  [[nodiscard]] std::string_view FindOnlyAccount(uint32_t file_index) const;
  void ContinueOperation(const std::vector<EncodedRecord>& records);
  void IndexFile(uint32_t file_index, const std::vector<EncodedRecord>& records);
  void FinishReads(const std::vector<EncodedRecord>& records);
  void ApplyUpdate(StreamRecordMap records, bool has_expired_records);
  void FinishOperation(const Result<StreamRecordMap>& result);

  EventLoop& loop_;
  Disk& disk_;
  RetentionClock& retention_clock_;
  Callback<> on_data_loss_;
  std::bitset<kRecentFileCount + kBucketCount> stored_files_;
  // For each recent file, a Bloom filter of its ids with one hash function. It is empty until the file has been read.
  std::array<std::vector<bool>, kRecentFileCount> id_filters_;
  // The sorted search keys of each file that has been read, by file index.
  std::map<uint32_t, std::vector<uint32_t>> search_keys_;
  std::map<uint32_t, WallTime> last_update_times_;  // Of the same files.
  std::list<Operation> operations_;
  Lifetime lifetime_;
};

}  // namespace stripecast
