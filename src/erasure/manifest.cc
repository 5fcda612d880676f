#include "erasure/manifest.h"

#include "erasure/manifest.pb.h"

namespace stripecast {
namespace {

constexpr uint32_t kFormatVersion = 1;

}  // namespace

Result<Manifest> Manifest::Parse(ByteSpan bytes) {
  proto::Manifest message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(ErrorCode::kInvalidArgument, "manifest of {} bytes is malformed", bytes.size());
  }
  if (message.format_version() != kFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument, "manifest has format version {}; this release reads version {}",
                     message.format_version(), kFormatVersion);
  }
  auto timeline = Timeline::FromProto(message.timeline());
  if (!timeline) return ForwardError(timeline);

  Manifest manifest{.timeline = std::move(*timeline),
                    .unit_lengths = {message.unit_lengths().begin(), message.unit_lengths().end()},
                    .unit_checksums = {message.unit_checksums().begin(), message.unit_checksums().end()},
                    .sha256 = message.sha256(),
                    .media_description = message.media_description()};
  if (manifest.unit_lengths.size() != manifest.unit_count() ||
      manifest.unit_checksums.size() != manifest.unit_count()) {
    return MakeError(ErrorCode::kInvalidArgument, "manifest has {} durations, {} lengths and {} checksums",
                     manifest.unit_count(), manifest.unit_lengths.size(), manifest.unit_checksums.size());
  }
  for (const uint32_t length : manifest.unit_lengths) {
    if (length == 0 || length > kMaxUnitLength) {
      return MakeError(ErrorCode::kInvalidArgument, "manifest has a unit of {} bytes; expected 1 to {}", length,
                       kMaxUnitLength);
    }
  }
  return manifest;
}

std::string Manifest::Serialize() const {
  proto::Manifest message;
  message.set_format_version(kFormatVersion);
  timeline.ToProto(*message.mutable_timeline());
  message.mutable_unit_lengths()->Add(unit_lengths.begin(), unit_lengths.end());
  message.mutable_unit_checksums()->Add(unit_checksums.begin(), unit_checksums.end());
  message.set_sha256(sha256);
  message.set_media_description(media_description);
  return message.SerializeAsString();
}

void Manifest::AddUnit(uint32_t length, Checksum checksum, Duration duration, bool starts_on_keyframe) {
  timeline.AddUnit(duration, starts_on_keyframe);
  unit_lengths.push_back(length);
  unit_checksums.push_back(checksum);
}

}  // namespace stripecast
