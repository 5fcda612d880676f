#pragma once

#include <map>

#include "node/storage/replica_store.h"

namespace stripecast {

// Brings the store's markers up to date, and returns the popularity of each replica that the group's owner lists. For a
// replica that the store has and the list lacks, it takes the peers' markers, since only a tombstone may delete data.
// The node holds a slot.
Task<std::map<ReplicaId, double>> FetchGroupMarkers(ReplicaStore& store);

}  // namespace stripecast
