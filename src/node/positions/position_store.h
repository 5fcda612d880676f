#pragma once

#include <optional>
#include <set>
#include <vector>

#include "node/positions/position_archive.h"
#include "node/positions/position_log.h"

namespace stripecast {

class PageRange;

// All stream records of one node. The record of an ended stream moves from the log's memory to a recent file of the
// archive within about a minute, so memory is proportional to the active streams. After an hour it may move on to a
// bucket file. A move writes before it erases, so a read in that same order misses nothing. Not thread-safe.
class PositionStore {
 public:
  using RecordPredicate = std::function<bool(const proto::StreamRecord&)>;

  // `on_data_loss` runs when archived records are found to be lost.
  PositionStore(EventLoop& loop, Disk& disk, Callback<> on_data_loss);

  // Call once, before any other method.
  void Open(Completion<> done);

  // Sets the group in which the node holds a slot. Records of other groups only point to their streams.
  void set_group(std::optional<GroupIndex> group) { group_ = group; }

  // Takes all writes except imports.
  [[nodiscard]] PositionLog& log() { return log_; }
  [[nodiscard]] const PositionLog& log() const { return log_; }

  // Returns the records of those `ids` that have one. An id may have several, which the caller merges.
  // An archived record is hidden if it has expired by the wall clock, which may be wrong, but not by the retention
  // clock. With `marks_hidden_records`, an id that has no other gets a record with may_be_stale.
  void ReadRecords(const std::vector<StreamId>& ids, Completion<proto::StreamPage> done,
                   bool marks_hidden_records = false);
  // Returns true if the archive may have later state of `id` than a record in memory.
  [[nodiscard]] bool MayHaveRecentRecord(StreamId id) const {
    return archive_.MayHaveRecord(PositionArchive::GetRecentFile(PositionArchive::GetBucket(id)), id);
  }
  // Returns false only if the archive has no record with the key of the shard's `copy`.
  [[nodiscard]] bool MayHaveArchivedCopy(const proto::StreamRecord& copy) const;

  // A page covers the keys from its `cursor`, which starts at 0, up to its `next_cursor`; see KeyCursor. It reads a
  // bounded number of files and records, and may also have some beyond its end. A stream may have several, which the
  // caller merges.
  //
  // Records that are older than `max_age` may be omitted. `shards` is ScanStreams.shards.
  void ScanRecords(uint32_t cursor, Duration max_age, Completion<proto::StreamPage> done,
                   std::vector<uint32_t> shards = {});
  void FindRecords(const proto::FindStreams& request, Completion<proto::StreamPage> done);
  void FindEntries(const proto::EntryQuery& query, uint32_t cursor, Completion<proto::StreamPage> done);
  // Searches only memory.
  [[nodiscard]] proto::StreamPage FindResidentRecords(uint32_t cursor, const RecordPredicate& is_match) const;

  // Merges a page of another node. It is durable after `done` and a sync of the log.
  void ImportRecords(const proto::StreamPage& page, Completion<> done);

 private:
  using FileMap = std::map<PositionArchive::FileId, StreamRecordMap>;
  using FileSet = std::set<PositionArchive::FileId>;

  [[nodiscard]] Duration GetAge(const proto::StreamRecord& record) const;
  // Returns true if `record` may be deleted.
  [[nodiscard]] bool HasExpired(const proto::StreamRecord& record);
  [[nodiscard]] bool IsReserved(const proto::StreamRecord& record) const;
  // Returns true if `record` may leave memory.
  [[nodiscard]] bool IsIdle(const proto::StreamRecord& record);

  // Returns the files with a part in `range` that passes `needs_part`. Ends `range` where such parts reach
  // `max_byte_count`.
  [[nodiscard]] FileSet SelectFiles(const PositionArchive::PartFilter& needs_part, bool includes_buckets,
                                    uint64_t max_byte_count, PageRange& range) const;
  // Adds the records of `files` that pass `query` to `page`, in the order of the files, and returns it. It omits
  // hidden records, unless `includes_hidden_records` is set, which returns them with may_be_stale.
  void ReadFiles(FileSet files, PositionArchive::Query query, proto::StreamPage page,
                 Completion<proto::StreamPage> done, bool includes_hidden_records = false);
  // Calls PositionArchive::UpdateFile, and logs the number of files.
  void UpdateFile(PositionArchive::FileId file, PositionArchive::Update update, Completion<> done);
  // Merges each entry into the archive, in order.
  void MergeFiles(FileMap files, Completion<> done);
  void StoreImportedRecords(const proto::StreamPage& page, Completion<> done);
  void ArchiveIdleRecords();
  void MoveToBucket(uint32_t bucket, StreamRecordMap records);

  EventLoop& loop_;
  Callback<> on_data_loss_;
  PositionLog log_;
  PositionArchive archive_;
  std::unique_ptr<Timer> archive_timer_;
  uint32_t archive_step_;
  std::optional<GroupIndex> group_;
  bool is_disk_full_ = false;  // An import has found so since the last write to a recent file.
  Lifetime lifetime_;
};

}  // namespace stripecast
