#pragma once

#include "headend/accounts/record_transfer.h"
#include "headend/accounts/shard_client.h"

namespace stripecast {

// One owned group's part in a move of account shards (see ShardBalancer).
//
// It stores the move's map on each node before it scans that node, so the scan has every record that was acknowledged
// under the previous map. It copies the records to the shards' next holders, and then stores a mark. During a rebuild,
// it also makes entries from the group's stream records. A new owner starts again, which is harmless.
// Not thread-safe.
class ShardMover {
 public:
  // `cluster` gets the events. It and `shards` must outlive this object.
  ShardMover(StreamContext context, ClusterView& cluster, ShardClient& shards, GroupIndex group)
      : context_(context), cluster_(cluster), shards_(shards), group_(group) {}

 private:
  Task<> FollowMaps();
  Task<> MoveShards(const ShardTable& table);
  // Returns the slots whose nodes have stored the map.
  Task<std::vector<SlotIndex>> FenceNodes(const ShardTable& table);
  // With empty `moved_shards`, it reads all records.
  Task<> CopyRecords(const ShardTable& table, const std::vector<ShardIndex>& moved_shards);
  // Adds what the merged `record` of this group contributes to the next holders. Returns the number of copies.
  size_t RouteRecord(const ShardTable& table, proto::StreamRecord record, RecordsByGroup& batches) const;
  // Sends the group's revocations to their shards' other holders, which may have been restored from a backup.
  Task<> SpreadRevocations();
  // Returns the cursor of the next page.
  Task<KeyCursor> SpreadRevocationPage(KeyCursor cursor);
  // Returns the delay after an attempt of `action` that has failed after `delay`. Records an event when that reaches
  // its maximum.
  Duration ExtendRetryDelay(Duration delay, std::string_view action, const Error& error);
  [[nodiscard]] const GroupView& GetGroup() const { return *context_.cluster.FindGroup(group_); }

  StreamContext context_;
  ClusterView& cluster_;
  ShardClient& shards_;
  GroupIndex group_;
  Task<> moves_ = FollowMaps();
  Task<> spread_ = SpreadRevocations();
};

// Returns whether `group` has finished its part of the move with `version`, or of a later one.
Task<bool> HasFinishedMove(StreamContext context, ShardClient& shards, GroupIndex group, uint64_t version);

}  // namespace stripecast
