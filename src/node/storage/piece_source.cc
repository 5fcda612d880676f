#include "node/storage/piece_source.h"

#include "layout/piece_info.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

Task<Buffer> ConcatenatePieces(Task<std::vector<Buffer>> read) {
  const auto pieces = co_await read;
  if (!pieces) co_return ForwardError(pieces);
  co_return Buffer::Concatenate(*pieces);
}

Task<Buffer> ZeroFillIfLost(Task<Buffer> reconstruction, size_t length) {
  auto bytes = co_await reconstruction;
  if (bytes || bytes.error().code != ErrorCode::kDataLoss) co_return bytes;
  co_return Buffer::AllocateZeroed(length);
}

}  // namespace

PieceSource CreateChainSource(BackgroundIo& background_io, ReplicaHandle replica, BackgroundClass priority,
                              PiecePlanner plan_piece) {
  return [&background_io, replica = std::move(replica), priority,
          plan_piece = std::move(plan_piece)](const std::vector<PieceId>& pieces) {
    return CallAsync<Buffer>(&BackgroundIo::ReconstructPieces, background_io, replica, pieces, plan_piece, priority);
  };
}

PieceSource CreateZeroFillingSource(PieceSource source, ReplicaHandle replica) {
  return [source = std::move(source), replica = std::move(replica)](const std::vector<PieceId>& pieces) {
    std::vector<Task<Buffer>> tasks;
    for (const PieceId piece : pieces) {
      tasks.push_back(ZeroFillIfLost(source({piece}), GetPieceLength(replica->manifest, replica->map, piece)));
    }
    return ConcatenatePieces(CollectResults(std::move(tasks)));
  };
}

PieceSource CreateRemoteSource(const NodeContext& context, ReplicaHandle replica,
                               const proto::ReplicaLocation& location, BackgroundClass priority) {
  const auto reader = std::make_shared<ReplicaReader>(context.runtime.loop, context.rpc_client, location,
                                                      priority == BackgroundClass::kRebuild);
  return [reader, replica = std::move(replica)](const std::vector<PieceId>& pieces) {
    return ConcatenatePieces(reader->ReadPieces(replica->manifest, pieces));
  };
}

}  // namespace stripecast
