#include "node/storage/piece_server.h"

#include "erasure/piece_info.h"
#include "protocol/replica_reader.h"
#include "rpc/rpc_limits.h"

namespace stripecast {
namespace {

constexpr size_t kWindowBytes = size_t{16} << 20;

}  // namespace

PieceServer::PieceServer(const StorageContext& context)
    : context_(context), rebuild_window_(context.loop, kWindowBytes), idle_window_(context.loop, kWindowBytes) {}

Task<Buffer> PieceServer::GetManifest(ReplicaId id) {
  const auto key = context_.store.GetKey(id);
  if (!key) co_return ForwardError(key);
  const auto file = co_await context_.store.ReadManifest(*key);
  if (file) co_return file->manifest;
  // The client avoids this slot from now on, so no later read would find the damage.
  if (IndicatesDamage(file.error())) context_.store.ReportDamage(id, std::nullopt);
  co_return ForwardError(file);
}

Task<Buffer> PieceServer::GetFormerManifest(ReplicaKey key) {
  const auto file = co_await context_.store.ReadManifest(key);
  if (!file) co_return ForwardError(file);
  co_return file->manifest;
}

Task<> PieceServer::ServePieces(proto::ReadPiecesRequest request, RpcResponder responder) {
  const auto sent = co_await SendPieces(std::move(request), responder);
  if (!sent) responder.Fail(ForwardError(sent));
  co_return {};
}

Task<> PieceServer::ServeLayerRange(proto::ReadLayerRangeRequest request, RpcResponder responder) {
  const auto sent = co_await SendLayerRange(std::move(request), responder);
  if (!sent) responder.Fail(ForwardError(sent));
  co_return {};
}

Task<> PieceServer::SendLayerRange(proto::ReadLayerRangeRequest request, RpcResponder responder) {
  const size_t length = request.length();
  if (length == 0 || length > kRpcLimits.max_payload_length) {
    co_return MakeError(ErrorCode::kInvalidArgument, "length is {}, but must be from 1 to {}", length,
                        kRpcLimits.max_payload_length);
  }
  ReplicaFile file = GetLayerFile({ReplicaId{request.replica_id()}, request.group(), request.slot()}, request.layer());
  if (!context_.directory.HasFile(file)) file.kind = FileKind::kPartialLayer;
  if (!context_.directory.HasFile(file)) co_return MakeError(ErrorCode::kNotFound, "there is no {}", file.GetPath());
  if (const uint64_t size = context_.directory.file_sizes().at(file);
      size < length || size - length < request.offset()) {
    co_return MakeError(ErrorCode::kDataLoss, "{} has only {} bytes", file.GetPath(), size);
  }
  const auto permit = co_await rebuild_window_.Acquire(length);
  co_await CallAsync(&BackgroundIo::AcquireDisk, context_.background_io, length, BackgroundClass::kRebuild);
  const auto read =
      co_await CallAsync<DiskRead>(&Disk::Read, context_.node.disk, file.GetPath(), request.offset(), length);
  // The disk may recover, so the caller must not conclude that it lacks the range.
  if (!read) co_return MakeError(ErrorCode::kUnavailable, "{}", read.error().message);
  co_await CallAsync(&BackgroundIo::SendReply, context_.background_io, responder, read->data.buffer,
                     BackgroundClass::kRebuild);
  co_return {};
}

Task<> PieceServer::SendPieces(proto::ReadPiecesRequest request, RpcResponder responder) {
  const auto replica = co_await context_.store.LoadLayout(static_cast<ReplicaId>(request.replica_id()));
  if (!replica) co_return ForwardError(replica);
  size_t length = 0;
  for (const uint64_t code : request.pieces()) {
    if (!(*replica)->map.IsValidPiece(PieceId::Decode(code))) {
      co_return MakeError(ErrorCode::kInvalidArgument, "replica {:016x} has no piece {:#x}", request.replica_id(),
                          code);
    }
    length += GetPieceLength((*replica)->manifest, (*replica)->map, PieceId::Decode(code));
  }
  if (std::cmp_greater(request.pieces_size(), kMaxReadPieceCount) || length > kRpcLimits.max_payload_length) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a read of {} pieces and {} bytes exceeds the limits of {} and {}",
                        request.pieces_size(), length, kMaxReadPieceCount, kRpcLimits.max_payload_length);
  }

  IoPriority priority = request.is_for_rebuild() ? BackgroundClass::kRebuild : BackgroundClass::kIdle;
  Semaphore& window = request.is_for_rebuild() ? rebuild_window_ : idle_window_;
  Result<Permit> permit;
  if (request.has_viewer_priority()) {
    const proto::HopPriority& hop = request.viewer_priority();
    priority = Priority{std::min(static_cast<WorkClass>(hop.work_class()), WorkClass::kIdle),
                        context_.loop.Now() + Duration(hop.time_to_deadline_us()), hop.admission_unix_us()};
  } else if (context_.store.FindPartialReplica((*replica)->id) == nullptr) {
    // A read of a partial replica waits for another group, whose own window may be waiting for this one.
    permit = co_await window.Acquire(length);
  }
  std::vector<Task<Buffer>> reads;
  for (const uint64_t code : request.pieces()) {
    reads.push_back(ReadOrReconstructPiece(*replica, PieceId::Decode(code), priority));
  }
  const auto pieces = co_await CollectResults(std::move(reads));
  if (!pieces) co_return ForwardError(pieces);
  co_await CallAsync(&BackgroundIo::SendReply, context_.background_io, responder, Buffer::Concatenate(*pieces),
                     priority);
  co_return {};
}

Task<Buffer> PieceServer::ReadOrReconstructPiece(ReplicaHandle replica, PieceId piece, IoPriority priority) {
  if (context_.store.LocatePiece(*replica, piece) || context_.store.FindPartialReplica(*replica, piece) != nullptr) {
    auto bytes = co_await CallAsync<Buffer>(&BackgroundIo::ReadPiece, context_.background_io, replica, piece, priority);
    if (!bytes) bytes = co_await context_.store.ReadFromFormerHolders(replica, piece, nullptr);
    if (bytes) co_return bytes;
  }
  const std::vector<PieceId> pieces{piece};
  const ChainOptions options{priority};
  co_return co_await context_.background_io.ReconstructPieces(replica, pieces, options);
}

}  // namespace stripecast
