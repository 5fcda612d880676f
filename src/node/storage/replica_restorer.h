#pragma once

#include "node/storage/layer_builder.h"
#include "node/storage/scrubber.h"

namespace stripecast {

// Recreates layer 0 and the manifest of one committed replica that this slot lacks.
//
// It tries the group's parity, and then each replica in another group. If single stripes are lost in all of them, it
// stores the rest with a damage flag and leaves those stripes to the scrubber.
class ReplicaRestorer {
 public:
  ReplicaRestorer(const StorageContext& context, LayerBuilder& builder, Scrubber& scrubber)
      : context_(context), builder_(builder), scrubber_(scrubber) {}

  // Fails with kDataLoss if a second slot lacks the replica and no other replica can be read.
  Task<> RestoreReplica(ReplicaKey key);

 private:
  // Fails with kDataLoss if another slot lacks the replica, and with kUnavailable if one does not answer.
  Task<> ProbePeers(ReplicaKey key);
  Task<> BuildFromBestSource(ReplicaHandle replica, Result<> peer_status);

  const StorageContext& context_;
  LayerBuilder& builder_;
  Scrubber& scrubber_;
};

}  // namespace stripecast
