// Bulk reads and writes of the records on a group's nodes, for moves of shards and for backups. They need no owner.
#pragma once

#include "headend/streams/position_quorum.h"
#include "headend/streams/stream_id.h"

namespace stripecast {

using RecordsByGroup = std::map<GroupIndex, StreamRecordMap>;

// A node's archive has one file for each bucket, which is the first 12 bits of a record's key.
inline uint32_t GetKeyBucket(StreamId key) { return std::to_underlying(key) >> 52; }

// One request of an import has at most this many buckets. A node replaces and syncs their files one at a time.
constexpr size_t kImportBucketCount = 64;
// For one request of a scan or an import to a node.
constexpr Duration kRecordTransferTimeout = 30s;

// The progress of one source of a merge of pages. The sources' pages end at different keys, so each source may be one
// page ahead of the slowest. That lets them be read concurrently, and bounds the records that wait for the merge.
struct ScanProgress {
  [[nodiscard]] bool NeedsPage(KeyCursor lowest_cursor, KeyCursor end_cursor) const {
    return last_page.begin <= lowest_cursor && last_page.end < end_cursor;
  }
  void AddPage(KeyCursor next_cursor) { last_page = {last_page.end, next_cursor}; }

  KeyRange last_page;
};

// Merges the pages of several nodes of one group, in the order of their keys.
class GroupScan {
 public:
  // Reads `range` from the nodes of `slots`. `shards` is as in ScanStreams.
  GroupScan(StreamContext context, const proto::GroupConfig& config, std::span<const SlotIndex> slots,
            KeyRange range = {}, std::span<const ShardIndex> shards = {});

  // Reads one page from each of the slowest nodes, and returns the records that all nodes have passed since the
  // previous call. A node that fails is left out. Fails with kUnavailable unless a read quorum remains.
  Task<StreamRecordMap> ReadRecords();
  // All records before this cursor have been returned.
  [[nodiscard]] KeyCursor next_cursor() const { return remaining_range_.begin; }
  [[nodiscard]] bool IsFinished() const { return remaining_range_.begin == remaining_range_.end; }

 private:
  StreamContext context_;
  proto::GroupConfig config_;
  proto::ScanStreams request_;
  KeyRange remaining_range_;
  std::map<SlotIndex, ScanProgress> nodes_;  // Those that have not failed.
  StreamRecordMap records_;                  // Those in remaining_range_, of which a node may have another copy.
};

// Removes the entries before `cursor` from `records`, and returns them.
StreamRecordMap ExtractRecordsBefore(KeyCursor cursor, StreamRecordMap& records);

// Stores `batches` in the archives of their groups at the same time, except removed ones. A node that lacks `import_id`
// later copies all records from its peers.
Task<> ImportRecords(StreamContext context, uint64_t import_id, RecordsByGroup batches);

template <typename Response>
Task<Response> CallNode(StreamContext context, const proto::SlotAssignment& node,
                        const google::protobuf::MessageLite& request, Duration timeout) {
  return CallAsync<Response>([&](Completion<Response> done) {
    context.rpc_client.Call<Response>(node.internal_address(), request, timeout, std::move(done));
  });
}

}  // namespace stripecast
