#pragma once

#include <array>
#include <map>

#include "node/storage/layer_builder.h"
#include "protocol/storage.pb.h"

namespace stripecast {

// This slot's share of a replica that is being copied from another group, and that can be read meanwhile.
//
// Fill fetches the pieces in playback order. A piece that is needed earlier is read through: it is fetched at the
// priority of its reader, and then stored like any other. Parities are read through like units, so a reconstruction
// works in a stripe that is missing. Concurrent readers share a fetch unless that is less urgent than they are.
//
// The owner holds the replica's lock. Not thread-safe.
class PartialReplica {
 public:
  // Adds itself to the store. The locations of `request` must be valid.
  PartialReplica(const StorageContext& context, ReplicaHandle layout, const proto::CopyReplicaRequest& request);
  ~PartialReplica();

  [[nodiscard]] const ReplicaHandle& layout() const { return layout_; }
  // Later fetches use the source and the parent of `request`.
  void SetSources(const proto::CopyReplicaRequest& request);

  // Fetches all missing pieces, and makes the layer durable under its final name. It may be called again if it fails.
  Task<> Fill(LayerBuilder& builder);
  // See proto::CopyProgress.
  [[nodiscard]] float GetFilledShare() const;

  // For the next three, `piece` is in layer 0 and on this slot.

  // Returns nullopt unless the piece is on the disk.
  [[nodiscard]] std::optional<PieceLocation> LocatePiece(PieceId piece) const;
  // Call it if the piece could not be read from that location.
  void DiscardPiece(PieceId piece) { is_written_[GetStripe(piece)] = false; }
  // Returns the verified piece from another group. Fails with kUnavailable.
  void ReadThrough(PieceId piece, const Priority& priority, Completion<Buffer> done);

 private:
  // The most urgent first.
  enum Urgency : uint8_t { kDeadline, kSpareCapacity, kBackground, kUrgencyCount };

  // A piece that is being fetched or written.
  struct PendingPiece {
    [[nodiscard]] bool HasFetch(Urgency least_urgency) const;

    std::array<int, kUrgencyCount> fetch_counts{};
    std::optional<Buffer> data;
    std::multimap<Urgency, Completion<Buffer>> readers;
    std::vector<Callback<>> end_handlers;
  };

  static Urgency GetUrgency(const Priority& priority);
  [[nodiscard]] std::shared_ptr<LayerWriter> CreateWriter() const;
  [[nodiscard]] StripeIndex GetStripe(PieceId piece) const;
  void UpdateReader(std::shared_ptr<ReplicaReader>& reader, const proto::ReplicaLocation& location,
                    SlotMask faulty_slots);

  Task<> FillBatch(const LayerBuilder::Batch& batch);
  // `pieces` are consecutive. The task is in `fetches_`, so that only destruction cancels it.
  void StartFetch(std::vector<PieceId> pieces, const Priority& priority, Completion<> done);
  Task<> FetchAndStore(std::vector<PieceId> pieces, Priority priority);
  Task<Buffer> FetchPieces(std::vector<PieceId> pieces, Priority priority);
  Task<Buffer> ReadPieces(std::shared_ptr<ReplicaReader>& reader, std::vector<PieceId> pieces,
                          std::optional<ReplicaReader::ViewerRead> viewer_read);
  void DeliverPieces(const std::vector<PieceId>& pieces, const Buffer& bytes);
  Task<> StorePieces(std::vector<PieceId> pieces, Buffer bytes, Urgency urgency);
  void EndFetch(PieceId piece, Urgency urgency, const Result<>& result);

  const StorageContext& context_;
  ReplicaHandle layout_;
  std::shared_ptr<ReplicaReader> source_;
  std::shared_ptr<ReplicaReader> parent_;  // May be null.
  std::shared_ptr<LayerWriter> writer_;    // Null after it has failed, and while it finishes the layer.
  Result<> write_status_;                  // The last failure of a writer.
  size_t unwritten_bytes_ = 0;
  std::vector<bool> is_written_;  // One for each of the slot's pieces, by stripe.
  std::map<StripeIndex, PendingPiece> pending_pieces_;
  prometheus::Counter& read_through_bytes_ =
      GetCounter(context_.node.runtime.metrics, "read_through_bytes_total",
                 "Bytes that viewers of partial copies needed from another group.");
  TaskGroup fetches_;
};

}  // namespace stripecast
