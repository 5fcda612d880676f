#include "tools/load/export_comparison.h"

#include "tools/load/media/generated_samples.h"

namespace stripecast {

void ExportComparison::AppendUnit(ByteSpan bytes) {
  if (title_.layout.is_mp4) return reader_.AppendBytes(bytes);
  if (!wrong_unit_ && AsText(bytes) != AsText(title_.GenerateUnit(unit_count_).span())) wrong_unit_ = unit_count_;
  ++unit_count_;
}

Result<> ExportComparison::FindDifference(bool is_complete) {
  if (title_.layout.is_mp4) return CompareSamples(is_complete);
  if (wrong_unit_) return MakeError(ErrorCode::kDataLoss, "unit {} differs from the generator's", *wrong_unit_);
  if (is_complete && unit_count_ != title_.unit_count) {
    return MakeError(ErrorCode::kDataLoss, "got {} units, expected {}", unit_count_, title_.unit_count);
  }
  return {};
}

Result<> ExportComparison::CompareSamples(bool is_complete) {
  Result<TrackDigests> digests = reader_.TakeDigests();
  if (!digests) return ForwardError(digests);
  const TrackLayout& layout = title_.layout;
  digests->try_emplace(rendition_);
  // The default export has every audio track.
  for (GeneratedTrack track = layout.rendition_count(); rendition_ == 0 && track < layout.track_count(); ++track) {
    digests->try_emplace(track);
  }
  for (const auto& [track, digest] : *digests) {
    SampleDigest expected;
    for (UnitIndex unit = 0; unit < title_.unit_count && (is_complete || expected.length < digest.length); ++unit) {
      expected += GenerateSamples(title_, track, unit).ComputeDigest();
    }
    if (digest == expected) continue;
    return MakeError(ErrorCode::kDataLoss, "in rendition {}, the {} samples of track {} differ from the generator's {}",
                     rendition_, digest.sample_count, track, expected.sample_count);
  }
  return {};
}

}  // namespace stripecast
