#pragma once

#include "node/scheduling/machine_link.h"
#include "node/storage/layer_writer.h"
#include "node/storage/piece_source.h"

namespace stripecast {

// Fills layer files from a PieceSource, for rebuilds, mirrors and copies. All its tasks share one window of pieces in
// flight, so one long title fills the link as well as many short ones do.
class LayerBuilder {
 public:
  // Consecutive pieces of a layer's file.
  struct Batch {
    std::vector<PieceId> pieces;
    uint64_t offset = 0;
    size_t length = 0;
  };

  using BatchTransfer = std::function<Task<>(const Batch&)>;

  // `on_written` receives the length of each range that has been fetched and written.
  LayerBuilder(const StorageContext& context, BackgroundClass priority, Callback<size_t> on_written);

  // Does nothing if the layer exists, and keeps the valid prefix that an earlier attempt left, also before a crash. The
  // caller holds the replica's lock.
  Task<> BuildLayer(ReplicaHandle replica, uint32_t layer, const PieceSource& source);
  // The part of BuildLayer that a caller with its own writer needs. Passes the valid prefix of the partial file to
  // `on_kept`, and the other batches in order to `transfer`, which fetches and writes them.
  Task<> TransferLayer(ReplicaHandle replica, uint32_t layer, std::function<void(const Batch&)> on_kept,
                       BatchTransfer transfer);
  // Computes layers 1 to `level` of a stored replica within the group, without `faulty_slots`. Takes the replica's
  // lock.
  Task<> BuildMirrorLayers(ReplicaId id, uint32_t level, SlotMask faulty_slots);

 private:
  [[nodiscard]] std::vector<Batch> SplitIntoBatches(const ReplicaLayout& replica, uint32_t layer) const;
  Task<> VerifyWrittenBatch(const ReplicaLayout& replica, const Batch& batch, ReplicaFile file);
  Task<> TransferBatch(const Batch& batch, const BatchTransfer& transfer, Permit permit);

  const StorageContext& context_;
  BackgroundClass priority_;
  Callback<size_t> on_written_;
  size_t window_bytes_;
  Semaphore window_;
  std::optional<RebuildPacer> pacer_;
};

}  // namespace stripecast
