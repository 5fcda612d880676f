// Bulk reads and writes of the records on a group's nodes, for moves of shards and for backups. They need no owner.
#pragma once

#include "headend/streams/position_quorum.h"
#include "headend/streams/stream_id.h"

namespace stripecast {

using RecordsByGroup = std::map<GroupIndex, StreamRecordMap>;

// A node's archive has one file for each bucket, which is the first 12 bits of a record's key.
constexpr uint32_t kBucketCount = 4096;
inline uint32_t GetKeyBucket(StreamId key) { return std::to_underlying(key) >> 52; }

// One request of an import has at most this many buckets. A node replaces and syncs their files one at a time.
constexpr size_t kImportBucketCount = 64;
// For one request of a scan or an import to a node.
constexpr Duration kRecordTransferTimeout = 30s;

// Merges the pages of several nodes of one group, in the order of their buckets.
class GroupScan {
 public:
  // Reads the buckets from `first_bucket` on, from the nodes of `slots`. `shards` is as in ScanStreams.
  GroupScan(StreamContext context, const proto::GroupConfig& config, std::span<const SlotIndex> slots,
            uint32_t first_bucket = 0, std::span<const ShardIndex> shards = {});

  // Reads one page from each of at most `max_node_count` slowest nodes, and returns the records that all nodes have
  // passed since the previous call. A node that fails is left out. Fails with kUnavailable unless a read quorum
  // remains.
  Task<StreamRecordMap> ReadRecords(size_t max_node_count = 1);
  // All records before this bucket have been returned. It is kBucketCount at the end.
  [[nodiscard]] uint32_t next_bucket() const { return next_bucket_; }

 private:
  StreamContext context_;
  proto::GroupConfig config_;
  proto::ScanStreams request_;
  uint32_t next_bucket_;
  std::map<SlotIndex, uint32_t> cursors_;
  StreamRecordMap records_;  // Those from next_bucket_ on, of which a node may have another copy.
};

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
