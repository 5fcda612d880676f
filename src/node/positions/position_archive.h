#pragma once

#include <functional>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "io/disk/disk.h"
#include "io/event_loop.h"
#include "node/positions/entry_query.h"
#include "node/positions/retention_clock.h"
#include "protocol/key_range.h"
#include "protocol/stream_record.h"

namespace stripecast {

// The records of idle streams: two hash tables on disk. Each file holds one range of ids, whose high bits are uniformly
// distributed. The recent files are few, so that each can take new records every minute. The bucket files are many, so
// that each stays small. Memory is 4 bytes for each account, link and stream of the shards' copies in each file.
//
// All copies of one account are in one bucket, so a file can still grow without a bound. It is then stored as several
// parts, and one step of the event loop handles one part. A part ends where the next one begins. A split writes the
// upper part first, so after a crash the lower part may have records beyond its end, which are ignored.
//
// Operations run one at a time, and the queued reads of a part share one disk read. Not thread-safe.
class PositionArchive {
 public:
  // Recent files sort before bucket files.
  enum class FileId : uint32_t {};

  // One file on the disk.
  struct Part {
    // Each returns false only if the part has no such record.
    [[nodiscard]] bool MayHaveRecord(StreamId id) const;
    [[nodiscard]] bool MayHaveMatch(const SearchKeys& keys) const;  // See ListSearchKeys.
    [[nodiscard]] bool MayHaveUpdateSince(WallTime time) const;

    KeyRange range;
    bool is_stored = false;
    uint64_t byte_count = 0;
    // Not 0 while a split is unfinished. A write that has failed may still have created the upper part, which would
    // hide the later records of this one after a restart. The next write therefore repeats that split.
    KeyCursor split_cursor = 0;
    // The remaining fields are valid once the part has been read or written.
    bool is_indexed = false;
    std::vector<uint32_t> search_keys;  // Sorted.
    WallTime last_update_time;
    std::vector<bool> id_filter;  // Only in a recent file: a Bloom filter with one hash function.
  };

  using FileCompletion = Callback<const Result<StreamRecordMap>&>;
  using RecordFilter = std::function<bool(const EncodedRecord&)>;
  using PartFilter = std::function<bool(const Part&)>;

  struct Query {
    PartFilter needs_part;
    RecordFilter filter;  // Gets the records of the needed parts in ascending order.
    std::string account;  // If not empty, `filter` passes only records of it, which is faster.
  };

  struct Update {
    StreamRecordMap merged_records;
    StreamRecordMap removed_records;  // A stored record stays if it has later state than its copy here.
    // If set, the update visits every part, and passes the records of each when they are durable. Otherwise it visits
    // only the parts of the records above.
    std::function<void(const StreamRecordMap&)> on_part;
  };

  static constexpr uint64_t kMaxPartSize = 512 << 10;
  static constexpr uint32_t kBucketBitCount = 12;
  static constexpr uint32_t kBucketCount = 1U << kBucketBitCount;
  static constexpr uint32_t kRecentFileCount = 16;
  static constexpr uint32_t kBucketsPerRecentFile = kBucketCount / kRecentFileCount;

  static uint32_t GetBucket(StreamId id) { return std::to_underlying(id) >> (64 - kBucketBitCount); }
  static FileId GetRecentFile(uint32_t bucket) { return FileId{bucket / kBucketsPerRecentFile}; }
  static FileId GetBucketFile(uint32_t bucket) { return FileId{kRecentFileCount + bucket}; }
  static KeyRange GetFileRange(FileId file);

  // `on_data_loss` runs when a part is found corrupt. That operation fails, and the part then counts as empty.
  PositionArchive(EventLoop& loop, Disk& disk, RetentionClock& retention_clock, Callback<> on_data_loss);

  // Creates the directory of the position files if needed. Call once, before any other method.
  void Open(Completion<> done);

  // Returns them in ascending order. The result is valid during this step of the event loop.
  [[nodiscard]] std::span<const Part> ListParts(FileId file) const;
  [[nodiscard]] uint32_t CountStoredParts() const { return stored_part_count_; }
  // Returns the files that an update with `on_part` would split, as 0.4.0 may have written them.
  [[nodiscard]] std::vector<FileId> ListOversizedFiles() const;
  // Returns false only if `file` has no record of `id`.
  [[nodiscard]] bool MayHaveRecord(FileId file, StreamId id) const;

  // Returns the records of `file` that pass `query` and have not expired by `retention_clock`. It decodes no others,
  // and writes nothing.
  void ReadFile(FileId file, Query query, FileCompletion done);
  // Durably applies `update` to `file`. From the parts that it visits, it also drops the records that are older than
  // kPositionRetention by `retention_clock`, unless that is the only change and the disk refuses it.
  void UpdateFile(FileId file, Update update, Completion<> done);

 private:
  struct Operation {
    FileId file{};
    Query query;  // Empty for an update.
    Update update;
    FileCompletion done;
    KeyCursor cursor = 0;  // The parts before it are finished.
    Result<StreamRecordMap> result;
  };

  void ListFiles(Completion<> done);
  std::vector<Part>& GetParts(FileId file);
  // Returns the part that the first operation is visiting.
  Part& GetActivePart() { return GetParts(operations_.front().file)[active_part_index_]; }
  [[nodiscard]] std::optional<size_t> FindNextPart(const Operation& operation) const;
  void QueueOperation(Operation operation);
  void VisitNextPart();
  // Returns an empty string unless the active part is indexed and all queued operations on its file need only one
  // account's records.
  std::string_view FindOnlyAccount();
  void ContinueOperation(const std::vector<EncodedRecord>& records, ByteSpan stored_bytes);
  void ContinueReads(const std::vector<EncodedRecord>& records);
  void ApplyUpdate(StreamRecordMap records, bool has_expired_records, ByteSpan stored_bytes);
  // Both store `records` in the active part and in the new parts that are split from its upper end.
  void SplitPart(StreamRecordMap records, bool has_changed);
  void WritePart(KeyCursor begin, const Buffer& bytes, StreamRecordMap records, bool has_changed);
  void FinishPart(const StreamRecordMap& records);
  void FinishOperation(const Result<StreamRecordMap>& result);

  EventLoop& loop_;
  Disk& disk_;
  RetentionClock& retention_clock_;
  Callback<> on_data_loss_;
  std::map<FileId, std::vector<Part>> parts_;  // Those of a file cover its range.
  uint32_t stored_part_count_ = 0;
  std::list<Operation> operations_;
  size_t active_part_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace stripecast
