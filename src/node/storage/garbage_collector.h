#pragma once

#include <set>

#include "node/storage/storage_context.h"

namespace stripecast {

// The only code that removes pieces. It removes a file when:
//   - its replica has a tombstone;
//   - it is a mirror layer above the levels of its replica's marker;
//   - the node has been assigned another slot (a node with no slot keeps everything); or
//   - it is incomplete, so it was never acknowledged, and nothing will continue it.
class GarbageCollector {
 public:
  explicit GarbageCollector(const StorageContext& context) : context_(context) {}

  // Both return before the files are removed.
  void CollectReplica(ReplicaId id);
  void CollectAllReplicas();

  // Some of the replicas that the last CollectAllReplicas found without a marker. The group's owner decides on them.
  [[nodiscard]] const std::set<ReplicaId>& unmarked_replicas() const { return unmarked_replicas_; }

 private:
  [[nodiscard]] bool IsGarbage(const ReplicaFile& file) const;
  void QueueIfGarbage(const ReplicaFile& file);
  Task<> RemoveQueuedFiles();

  const StorageContext& context_;
  std::set<ReplicaFile> queued_files_;
  std::set<ReplicaId> unmarked_replicas_;
  TaskGroup removal_;
};

}  // namespace stripecast
