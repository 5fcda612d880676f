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

// Each round reads one unit of every piece, so that it needs no more memory than the result.
Task<Buffer> ComputeFromUnits(std::shared_ptr<ReplicaReader> reader, ReplicaHandle replica, std::vector<PieceId> pieces,
                              std::optional<ReplicaReader::ViewerRead> viewer_read) {
  const StripeMap& map = replica->map;
  std::vector<Buffer> sums;
  for (const PieceId piece : pieces)
    sums.push_back(Buffer::AllocateZeroed(GetPieceLength(replica->manifest, map, piece)));
  for (uint32_t offset = 0; offset < map.scheme.data_count(); ++offset) {
    std::vector<PieceId> units;
    std::vector<size_t> piece_indexes;
    for (size_t index = 0; index < pieces.size(); ++index) {
      const UnitRange covered = map.GetCoveredUnits(pieces[index]);
      if (covered.begin + offset >= covered.end) continue;
      units.push_back(PieceId::ForUnit(covered.begin + offset));
      piece_indexes.push_back(index);
    }
    const auto bytes = co_await reader->ReadPieces(replica->manifest, units, viewer_read);
    if (!bytes) co_return ForwardError(bytes);
    for (size_t i = 0; i < units.size(); ++i) {
      AddScaledBytes(map.GetCoefficient(pieces[piece_indexes[i]].kind, units[i].index), (*bytes)[i].span(),
                     sums[piece_indexes[i]].mutable_span());
    }
  }
  for (size_t index = 0; index < pieces.size(); ++index)
    WriteTrailer(replica->manifest, map, pieces[index], sums[index].mutable_span());
  Buffer result = Buffer::Concatenate(sums);
  const auto verified = VerifyPieces(replica->manifest, map, pieces, result.span());
  if (!verified) co_return ForwardError(verified);
  co_return result;
}

}  // namespace

PieceSource CreateFormerHolderSource(const NodeContext& context, ReplicaHandle replica, std::string address) {
  return std::bind_front(ReadFromFormerHolder, std::ref(context.rpc_client), std::move(replica), std::move(address));
}

PieceSource CreateChainSource(BackgroundIo& background_io, ReplicaHandle replica, ChainOptions options) {
  return [&background_io, replica = std::move(replica), options](const std::vector<PieceId>& pieces) {
    return background_io.ReconstructPieces(replica, pieces, options);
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

Task<Buffer> ReadRemotePieces(std::shared_ptr<ReplicaReader> reader, ReplicaHandle replica, std::vector<PieceId> pieces,
                              std::optional<ReplicaReader::ViewerRead> viewer_read) {
  // The contents of a piece depend on the scheme, and those of a mirror parity on the kind of layers, but not on the
  // seed.
  const proto::ReplicaInfo& source = reader->location().replica();
  const bool has_mirrors = source.has_compact_layers() != replica->map.tail_layer_masks.empty();
  if (GetErasureScheme(source) != replica->map.scheme || (pieces.front().layer > 0 && !has_mirrors))
    co_return co_await ComputeFromUnits(reader, replica, pieces, viewer_read);
  co_return co_await ConcatenatePieces(reader->ReadPieces(replica->manifest, pieces, viewer_read));
}

PieceSource CreateRemoteSource(const NodeContext& context, ReplicaHandle replica,
                               const proto::ReplicaLocation& location, BackgroundClass priority) {
  const auto reader = std::make_shared<ReplicaReader>(context.runtime.loop, context.rpc_client, location,
                                                      priority == BackgroundClass::kRebuild);
  return [reader, replica = std::move(replica)](const std::vector<PieceId>& pieces) {
    return ReadRemotePieces(reader, replica, pieces, std::nullopt);
  };
}

}  // namespace stripecast
