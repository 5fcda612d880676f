#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <vector>

#include "headend/streams/stream_id.h"

namespace stripecast {

// What the answers to a request prove. Each value includes those before it. With three or more members, all need two
// of a shard's three holders. With fewer, the values from kAllWrites on need every member, and the others need one.
enum class ShardConsistency : uint8_t {
  kNone,
  kAvailable,    // The request's records are stored. The nodes may not have caught up.
  kRevocations,  // No acknowledged revocation is missing.
  kAllWrites,    // No acknowledged start is missing either, and every later request sees this one's records.
  kCurrent,      // The nodes have caught up.
};

// By group, the consistency that its answer would have if it were a shard's only holder.
using HolderAnswers = std::map<GroupIndex, ShardConsistency>;
using HolderList = absl::InlinedVector<GroupIndex, 6>;

// The holders of each account shard under one ShardMap: the three members with the highest MixHash(shard, group), so a
// change of one member among N moves 3/N of the copies.
class ShardTable {
 public:
  explicit ShardTable(proto::ShardMap map);

  [[nodiscard]] const proto::ShardMap& map() const { return map_; }
  [[nodiscard]] bool IsMoving() const { return !map_.next_groups().empty(); }
  // Then one holder may store a record alone, and the other may later answer alone.
  [[nodiscard]] bool HasTwoMembers() const { return map_.groups_size() == 2 || map_.next_groups_size() == 2; }
  [[nodiscard]] bool HasMember(GroupIndex group) const;
  // Returns whether so many members were removed before their move that acknowledged records may be lost.
  [[nodiscard]] bool HasLostShards(const ClusterView& cluster) const;

  // Returns whether one of two members was removed before its move. The other may lack what that one has stored alone.
  [[nodiscard]] bool HasLostMember(const ClusterView& cluster) const;
  // Returns whether no answers have kAllWrites until the present or the next move has ended.
  [[nodiscard]] bool MayLackWrites(const ClusterView& cluster) const {
    return map_.is_rebuilding() || HasLostMember(cluster);
  }
  // Returns whether the shard's copy of the stream with `ticket` is not final even if it says so; see ShardMap.losses.
  [[nodiscard]] bool IsCopyOutdated(const proto::Ticket& ticket) const;

  // Returns the present and the next holders of `shard`.
  [[nodiscard]] HolderList ListHolders(ShardIndex shard) const;
  // Returns the available holders that a request asks first: a quorum, or all of fewer than three.
  [[nodiscard]] HolderList ChooseQuorum(const ClusterView& cluster, ShardIndex shard) const;
  // Returns the groups to which `source` copies the records of `shard` during the move.
  [[nodiscard]] HolderList ListMoveTargets(GroupIndex source, ShardIndex shard) const;
  [[nodiscard]] ShardConsistency EvaluateAnswers(const ClusterView& cluster, ShardIndex shard,
                                                 const HolderAnswers& answers) const;
  // Returns whether so many holders have stored the records of a request that one has them after the loss of any group.
  [[nodiscard]] bool IsReplicated(const ClusterView& cluster, ShardIndex shard, HolderAnswers answers) const;

 private:
  struct Holders {
    HolderList present;
    HolderList next;
  };

  proto::ShardMap map_;
  std::vector<Holders> holders_;  // By shard.
};

// Returns the groups that should hold the shards after `map`: those that are not draining. While they are fewer than a
// shard's holders, draining members stay too, except `released_groups`, whose removal has begun.
std::vector<GroupIndex> ListIntendedMembers(const ClusterView& cluster, const proto::ShardMap& map,
                                            const std::vector<GroupIndex>& released_groups = {});

// Returns whether `group` exists, and the reports show a read quorum of its nodes.
bool IsGroupAvailable(const ClusterView& cluster, GroupIndex group);
// The same with a write quorum too, which is the larger one in a group of four or five.
bool IsGroupWritable(const ClusterView& cluster, GroupIndex group);
// Returns whether `group` is neither writable nor removed.
inline bool MayGroupReturn(const ClusterView& cluster, GroupIndex group) {
  return !IsGroupWritable(cluster, group) && !cluster.IsGroupRemoved(group);
}

}  // namespace stripecast
