#pragma once

#include <bitset>
#include <deque>

#include "io/disk.h"
#include "io/event_loop.h"
#include "protocol/stream_record.h"

namespace stripecast {

// The records of idle streams: a hash table on disk with one file for each bucket, and no index in memory. Operations
// run one at a time, in order. Not thread-safe.
class PositionArchive {
 public:
  static constexpr uint32_t kBucketBitCount = 12;
  static constexpr uint32_t kBucketCount = 1U << kBucketBitCount;

  // A bucket is a range of ids, whose high bits are uniformly distributed.
  static uint32_t GetBucket(StreamId id) { return std::to_underlying(id) >> (64 - kBucketBitCount); }
  static StreamId GetFirstId(uint32_t bucket) { return StreamId{uint64_t{bucket} << (64 - kBucketBitCount)}; }

  // `on_data_loss` runs when a bucket is found corrupt. That operation fails, and the bucket then counts as empty.
  PositionArchive(EventLoop& loop, Disk& disk, Callback<> on_data_loss);

  // Creates the directory of the position files if needed. Call once, before any other method.
  void Open(Completion<> done);

  [[nodiscard]] bool HasBucket(uint32_t bucket) const { return stored_buckets_[bucket]; }

  // Durably merges `records`, which may be empty, into `bucket` and drops the records that are older than
  // kPositionRetention. Returns the whole bucket.
  void MergeBucket(uint32_t bucket, StreamRecordMap records, Completion<StreamRecordMap> done);

 private:
  struct Operation {
    uint32_t bucket = 0;
    StreamRecordMap records;
    Completion<StreamRecordMap> done;
  };

  void ListBuckets(Completion<> done);
  void StartOperation();
  void UpdateBucket(StreamRecordMap records);
  void FinishOperation(Result<StreamRecordMap> result);

  EventLoop& loop_;
  Disk& disk_;
  Callback<> on_data_loss_;
  std::bitset<kBucketCount> stored_buckets_;
  std::deque<Operation> operations_;
  Lifetime lifetime_;
};

}  // namespace stripecast
