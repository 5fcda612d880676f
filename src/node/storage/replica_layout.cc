#include "node/storage/replica_layout.h"

#include <numeric>

#include "erasure/piece_info.h"
#include "node/storage/record_file.h"
#include "protocol/replica_reader.h"
#include "rpc/channel.h"

namespace stripecast {
namespace {

constexpr std::string_view kFormat = "stripecast-replica";
// A release that knows only version 1 refuses such a file, instead of computing wrong offsets from it.
constexpr uint32_t kDualParityVersion = 2;
// A length, a checksum, a start time and a share of the piece offsets.
constexpr size_t kMemoryBytesPerUnit = 24;

}  // namespace

uint64_t ReplicaLayout::GetPieceOffset(PieceId piece) const {
  const StripeIndex stripe = GetPieceStripe(map, piece);
  return piece_offsets[piece.layer][piece.layer == 0 ? stripe : stripe / map.scheme.group_size()];
}

size_t ReplicaLayout::EstimateMemoryUsage() const {
  return sizeof(*this) + (kMemoryBytesPerUnit * map.unit_count) + manifest.media_description.size() +
         manifest.timeline.init_segment().size();
}

Result<ManifestFile> ManifestFile::Parse(const Buffer& bytes) {
  const auto file = ParseRecordFile(bytes.span(), kFormat, kDualParityVersion);
  if (!file) return ForwardError(file);
  ManifestFile result;
  if (!file->is_intact || file->records.size() != 2 || !ParseMessage(AsBytes(file->records[0]), result.replica)) {
    return MakeError(ErrorCode::kDataLoss, "the manifest file of {} bytes is corrupt", bytes.size());
  }
  const size_t manifest_length = file->records[1].size();
  result.manifest = bytes.Slice(bytes.size() - manifest_length, manifest_length);
  return result;
}

Buffer ManifestFile::Serialize() const {
  std::string file = EncodeFileHeader(kFormat, GetErasureScheme(replica).HasQParity() ? kDualParityVersion : 1);
  // An ingest does not know a track's index yet. A rebuilt file omits it too, so that all slots have the same bytes.
  proto::ReplicaInfo stored_replica = replica;
  if (replica.has_track()) stored_replica.set_track(0);
  AppendRecord(stored_replica.SerializeAsString(), file);
  AppendRecord(AsText(manifest.span()), file);
  return Buffer::CopyFrom(AsBytes(file));
}

Result<ReplicaHandle> ManifestFile::ComputeLayout(ReplicaKey key) const {
  const ErasureScheme scheme = GetErasureScheme(replica);
  if (ReplicaId{replica.replica_id()} != key.id || replica.group() != key.group || key.slot >= scheme.group_size() ||
      !scheme.IsValid()) {
    return MakeError(ErrorCode::kInvalidArgument, "replica {:016x} of group {} with {} slots does not belong in {}",
                     replica.replica_id(), replica.group(), scheme.group_size(), GetManifestFile(key).GetPath());
  }
  auto parsed_manifest = Manifest::Parse(manifest.span());
  if (!parsed_manifest) return ForwardError(parsed_manifest);
  StripeMap map = CreateStripeMap(replica, *parsed_manifest);

  const uint32_t layer_count = scheme.GetMaxMirrorLevel() + 1;
  std::vector<std::vector<uint64_t>> piece_offsets(layer_count);
  std::vector<uint64_t> file_lengths(layer_count);
  for (PieceId piece : map.ListPieces(key.slot, 0)) {
    for (; piece.layer < (piece.kind == PieceKind::kXorParity ? layer_count : 1); ++piece.layer) {
      piece_offsets[piece.layer].push_back(file_lengths[piece.layer]);
      file_lengths[piece.layer] += GetPieceLength(*parsed_manifest, map, piece);
    }
  }
  const double bytes_per_second =
      std::accumulate(parsed_manifest->unit_lengths.begin(), parsed_manifest->unit_lengths.end(), 0.0) /
      ToSeconds(parsed_manifest->timeline.duration());
  return std::make_shared<const ReplicaLayout>(ReplicaLayout{key.id, std::move(*parsed_manifest), bytes_per_second,
                                                             std::move(map), key, std::move(piece_offsets),
                                                             std::move(file_lengths)});
}

}  // namespace stripecast
