#include "node/storage/piece_source.h"

#include "erasure/piece_info.h"
#include "protocol/replica_reader.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// A dead or silent node fails much sooner; this allows for a slow disk.
constexpr Duration kFormerHolderReadTimeout = 30s;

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

Task<Buffer> ReadFromFormerHolder(RpcClient& client, ReplicaHandle replica, std::string address,
                                  std::vector<PieceId> pieces) {
  proto::ReadLayerRangeRequest request;
  request.set_group(replica->key.group);
  request.set_slot(replica->key.slot);
  request.set_replica_id(std::to_underlying(replica->id));
  request.set_layer(pieces.front().layer);
  request.set_offset(replica->GetPieceOffset(pieces.front()));
  for (const PieceId piece : pieces) {
    request.set_length(request.length() + GetPieceLength(replica->manifest, replica->map, piece));
  }
  const auto bytes = co_await CallRpc<Buffer>(client, address, request, kFormerHolderReadTimeout);
  if (!bytes) co_return ForwardError(bytes);
  const auto verified = VerifyPieces(replica->manifest, replica->map, pieces, bytes->span());
  if (!verified) co_return ForwardError(verified);
  co_return bytes->Slice(0, request.length());
}

}  // namespace

PieceSource CreateFormerHolderSource(const NodeContext& context, ReplicaHandle replica, std::string address) {
  return std::bind_front(ReadFromFormerHolder, std::ref(context.rpc_client), std::move(replica), std::move(address));
}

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
