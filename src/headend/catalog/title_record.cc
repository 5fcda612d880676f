#include "headend/catalog/title_record.h"

#include <algorithm>

namespace stripecast {

const proto::TitleInfo* FindVersion(const proto::TitleRecord& title, uint64_t version) {
  for (const auto& info : title.versions()) {
    if (info.version() == version) return &info;
  }
  return nullptr;
}

const proto::TitleInfo* FindCurrentVersion(const proto::TitleRecord& title) {
  return FindVersion(title, title.current_version());
}

const proto::ReplicaRecord* FindReplica(const proto::TitleRecord& title, ReplicaId id) {
  for (const auto& replica : title.replicas()) {
    if (ReplicaId{replica.info().replica_id()} == id) return &replica;
  }
  return nullptr;
}

std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t rendition) {
  std::vector<const proto::ReplicaRecord*> replicas;
  for (const auto& replica : title.replicas()) {
    if (replica.state() == proto::REPLICA_STATE_SERVING && replica.version() == title.current_version() &&
        replica.info().rendition() == rendition) {
      replicas.push_back(&replica);
    }
  }
  if (!std::ranges::all_of(replicas, &proto::ReplicaRecord::is_damaged)) {
    std::erase_if(replicas, std::mem_fn(&proto::ReplicaRecord::is_damaged));
  }
  return replicas;
}

}  // namespace stripecast
