#include "ingest/export/orphaned_replica_reader.h"

#include "base/sha256.h"
#include "erasure/piece_info.h"
#include "erasure/reconstruction_plan.h"
#include "protocol/slot_target.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kManifestTimeout = 10s;
// A dead or silent node fails much sooner; this allows for a large unit on a slow link.
constexpr Duration kReadTimeout = 10min;

}  // namespace

Task<Buffer> FetchFormerManifest(RpcClient& client, const std::string& address, const proto::ReplicaInfo& replica,
                                 SlotIndex slot) {
  proto::GetFormerManifestRequest request;
  request.set_group(replica.group());
  request.set_slot(slot);
  request.set_replica_id(replica.replica_id());
  return CallRpc<Buffer>(client, address, request, kManifestTimeout);
}

Task<Buffer> OrphanedReplicaReader::FetchManifest(std::string manifest_sha256) {
  for (SlotIndex slot = 0; slot < location_.replica().group_size(); ++slot) {
    const std::string& address = GetSlotAddress(location_.group(), slot);
    if (address.empty()) continue;
    auto manifest = co_await FetchFormerManifest(client_, address, location_.replica(), slot);
    if (manifest && ComputeSha256(manifest->span()) == manifest_sha256) co_return manifest;
  }
  co_return MakeError(ErrorCode::kUnavailable, "no former node of group {} returned the manifest of replica {:016x}",
                      location_.replica().group(), location_.replica().replica_id());
}

Task<std::vector<Buffer>> OrphanedReplicaReader::ReadPieces(const Manifest& manifest, std::vector<PieceId> pieces) {
  if (offsets_.empty()) {
    map_ = CreateStripeMap(location_.replica(), manifest);
    for (SlotIndex slot = 0; slot < location_.replica().group_size(); ++slot) {
      uint64_t offset = 0;
      for (const PieceId piece : map_.ListPieces(slot, /*layer=*/0)) {
        offsets_[piece] = std::exchange(offset, offset + GetPieceLength(manifest, map_, piece));
      }
    }
  }
  std::vector<Task<Buffer>> reads;
  for (const PieceId piece : pieces) reads.push_back(ReadOrReconstructPiece(manifest, piece));
  return CollectResults(std::move(reads));
}

Task<Buffer> OrphanedReplicaReader::ReadOrReconstructPiece(const Manifest& manifest, PieceId piece) {
  auto stored = co_await ReadStoredPiece(manifest, piece);
  if (stored) co_return stored;
  std::string errors = stored.error().message;
  for (SlotMask failed_slots = GetSlotBit(map_.GetSlot(piece)); map_.scheme.CanTolerate(failed_slots);) {
    const SlotMask avoided_slots = failed_slots;
    const std::vector<Term> terms = PlanPieceReconstruction(map_, piece, avoided_slots);
    Buffer sum = Buffer::AllocateZeroed(GetPieceLength(manifest, map_, piece));
    // One term at a time, so that a reconstruction needs no more memory than a read.
    for (const Term& term : terms) {
      const auto bytes = co_await ReadStoredPiece(manifest, term.piece);
      if (!bytes) {
        failed_slots |= GetSlotBit(map_.GetSlot(term.piece));
        errors += ", and " + bytes.error().message;
        break;
      }
      AddScaledBytes(term.coefficient, bytes->span(), sum.mutable_span());
    }
    if (failed_slots == avoided_slots) co_return sum;
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "cannot read or reconstruct unit {} from the former nodes of group {}: {}", piece.index,
                      location_.replica().group(), errors);
}

Task<Buffer> OrphanedReplicaReader::ReadStoredPiece(const Manifest& manifest, PieceId piece) {
  const SlotIndex slot = map_.GetSlot(piece);
  const std::string& address = GetSlotAddress(location_.group(), slot);
  if (address.empty()) co_return MakeError(ErrorCode::kUnavailable, "no running node has the files of slot {}", slot);
  proto::ReadLayerRangeRequest request;
  request.set_group(location_.replica().group());
  request.set_slot(slot);
  request.set_replica_id(location_.replica().replica_id());
  request.set_offset(offsets_.at(piece));
  request.set_length(GetPieceLength(manifest, map_, piece));
  const auto bytes = co_await CallRpc<Buffer>(client_, address, request, kReadTimeout);
  const Result<> verified = bytes ? VerifyPieces(manifest, map_, {piece}, bytes->span()) : ForwardError(bytes);
  if (!verified)
    co_return MakeError(verified.error().code, "slot {} at {}: {}", slot, address, verified.error().message);
  co_return bytes->Slice(0, request.length());
}

}  // namespace stripecast
