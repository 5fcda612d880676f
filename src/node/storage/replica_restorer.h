#pragma once

#include "node/storage/layer_builder.h"
#include "node/storage/scrubber.h"

namespace stripecast {

// Recreates layer 0 and the manifest of one committed replica that this slot lacks.
//
// It tries the group's parity, then each former holder of the slot, and then each replica in another group. If single
// stripes are lost in all of them, it stores the rest with a damage flag and leaves those stripes to the scrubber.
class ReplicaRestorer {
 public:
  // `on_recoverable` runs whenever a source turns out to have the replica.
  ReplicaRestorer(const StorageContext& context, LayerBuilder& builder, Scrubber& scrubber,
                  Callback<ReplicaId> on_recoverable)
      : context_(context), builder_(builder), scrubber_(scrubber), on_recoverable_(std::move(on_recoverable)) {}

  // Fails with kDataLoss if more slots lack the replica than parity covers, and no other source has it. For a failed
  // write, see ClassifyWriteResult.
  Task<> RestoreReplica(ReplicaKey key);

 private:
  // The chain's state while a layer is copied from another source.
  struct ChainRetry {
    bool is_allowed = false;
    bool has_succeeded = false;  // At its last attempt.
    int running_count = 0;
  };

  // Returns the options of a chain that does without the other slots that lack the replica or do not answer. Fails with
  // kDataLoss if too many lack it, and otherwise with kUnavailable if too many are of either kind.
  Task<ChainOptions> ProbePeers(ReplicaKey key);
  Task<> BuildFromBestSource(ReplicaHandle replica, Result<ChainOptions> peer_status);
  Task<Buffer> FetchFromSource(const PieceSource& source, ReplicaHandle replica, ChainRetry& retry,
                               const std::vector<PieceId>& pieces);
  // Fails with kUnavailable at once if no attempt is due.
  Task<Buffer> RetryChain(ReplicaHandle replica, ChainRetry& retry, const std::vector<PieceId>& pieces);

  const StorageContext& context_;
  LayerBuilder& builder_;
  Scrubber& scrubber_;
  Callback<ReplicaId> on_recoverable_;
};

}  // namespace stripecast
