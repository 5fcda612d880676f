#pragma once

#include <set>

#include "node/storage/repairer.h"
#include "protocol/storage.pb.h"

namespace stripecast {

// Finds the damaged pieces of this slot and passes them to a Repairer.
//
// Each replica is scrubbed once in each scrub interval, at a calendar time that follows from a hash of its id; that
// spreads the reads evenly and needs no stored cursor. A replica is also scrubbed after a read of it has failed, since
// damage is seldom isolated. Only a whole scrub that leaves no damage removes a damage flag.
class Scrubber {
 public:
  explicit Scrubber(const StorageContext& context);
  ~Scrubber() { context_.store.SetDamageHandler(nullptr); }

  Task<proto::ScrubResult> ScrubReplica(ReplicaId id);
  // Scrubs the replica in the background, and again after any repair that needed a retry.
  void QueueScrub(ReplicaId id);

 private:
  Task<> QueueDueScrubs();
  Task<> RunQueuedScrub(ReplicaId id);
  Task<> ScrubPiece(ReplicaHandle replica, PieceId piece, Permit permit, proto::ScrubResult& result);

  const StorageContext& context_;
  prometheus::Counter& scrubbed_bytes_;
  Repairer repairer_;
  std::set<ReplicaId> queued_replicas_;
  Semaphore queue_lock_;
  Semaphore read_limit_;
  TaskGroup tasks_;
};

}  // namespace stripecast
