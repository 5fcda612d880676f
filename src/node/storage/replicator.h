#pragma once

#include "node/storage/partial_replica.h"

namespace stripecast {

// Builds the mirror layers and the copies that the group's owner requests, in arrival order and with idle capacity.
class Replicator {
 public:
  explicit Replicator(const StorageContext& context);

  Task<> BuildMirror(ReplicaId id, uint32_t level, SlotMask faulty_slots);
  // Starts the copy or updates its sources, and returns its progress after half a second at most.
  Task<proto::CopyProgress> CopyReplica(ReplicaKey key, proto::CopyReplicaRequest request);

  // Starts the copy that a partial marker of `id` calls for, and ends one that is deleted, committed or of another
  // slot. Call it after a change of the marker, and before the replica's files are collected or rebuilt.
  void ReconcileCopy(ReplicaId id);
  // The same for every replica.
  void ReconcileCopies();

 private:
  struct Copy {
    ReplicaKey key;
    proto::CopyReplicaRequest request;  // The latest.
    std::unique_ptr<PartialReplica> replica;
    Result<> status;  // A failure that no response has reported yet.
    TaskGroup task;
  };

  [[nodiscard]] bool HasPartialMarker(ReplicaId id) const;
  void StartCopy(ReplicaKey key, proto::CopyReplicaRequest request);
  Task<> RunCopy(Copy& copy);
  Task<> OpenCopy(Copy& copy);
  Task<> FillCopy(Copy& copy);

  const StorageContext& context_;
  LayerBuilder builder_;
  Semaphore mirror_limit_;
  Semaphore copy_limit_;
  std::map<ReplicaId, Copy> copies_;
};

}  // namespace stripecast
