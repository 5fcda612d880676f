#pragma once

#include <vector>

#include "base/ids.h"
#include "headend/catalog/records.pb.h"

namespace stripecast {

// Each returns null if there is none.
const proto::TitleInfo* FindVersion(const proto::TitleRecord& title, uint64_t version);
const proto::TitleInfo* FindCurrentVersion(const proto::TitleRecord& title);
const proto::ReplicaRecord* FindReplica(const proto::TitleRecord& title, ReplicaId id);

// Returns the replicas of a rendition of the current version that may take new streams, each in a different group.
// Damaged replicas are included only if no other exists.
std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t rendition);

}  // namespace stripecast
