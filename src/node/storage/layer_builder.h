#pragma once

#include "node/storage/layer_writer.h"
#include "node/storage/piece_source.h"

namespace stripecast {

// Fills layer files from a PieceSource, for rebuilds, mirrors and copies. All its tasks share one window of pieces in
// flight, so one long title fills the link as well as many short ones do.
class LayerBuilder {
 public:
  // `on_written` receives the length of each range that has been fetched and written.
  LayerBuilder(const StorageContext& context, BackgroundClass priority, Callback<size_t> on_written);

  // Does nothing if the layer exists, and keeps the valid prefix that an earlier attempt left, also before a crash. The
  // caller holds the replica's lock.
  Task<> BuildLayer(ReplicaHandle replica, uint32_t layer, const PieceSource& source);
  // Computes layers 1 to `level` of a stored replica within the group, without `faulty_slots`. Takes the replica's
  // lock.
  Task<> BuildMirrorLayers(ReplicaId id, uint32_t level, SlotMask faulty_slots);

 private:
  struct Batch {
    std::vector<PieceId> pieces;
    uint64_t offset = 0;
    size_t length = 0;
  };

  static std::vector<Batch> SplitIntoBatches(const ReplicaLayout& replica, uint32_t layer);
  Task<> VerifyWrittenBatch(const ReplicaLayout& replica, const Batch& batch, ReplicaFile file);
  Task<> TransferBatch(const Batch& batch, const PieceSource& source, LayerWriter& writer, Permit permit);

  const StorageContext& context_;
  BackgroundClass priority_;
  Callback<size_t> on_written_;
  size_t window_bytes_;
  Semaphore window_;
};

}  // namespace stripecast
