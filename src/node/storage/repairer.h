#pragma once

#include <map>
#include <set>

#include "node/storage/storage_context.h"

namespace stripecast {

// Rewrites the damaged pieces of this slot in place, from the group or else from another replica. A repair that fails
// is retried until it succeeds; meanwhile the replica has a damage flag, which survives a restart.
class Repairer {
 public:
  explicit Repairer(const StorageContext& context);

  // `on_attempted`, which may be empty, receives the result of the next attempt.
  void RepairPiece(ReplicaId id, PieceId piece, Completion<> on_attempted);
  [[nodiscard]] bool HasDamage(ReplicaId id) const {
    return damaged_pieces_.contains(id) && !damaged_pieces_.at(id).empty();
  }

 private:
  Task<> RepairReplica(ReplicaId id);
  Task<> AttemptRepair(ReplicaId id, PieceId piece, Permit permit);
  Task<> RewritePiece(ReplicaId id, PieceId piece);

  const StorageContext& context_;
  prometheus::Counter& repaired_piece_count_;
  // Each piece with the callers that wait for its next attempt. Each replica has one RepairReplica task.
  std::map<ReplicaId, std::map<PieceId, std::vector<Completion<>>>> damaged_pieces_;
  Semaphore repair_limit_;
  TaskGroup tasks_;
};

}  // namespace stripecast
