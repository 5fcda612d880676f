#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"
#include "headend/cluster/cluster_view.h"
#include "protocol/position.pb.h"
#include "protocol/record_id.h"

namespace stripecast {

// An account, a signed URL and a stream each belong to one of these; see headend/accounts/shard_entry.h.
using ShardIndex = uint32_t;
constexpr ShardIndex kShardCount = 4096;

// The low 14 bits of a stream id name its home group, which holds its record or a pointer to the group that does. The
// id of an idempotency key has none, and names its shard there instead. The high bits are uniformly distributed.

std::optional<GroupIndex> GetHomeGroup(StreamId id);
// For an id of an earlier release, the result is arbitrary but fixed.
ShardIndex GetStreamShard(StreamId id);

// Ids of one group are equal only if they are made in the same second, modulo 194 days, and their values of
// `serial_number` differ by a multiple of 16,384.
StreamId MakeStreamId(GroupIndex home_group, ShardIndex shard, WallTime now, uint64_t serial_number);

// Returns the same id for the same arguments. Without `shard`, that follows from `key`. Earlier releases derived the
// same high 50 bits from `key`.
StreamId DeriveStreamId(std::string_view key, std::optional<ShardIndex> shard);

// Returns the group that takes the records of `group` when it is removed: the nearest lower one, or else the lowest.
// New groups get higher indexes, so the result changes only when it is removed itself, and then to its own successor.
// Returns null if there is no other group.
const GroupView* FindSuccessorGroup(const std::map<GroupIndex, GroupView>& groups, GroupIndex group);

// Returns true if `group` exists or has a record of its removal.
bool IsGroupKnown(const ClusterView& cluster, GroupIndex group);

// Returns `group`, or its successor if it was removed.
const GroupView* ResolveGroup(const ClusterView& cluster, GroupIndex group);

bool IsGroupAbandoned(const ClusterView& cluster, GroupIndex group);

// Returns true if `record` may only point to a group that was abandoned with the stream's position.
bool IsPositionLost(const ClusterView& cluster, const proto::StreamRecord& record);

// A removed group has no reservations, whether or not its successor has learned of their release.
void ReleaseIfGroupIsRemoved(const ClusterView& cluster, proto::StreamRecord& record);

}  // namespace stripecast
