#pragma once

#include "headend/accounts/shard_client.h"
#include "headend/accounts/shard_witness.h"

namespace stripecast {

// Changes the shard map to follow added, draining and abandoned groups. Each owned group has one, and only that of the
// lowest group acts. It stores each map there first, under its owner's fence, which orders the maps without etcd.
//
// A move has two maps. The first adds the next members, and requests then need a quorum of both sets. Once each group's
// ShardMover has finished, the second drops the previous members. A move needs every group, and is never cancelled.
// The first move of a cluster, and one after a loss of shards, also rebuilds the entries. A move from two members
// to the same two gives each what it has missed. Not thread-safe.
class ShardBalancer {
 public:
  // The referents must outlive this object.
  ShardBalancer(StreamContext context, ShardClient& shards, ShardWitness& witness, PositionQuorum& quorum)
      : context_(context), shards_(shards), witness_(witness), quorum_(quorum) {}

  // Succeeds if the shards no longer need the group, and otherwise makes them leave it. The error has
  // kPositionCopyPhrase while a move makes progress.
  [[nodiscard]] Result<> CheckRemoval();

 private:
  [[nodiscard]] bool IsLeader() const;
  [[nodiscard]] bool IsSettled() const { return shards_.IsBalanced() && shards_.table() == published_table_; }
  // Fails unless this head-end knows every group, and all are available.
  [[nodiscard]] Result<> CheckGroups() const;
  Task<> FollowGroups();
  // With `needs_new_move`, it succeeds only after a move that has begun during the call.
  Task<> BalanceShards(bool needs_new_move);
  // Copies the records to the groups that the witness marks as lagging, and clears the marks.
  Task<> UpdateLaggingGroups();
  // Stores in this group that the shards should leave it with the successor of the present map.
  Task<> RequestRelease();
  // Returns the draining members that have stored such a request for the present map.
  Task<std::vector<GroupIndex>> ListReleasedGroups();
  // Call it before the end of the move of `map`. If abandoned members may have had the only copies of some writes, it
  // adds that to the losses of `map`. One of two members also gets the revoked streams that the witness has.
  Task<> RecordLoss(proto::ShardMap& map);
  // Gives every group the revocations that have no shard. If others were lost under `table`, it adds those of
  // the witness, and revokes all links.
  Task<> SpreadGlobalRevocations(const ShardTable* table);
  [[nodiscard]] proto::ShardMap MakeSuccessor(proto::ShardMap map) const;
  // Stores `map` in this group, and then in all others.
  Task<> PublishMap(proto::ShardMap map);
  Task<> AccessAllGroups(proto::AccessShards request);
  Task<> WaitForMovers(uint64_t version);

  StreamContext context_;
  ShardClient& shards_;
  ShardWitness& witness_;
  PositionQuorum& quorum_;
  std::shared_ptr<const ShardTable> published_table_;
  TaskGroup release_requests_;
  Task<> task_ = FollowGroups();
};

}  // namespace stripecast
