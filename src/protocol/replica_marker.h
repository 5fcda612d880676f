#pragma once

#include <tuple>

#include "base/hash.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

inline bool IsTombstone(const proto::ReplicaMarker& marker) { return marker.state() == proto::REPLICA_STATE_DELETED; }
inline bool IsPartialMarker(const proto::ReplicaMarker& marker) {
  return marker.state() == proto::REPLICA_STATE_WRITING;
}
inline bool IsCommitMarker(const proto::ReplicaMarker& marker) {
  return !IsTombstone(marker) && !IsPartialMarker(marker);
}

// For two markers of one replica: a tombstone wins, a partial marker loses, and otherwise the higher revision.
inline bool SupersedesMarker(const proto::ReplicaMarker& marker, const proto::ReplicaMarker& other) {
  return std::tuple(IsTombstone(marker), !IsPartialMarker(marker), marker.revision()) >
         std::tuple(IsTombstone(other), !IsPartialMarker(other), other.revision());
}

// The XOR of these over a node's markers is its MarkerLog::digest.
inline uint64_t HashMarker(const proto::ReplicaMarker& marker) {
  return MixHash(MixHash(marker.replica().replica_id(), marker.revision()), marker.state());
}

}  // namespace stripecast
