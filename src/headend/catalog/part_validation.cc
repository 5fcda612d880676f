#include "headend/catalog/part_validation.h"

#include <algorithm>
#include <set>

#include "erasure/manifest.h"
#include "erasure/piece_info.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxTitleBytes = uint64_t{1} << 50;
// A JSON number holds it exactly, also after many replacements.
constexpr uint64_t kMaxVersion = uint64_t{1} << 52;
// Bounds a title's record, which must fit in a transaction of etcd.
constexpr size_t kMaxLabelLength = 256;

bool IsSha256(std::string_view text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Result<> CheckFields(std::string_view subject, std::initializer_list<std::pair<const char*, bool>> fields) {
  for (const auto& [field, is_valid] : fields) {
    if (!is_valid) return MakeError(ErrorCode::kInvalidArgument, "a {}'s \"{}\" is missing or invalid", subject, field);
  }
  return {};
}

Result<> ValidateSummary(std::string_view subject, const proto::RenditionInfo& info) {
  return CheckFields(
      subject,
      {{"manifest_sha256", IsSha256(info.manifest_sha256())},
       {"sha256", IsSha256(info.sha256())},
       {"source_sha256", IsSha256(info.source_sha256()) || (subject == "track" && info.source_sha256().empty())},
       {"duration_us", info.duration_us() > 0},
       {"unit_count", info.unit_count() > 0},
       {"data_bytes", info.data_bytes() > 0 && info.data_bytes() <= kMaxTitleBytes},
       {"mirror_layer_bytes", std::cmp_less_equal(info.mirror_layer_bytes_size(), kMaxMirrorLevel)}});
}

Result<> ValidateStorage(std::string_view subject, const proto::RenditionInfo& info) {
  if (auto valid = ValidateSummary(subject, info); !valid) return valid;
  const auto is_layer_size = [&](uint64_t byte_count) { return byte_count > 0 && byte_count <= info.parity_bytes(); };
  const uint64_t max_parity_bytes =
      (kMaxParityCount * info.data_bytes()) + (uint64_t{kQTrailerLength} * info.unit_count());
  return CheckFields(subject, {{"parity_bytes", info.parity_bytes() > 0 && info.parity_bytes() <= max_parity_bytes},
                               {"mirror_layer_bytes", std::ranges::all_of(info.mirror_layer_bytes(), is_layer_size)},
                               {"partial_saving", info.partial_saving() >= 0 && info.partial_saving() <= 1},
                               {"max_unit_length", info.max_unit_length() <= kMaxUnitLength},
                               {"peak_stripe_bits_per_second", info.peak_stripe_bits_per_second() >= 0},
                               {"stripe_bits_per_second_deviation", info.stripe_bits_per_second_deviation() >= 0},
                               {"export_tracks", info.export_tracks().empty()}});
}

Result<> ValidateTrack(const proto::TrackInfo& track) {
  if (auto valid = ValidateStorage("track", track.storage()); !valid) return valid;
  return CheckFields("track", {{"track_id", track.track_id() == GetTrackId(track.storage().manifest_sha256())},
                               {"language", track.language().size() <= kMaxLabelLength},
                               {"name", track.name().size() <= kMaxLabelLength}});
}

Result<> ValidateIdentity(const proto::TitleIdentity& identity) {
  for (const proto::TrackInfo& track : identity.removed_tracks()) {
    // A loss of etcd leaves only the id and the kind of a removed track.
    const bool is_stub = !track.has_storage() && track.language().empty() && track.name().empty();
    if (auto valid = is_stub ? Result<>() : ValidateTrack(track); !valid) return valid;
  }
  return CheckFields("title identity", {{"version", (identity.version() != 0) == (identity.title_id() != 0) &&
                                                        identity.version() <= kMaxVersion},
                                        {"first_version", identity.first_version() <= identity.version()}});
}

Result<> CheckRange(std::string_view field, uint64_t value, uint64_t min_value, uint64_t max_value) {
  if (value >= min_value && value <= max_value) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} is {}, expected {} to {}", field, value, min_value, max_value);
}

}  // namespace

Result<> ValidateIngestRequest(const proto::BeginIngestRequest& request) {
  const bool adds_tracks = request.base_track_revision() != 0;
  Result<> valid = CheckRange("rendition_count", request.rendition_count(), adds_tracks ? 0 : 1, kMaxRenditionCount);
  if (valid) valid = CheckRange("track_count", request.track_count(), adds_tracks ? 1 : 0, kMaxTrackCount);
  if (valid) valid = CheckRange("estimated_bytes", request.estimated_bytes(), 0, kMaxTitleBytes);
  if (valid && adds_tracks) valid = CheckFields("request", {{"base_version", request.base_version() != 0}});
  return valid;
}

Result<> ValidatePublishRequest(const proto::PublishIngestRequest& request) {
  if (auto valid = ValidateIdentity(request.identity()); !valid) return valid;
  const std::set replica_ids(request.track_replica_ids().begin(), request.track_replica_ids().end());
  if (request.track_replica_ids_size() != request.tracks_size() || std::ssize(replica_ids) != request.tracks_size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "track_replica_ids has {} distinct ids, expected one for each of {} tracks", replica_ids.size(),
                     request.tracks_size());
  }
  for (const proto::TrackInfo& track : request.tracks()) {
    if (auto valid = ValidateTrack(track); !valid) return valid;
    if (IsAuxiliaryKind(track.kind()) &&
        std::ranges::count(request.tracks(), track.kind(), &proto::TrackInfo::kind) > 1)
      return MakeError(ErrorCode::kInvalidArgument, "a title has at most one {} track", GetKindName(track.kind()));
  }
  if (!request.tracks().empty()) return ValidateExports(request.renditions());
  for (const proto::RenditionInfo& rendition : request.renditions()) {
    if (auto valid = ValidateStorage("rendition", rendition); !valid) return valid;
  }
  return {};
}

Result<> ValidateExports(const google::protobuf::RepeatedPtrField<proto::RenditionInfo>& exports) {
  Result<> valid = CheckRange("the number of renditions", exports.size(), 0, kMaxRenditionCount);
  for (const proto::RenditionInfo& rendition : exports) {
    if (valid) valid = ValidateSummary("rendition", rendition);
    if (valid) valid = CheckRange("the number of export_tracks", rendition.export_tracks_size(), 1, kMaxTrackCount);
  }
  return valid;
}

}  // namespace stripecast
