#include "node/storage/piece_source.h"

#include "protocol/replica_reader.h"

namespace stripecast {

PieceSource CreatePiecewiseSource(std::function<Task<Buffer>(PieceId)> fetch_piece) {
  return [fetch_piece = std::move(fetch_piece)](const std::vector<PieceId>& pieces) {
    std::vector<Task<Buffer>> tasks;
    for (const PieceId piece : pieces) tasks.push_back(fetch_piece(piece));
    return CollectResults(std::move(tasks));
  };
}

PieceSource CreateChainSource(BackgroundIo& background_io, ReplicaHandle replica, BackgroundClass priority) {
  return CreatePiecewiseSource([&background_io, replica = std::move(replica), priority](PieceId piece) {
    return CallAsync<Buffer>(&BackgroundIo::ReconstructPiece, background_io, replica, piece, priority);
  });
}

PieceSource CreateRemoteSource(const NodeContext& context, ReplicaHandle replica,
                               const proto::ReplicaLocation& location, BackgroundClass priority) {
  const auto reader = std::make_shared<ReplicaReader>(context.runtime.loop, context.rpc_client, location,
                                                      priority == BackgroundClass::kRebuild);
  return [reader, replica = std::move(replica)](const std::vector<PieceId>& pieces) {
    return reader->ReadPieces(replica->manifest, pieces);
  };
}

}  // namespace stripecast
