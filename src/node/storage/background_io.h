#pragma once

#include <variant>

#include "erasure/reconstruction_plan.h"
#include "node/scheduling/priority.h"
#include "node/storage/replica_store.h"
#include "rpc/rpc.h"

namespace stripecast {

enum class BackgroundClass : uint8_t {
  kRebuild,  // Idle capacity, and at least kRebuildShare.
  kIdle,     // Replication, mirrors, ingest, export and scrub: only what rebuild leaves.
};

// The Priority is that of a viewer of a partial replica in another group.
using IoPriority = std::variant<BackgroundClass, Priority>;

struct ChainOptions {
  IoPriority priority = BackgroundClass::kIdle;
  // See erasure/reconstruction_plan.h.
  std::vector<Term> (*plan_piece)(const StripeMap&, PieceId, SlotMask avoided_slots) = PlanPieceReconstruction;
  SlotMask avoided_slots = 0;  // Read only if no plan can do without them, as are the suspected slots.
  SlotMask lost_slots = 0;     // They lack the replica.
};

// Access to the node's disk and link for work that no viewer of this group waits for. Everything passes through the
// same schedulers as viewers' traffic. Callers bound their own concurrency.
class BackgroundIo {
 public:
  virtual ~BackgroundIo() = default;

  // Reads and verifies a piece from this node's file. A failure is also reported to ReplicaStore::ReportDamage.
  virtual void ReadPiece(ReplicaHandle replica, PieceId piece, IoPriority priority, Completion<Buffer> done) = 0;

  // Computes, verifies and concatenates pieces of different stripes in one chain. `replica` belongs to this group, but
  // need not be stored here. Fails with kDataLoss if more inputs are corrupt or missing than parity can replace, and
  // otherwise with kUnavailable.
  virtual Task<Buffer> ReconstructPieces(ReplicaHandle replica, std::vector<PieceId> pieces, ChainOptions options) = 0;

  // Answers a request with `payload`, slice by slice: a burst would overflow the link's queue.
  virtual void SendReply(RpcResponder responder, Buffer payload, IoPriority priority, Callback<> on_sent) = 0;
  // Runs `on_granted` when the caller may write `byte_count` bytes.
  virtual void AcquireDisk(size_t byte_count, BackgroundClass priority, Callback<> on_granted) = 0;
};

}  // namespace stripecast
