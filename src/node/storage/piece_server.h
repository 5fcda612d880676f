#pragma once

#include "node/storage/storage_context.h"
#include "protocol/storage.pb.h"

namespace stripecast {

// The node's side of ReplicaReader, and of CreateFormerHolderSource.
class PieceServer {
 public:
  explicit PieceServer(const StorageContext& context);

  Task<Buffer> GetManifest(ReplicaId id);
  Task<Buffer> GetFormerManifest(ReplicaKey key);
  Task<> ServePieces(proto::ReadPiecesRequest request, RpcResponder responder);
  Task<> ServeLayerRange(proto::ReadLayerRangeRequest request, RpcResponder responder);

 private:
  // Both reply only on success.
  Task<> SendPieces(proto::ReadPiecesRequest request, RpcResponder responder);
  Task<> SendLayerRange(proto::ReadLayerRangeRequest request, RpcResponder responder);
  Task<Buffer> ReadOrReconstructPiece(ReplicaHandle replica, PieceId piece, IoPriority priority);

  const StorageContext& context_;
  // Bound the bytes of the responses that are being assembled, for each class.
  Semaphore rebuild_window_;
  Semaphore idle_window_;
};

}  // namespace stripecast
