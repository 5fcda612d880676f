#pragma once

#include "node/storage/layer_builder.h"
#include "protocol/storage.pb.h"

namespace stripecast {

// Builds the mirror layers and the copies that the group's owner requests, in arrival order and with idle capacity.
class Replicator {
 public:
  explicit Replicator(const StorageContext& context);

  Task<> BuildMirror(ReplicaId id, uint32_t level, SlotMask faulty_slots);
  Task<> CopyReplica(ReplicaKey key, proto::CopyReplicaRequest request);

 private:
  const StorageContext& context_;
  LayerBuilder builder_;
  Semaphore mirror_limit_;
  Semaphore copy_limit_;
};

}  // namespace stripecast
