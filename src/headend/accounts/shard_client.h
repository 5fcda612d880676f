#pragma once

#include <memory>

#include "headend/accounts/shard_table.h"
#include "headend/streams/position_quorum.h"

namespace stripecast {

// The merged answers of the holders of one or more shards.
struct ShardRead {
  // Fails with kUnavailable, and the cause, if the answers do not have `required`.
  [[nodiscard]] Result<> CheckConsistency(ShardConsistency required) const;

  StreamRecordMap records;  // By key. They are valid at any consistency, but only it says which may be missing.
  ShardConsistency consistency = ShardConsistency::kCurrent;
  std::string cause;            // Of a consistency below the requested one.
  HolderList answering_groups;  // Only for one shard.
  bool is_replicated = true;    // See ShardTable::IsReplicated.
};

// A head-end's access to the account shards. It calls the holders' nodes directly, so it needs no owner and no etcd.
//
// Each node stores the ShardMap, and returns it with an answer to a request that has an earlier one, which is then
// repeated. A move ends only after a write quorum of every group has its map, so no request succeeds with the map
// before it. Not thread-safe.
class ShardClient {
 public:
  // The answers of whole groups, for requests that span many shards.
  struct BatchRead {
    [[nodiscard]] ShardConsistency GetConsistency(const ClusterView& cluster, ShardIndex shard) const;

    std::shared_ptr<const ShardTable> table;  // Null if the answers prove nothing.
    StreamRecordMap records;
    HolderAnswers answers;
    Result<> completeness;  // Fails unless every group that was asked has answered with kAllWrites.
  };

  explicit ShardClient(StreamContext context);

  // Null until this head-end has read a map.
  [[nodiscard]] const std::shared_ptr<const ShardTable>& table() const { return table_; }
  // Returns whether the map has the intended members and no move.
  [[nodiscard]] bool IsBalanced() const;
  // Ignores a `map` that is not later than the present one.
  void AdoptMap(const proto::ShardMap& map);
  // Returns within a timeout, even if there is no map that can give `consistency`.
  Task<> WaitForMap(ShardConsistency consistency);

  // Sends `request` to holders of `shard` until their answers have `consistency`, or all have answered. Never fails.
  Task<ShardRead> AccessShard(ShardIndex shard, proto::AccessShards request, ShardConsistency consistency);
  // Sends each of `records` to all holders of its shard, or to all groups if it has none, in one request for each
  // group. The result has the revocations that may cover their streams. Never fails.
  Task<BatchRead> WriteRecords(const StreamRecordMap& records, proto::AccessShards::Durability durability);
  // Reads the revocations of every group. Never fails.
  Task<BatchRead> ReadAllRevocations();
  // Reads only those with the keys of `records`.
  Task<BatchRead> ReadRevocations(const StreamRecordMap& records);
  // Sends `request` to the nodes of one group, and adopts a later map that they return.
  Task<QuorumRead> AccessGroup(GroupIndex group, proto::AccessShards request);

 private:
  Task<ShardRead> AccessHolders(const ShardTable& table, ShardIndex shard, const proto::AccessShards& request,
                                ShardConsistency consistency);
  [[nodiscard]] Duration GetNodeHedgeDelay() const;
  void CallGroup(GroupIndex group, proto::AccessShards request, Completion<QuorumRead> done);
  // Merges the revocations of `config` into `records`, one page in each step. The result has no records.
  Task<QuorumRead> ReadGroupRevocations(proto::GroupConfig config, StreamRecordMap& records);
  Task<BatchRead> CollectAnswers(std::map<GroupIndex, Task<QuorumRead>> calls);
  // Merges `read` into `records`. Sets `cause` unless the result is kCurrent.
  ShardConsistency AddAnswer(GroupIndex group, const Result<QuorumRead>& read, StreamRecordMap& records,
                             std::string& cause) const;
  Task<> PollMap();

  StreamContext context_;
  std::shared_ptr<const ShardTable> table_;
  Duration mean_latency_{};  // Of the recent successful requests to a group.
  Lifetime lifetime_;
  Task<> poll_ = PollMap();
};

// Returns the record that stores `map` under `id`.
proto::StreamRecord MakeMapRecord(StreamId id, const proto::ShardMap& map, WallTime now);

}  // namespace stripecast
