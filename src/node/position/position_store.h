#pragma once

#include <vector>

#include "node/position/position_archive.h"
#include "node/position/position_log.h"

namespace stripecast {

// All stream records of one node. Records move from the log's memory to the archive once they are idle, so memory is
// proportional to the streams of the last two hours, not to the retention period. Not thread-safe.
class PositionStore {
 public:
  // A record stays in memory for at least this long after its last update.
  static constexpr Duration kResidency = 1h;

  // `on_data_loss` runs when archived records are found to be lost.
  PositionStore(EventLoop& loop, Disk& disk, Callback<> on_data_loss);

  // Call once, before any other method.
  void Open(Completion<> done);

  // Takes all writes except imports.
  [[nodiscard]] PositionLog& log() { return log_; }
  [[nodiscard]] const PositionLog& log() const { return log_; }

  // Returns the records of those `ids` that have one. An id may have two, which the caller merges.
  void ReadRecords(const std::vector<StreamId>& ids, Completion<proto::StreamPage> done);
  // Returns the page at `cursor`, which starts at 0. Records that are older than `max_age` may be omitted.
  void ScanRecords(uint32_t cursor, Duration max_age, Completion<proto::StreamPage> done);
  // Merges a page of another node. It is durable after `done` and a sync of the log.
  void ImportRecords(const proto::StreamPage& page, Completion<> done);

 private:
  using BucketMap = std::map<uint32_t, StreamRecordMap>;

  // Merges each entry into the archive and passes the whole bucket to `on_bucket`.
  void MergeBuckets(BucketMap buckets, Callback<const StreamRecordMap&> on_bucket, Completion<> done);
  void ArchiveNextBucket();

  EventLoop& loop_;
  PositionLog log_;
  PositionArchive archive_;
  std::unique_ptr<Timer> archive_timer_;
  uint32_t next_bucket_;
  Lifetime lifetime_;
};

}  // namespace stripecast
