#include "node/storage/upload_receiver.h"

#include <numeric>

#include "base/sha256.h"
#include "erasure/piece_info.h"
#include "io/loop_tasks.h"
#include "node/storage/layer_writer.h"

namespace stripecast {
namespace {

constexpr Duration kUploadIdleTimeout = 60s;

Task<std::vector<Checksum>> ComputePieceChecksums(EventLoop& loop, const proto::WritePiecesRequest& request,
                                                  const Buffer& pieces) {
  return ComputeOnWorker(loop, [lengths = request.piece_lengths(), pieces]() -> Result<std::vector<Checksum>> {
    std::vector<Checksum> checksums;
    size_t offset = 0;
    for (const uint32_t length : lengths) {
      checksums.push_back(ComputeChecksum(pieces.span().subspan(offset, length)));
      offset += length;
    }
    return checksums;
  });
}

Task<std::vector<Checksum>> ComputeExpectedChecksums(EventLoop& loop, const ReplicaHandle& layout) {
  return ComputeOnWorker(loop, [layout]() -> Result<std::vector<Checksum>> {
    std::vector<Checksum> checksums;
    for (const PieceId piece : layout->map.ListPieces(layout->key.slot, 0)) {
      checksums.push_back(GetPieceChecksum(layout->manifest, layout->map, piece));
    }
    return checksums;
  });
}

std::unexpected<Error> MakeUnknownUploadError(ReplicaKey key) {
  return MakeError(ErrorCode::kUnavailable, "the upload of replica {} has expired or the node has restarted",
                   FormatId(key.id));
}

}  // namespace

struct UploadReceiver::Upload {
  Upload(const StorageContext& context, ReplicaKey key)
      : replica_lock(context.store.LockReplica(key.id)), writer(context, key, 0, BackgroundClass::kIdle) {}

  Task<Permit> replica_lock;
  LayerWriter writer;
  uint64_t length = 0;
  std::vector<Checksum> written_checksums;  // One for each piece; set when the piece has been written.
  TimePoint last_request_time;
};

Task<> UploadReceiver::WritePieces(ReplicaKey key, proto::WritePiecesRequest request, Buffer pieces) {
  if (!uploads_.contains(key)) {
    if (request.offset() != 0) co_return MakeUnknownUploadError(key);
    if (context_.store.HasReplica(key.id) || context_.store.IsLocked(key.id) ||
        context_.marker_log.IsCommitted(key.id)) {
      co_return MakeError(ErrorCode::kAlreadyExists, "replica {} exists and is immutable", FormatId(key.id));
    }
    uploads_[key] = std::make_shared<Upload>(context_, key);
  }
  const std::shared_ptr<Upload> upload = uploads_[key];
  const auto& lengths = request.piece_lengths();
  const size_t first_index = upload->written_checksums.size();
  if (request.offset() != upload->length) co_return MakeUnknownUploadError(key);
  if (std::accumulate(lengths.begin(), lengths.end(), uint64_t{0}) != pieces.size() ||
      first_index + lengths.size() > kMaxUnitCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} piece lengths after piece {} do not describe {} bytes",
                        lengths.size(), first_index, pieces.size());
  }
  upload->last_request_time = context_.loop.Now();
  if (pieces.empty()) co_return {};
  upload->length += pieces.size();
  upload->written_checksums.resize(first_index + lengths.size());

  const auto computation = ComputePieceChecksums(context_.loop, request, pieces);
  auto written = co_await upload->writer.WriteRange(request.offset(), pieces);
  const auto checksums = co_await computation;
  std::ranges::copy(*checksums, &upload->written_checksums[first_index]);
  co_return written;
}

Task<> UploadReceiver::PrepareReplica(ReplicaKey key, proto::PrepareReplicaRequest request, Buffer manifest) {
  const auto entry = uploads_.extract(key);
  if (!entry) co_return MakeUnknownUploadError(key);
  Upload& upload = *entry.mapped();
  if (ComputeSha256(manifest.span()) != request.manifest_sha256()) {
    co_return MakeError(ErrorCode::kDataLoss, "the manifest of replica {} arrived corrupt", FormatId(key.id));
  }
  const ManifestFile file{request.replica(), manifest};
  const auto layout = co_await context_.store.ComputeLayout(key, file);
  if (!layout) co_return ForwardError(layout);
  const auto expected_checksums = co_await ComputeExpectedChecksums(context_.loop, *layout);
  if (*expected_checksums != upload.written_checksums) {
    co_return MakeError(ErrorCode::kDataLoss, "the {} pieces that slot {} received differ from the manifest's {}",
                        upload.written_checksums.size(), key.slot, expected_checksums->size());
  }
  auto stored = co_await upload.writer.FinishLayer();
  if (stored) stored = co_await context_.store.StoreManifest(key, file);
  co_return stored;
}

void UploadReceiver::ExpireUploads() {
  // The next request of an upload may be queued behind the pieces of other uploads.
  const TimePoint payload_time = context_.node.rpc_server.GetLastPayloadTime();
  std::erase_if(uploads_, [&](const auto& entry) {
    return !context_.store.CheckKey(entry.first) ||
           context_.loop.Now() - std::max(entry.second->last_request_time, payload_time) > kUploadIdleTimeout;
  });
}

}  // namespace stripecast
