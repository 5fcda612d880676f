#pragma once

#include <map>
#include <set>

#include "node/storage/storage_context.h"

namespace stripecast {

// Rewrites the damaged pieces of this slot in place: from the group, from a former holder of the slot, or from another
// replica. A repair that fails is retried until it succeeds. While no source has a piece, its replica has a damage
// flag, which survives a restart.
class Repairer {
 public:
  // `on_repaired` runs when a replica has no damaged piece left.
  Repairer(const StorageContext& context, Callback<ReplicaId> on_repaired);

  // `on_attempted`, which may be empty, receives the result of the next attempt.
  void RepairPiece(ReplicaId id, PieceId piece, Completion<> on_attempted);
  // Makes every repair due. Call it when a source may have returned.
  void RetryRepairs();

  [[nodiscard]] bool HasDamage(ReplicaId id) const {
    return damaged_pieces_.contains(id) && !damaged_pieces_.at(id).empty();
  }
  [[nodiscard]] bool IsDamaged(ReplicaId id, PieceId piece) const {
    return damaged_pieces_.contains(id) && damaged_pieces_.at(id).contains(piece);
  }
  // Returns whether the last attempt found another input of the piece's stripe damaged, and no other source.
  [[nodiscard]] bool IsLost(ReplicaId id, PieceId piece) const {
    return IsDamaged(id, piece) && damaged_pieces_.at(id).at(piece).is_lost;
  }
  // Returns whether a committed replica has a damaged piece that is not known to be unrecoverable.
  [[nodiscard]] bool HasRecoverableDamage() const;
  // Returns the addresses of the former holders that lack every lost piece, if there is such a piece.
  [[nodiscard]] std::vector<std::string> ListExhaustedFormerHolders() const;

 private:
  struct DamagedPiece {
    std::vector<Completion<>> completions;      // They wait for the next attempt.
    bool is_due = true;                         // The next attempt does not wait for the retry delay.
    bool is_lost = false;                       // The last attempt found another input of its stripe damaged.
    std::set<std::string> exhausted_addresses;  // Of the former holders that lacked it in the last attempt.
  };

  Task<> RepairReplica(ReplicaId id);
  Task<> AttemptRepair(ReplicaId id, PieceId piece, bool is_overdue, Permit permit);
  Task<Buffer> FetchPiece(ReplicaHandle replica, PieceId piece, BackgroundClass priority);
  Task<> RewritePiece(ReplicaId id, PieceId piece);

  const StorageContext& context_;
  Callback<ReplicaId> on_repaired_;
  prometheus::Counter& repaired_piece_count_;
  // Each replica has one RepairReplica task.
  std::map<ReplicaId, std::map<PieceId, DamagedPiece>> damaged_pieces_;
  Semaphore repair_limit_;
  TaskGroup tasks_;
};

}  // namespace stripecast
