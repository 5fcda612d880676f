// The groups that a stream has left; see proto::MoveOrigin.
//
// A stream gets its ticket in a new group before the previous one learns of that, which takes arbitrarily long if
// that group is cut off. Viewers and gateways may still reach it. So the record names it until it is fenced or removed.
// Until then, no revocation of the stream succeeds without it, and the shard's copy is not final.
#pragma once

#include "headend/streams/stream_router.h"

namespace stripecast {

// Returns the origins of `record` that may still serve one of its tickets.
std::vector<GroupIndex> ListUnfencedOrigins(const ClusterView& cluster, const proto::StreamRecord& record);

// Writes `record` in each of those groups, and gives it their last positions. Fails if one of them cannot be written,
// after it has tried the others. `record` must outlive the task.
Task<> FenceOrigins(StreamContext context, StreamRouter& router, proto::StreamRecord& record);

// Returns whether an origin may have acknowledged a later report of the stream's viewer than `record` has.
bool MayOriginHaveLaterPosition(const proto::StreamRecord& record);

// Gives `record` such a position, and fails if that origin cannot be read. `record` must outlive the task.
Task<> MergeOriginPosition(StreamContext context, proto::StreamRecord& record);

}  // namespace stripecast
