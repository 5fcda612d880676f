#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "layout/manifest.h"
#include "layout/stripe_map.h"
#include "node/membership/membership.h"
#include "node/node_context.h"

namespace stripecast {

// What is needed to locate, verify and reconstruct the pieces of a replica.
struct ReplicaLayout {
  ReplicaId id{};
  Manifest manifest;
  StripeMap map;
};

using ReplicaHandle = std::shared_ptr<const ReplicaLayout>;

struct PieceLocation {
  std::string path;
  uint64_t offset = 0;
};

// The replicas on this node's disk.
class ReplicaStore {
 public:
  static void Open(NodeContext context, Membership& membership, Completion<std::unique_ptr<ReplicaStore>> done);
  virtual ~ReplicaStore() = default;

  // Loads a replica whose files for this node's current slot are complete. Concurrent callers share one copy, which
  // stays in memory while a handle exists. Fails with kNotFound after a tombstone, and otherwise with kUnavailable.
  virtual void LoadReplica(ReplicaId id, Completion<ReplicaHandle> done) = 0;

  // `replica` comes from LoadReplica. Fails if the piece is not stored here. Takes O(1) time.
  [[nodiscard]] virtual Result<PieceLocation> LocatePiece(const ReplicaLayout& replica, PieceId piece) = 0;

  // Returns the mirror level that the group's owner has confirmed to be on every slot; 0 for an unknown replica.
  [[nodiscard]] virtual uint32_t GetMirrorLevel(ReplicaId id) const = 0;

  // Returns how many mirror layers are on this node. A rebuild restores them last, so this may be below GetMirrorLevel;
  // the node must not accept a viewer whose stream is priced on a higher level.
  [[nodiscard]] virtual uint32_t GetStoredMirrorLevel(ReplicaId id) const = 0;

  // Queues the repair of a piece that could not be read or failed its checksum.
  virtual void ReportDamage(ReplicaId id, PieceId piece) = 0;
};

}  // namespace stripecast
