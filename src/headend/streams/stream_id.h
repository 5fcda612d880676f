#pragma once

#include <string_view>

#include "base/time.h"
#include "headend/cluster/cluster_view.h"
#include "protocol/position.pb.h"

namespace stripecast {

// The low 14 bits of a stream id name its home group, which holds its record or a pointer to the group that does. The
// high bits are uniformly distributed.

GroupIndex GetHomeGroup(StreamId id);

// Ids of one group can be equal only if they are made in the same second, modulo 194 days.
StreamId MakeStreamId(GroupIndex home_group, WallTime now, uint64_t random);

// Returns the same id for the same arguments.
StreamId DeriveStreamId(GroupIndex home_group, std::string_view key);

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
