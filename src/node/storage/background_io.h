#pragma once

#include "erasure/reconstruction_plan.h"
#include "node/storage/replica_store.h"
#include "rpc/rpc.h"

namespace stripecast {

enum class BackgroundClass : uint8_t {
  kRebuild,  // Idle capacity, and at least kRebuildShare.
  kIdle,     // Replication, mirrors, ingest, export and scrub: only what rebuild leaves.
};

// Returns the pieces whose XOR is the given one; see erasure/reconstruction_plan.h.
using PiecePlanner = std::function<std::vector<PieceId>(const StripeMap&, PieceId)>;

// Access to the node's disk and link for work that no viewer waits for. Everything passes through the same schedulers
// as viewers' traffic. Callers bound their own concurrency.
class BackgroundIo {
 public:
  virtual ~BackgroundIo() = default;

  // Reads and verifies a piece from this node's file. A failure is also reported to ReplicaStore::ReportDamage.
  virtual void ReadPiece(ReplicaHandle replica, PieceId piece, BackgroundClass priority, Completion<Buffer> done) = 0;

  // Computes, verifies and concatenates pieces of different stripes in one chain, from the inputs that `plan_piece`
  // names. `replica` belongs to this group, but need not be stored here. Fails with kDataLoss if an input is corrupt or
  // missing, and otherwise with kUnavailable.
  virtual void ReconstructPieces(ReplicaHandle replica, std::vector<PieceId> pieces, const PiecePlanner& plan_piece,
                                 BackgroundClass priority, Completion<Buffer> done) = 0;

  // Answers a request with `payload`, slice by slice: a burst would overflow the link's queue.
  virtual void SendReply(RpcResponder responder, Buffer payload, BackgroundClass priority, Callback<> on_sent) = 0;
  // Runs `on_granted` when the caller may write `byte_count` bytes.
  virtual void AcquireDisk(size_t byte_count, BackgroundClass priority, Callback<> on_granted) = 0;
};

}  // namespace stripecast
