#pragma once

#include <utility>

#include "protocol/catalog.pb.h"

namespace stripecast {

inline bool IsTombstone(const proto::ReplicaMarker& marker) { return marker.state() == proto::REPLICA_STATE_DELETED; }
inline bool IsCommitMarker(const proto::ReplicaMarker& marker) {
  return !IsTombstone(marker) && marker.state() != proto::REPLICA_STATE_WRITING;
}

// For two markers of one replica: a tombstone wins, and otherwise the higher revision.
inline bool SupersedesMarker(const proto::ReplicaMarker& marker, const proto::ReplicaMarker& other) {
  return std::pair(IsTombstone(marker), marker.revision()) > std::pair(IsTombstone(other), other.revision());
}

}  // namespace stripecast
