#include "gateway/playback/segment_index.h"

#include <algorithm>

namespace stripecast {
namespace {

const proto::SegmentIndex* FindSegmentIndex(const proto::PlaybackClaims& claims, RenditionIndex rendition) {
  const auto index = std::ranges::find(claims.segment_indexes(), rendition, &proto::SegmentIndex::rendition);
  return index != claims.segment_indexes().end() ? &*index : nullptr;
}

}  // namespace

void AddSegmentIndexes(const Presentation& presentation, proto::PlaybackClaims& claims) {
  claims.set_video_timescale(presentation.ChooseVideoTimescale());
  claims.set_duration_s(std::chrono::ceil<std::chrono::seconds>(presentation.GetDuration()).count());
  for (const RenditionIndex rendition : presentation.ListRenditions()) {
    proto::SegmentIndex& index = *claims.add_segment_indexes();
    index.set_rendition(rendition);
    index.set_checksum(presentation.renditions[rendition]->segment_checksum);
  }
}

Result<> CheckSegmentIndexes(const Presentation& presentation, const proto::PlaybackClaims& claims) {
  for (const RenditionIndex rendition : presentation.ListRenditions()) {
    const Rendition& current = *presentation.renditions[rendition];
    const proto::SegmentIndex* index = FindSegmentIndex(claims, rendition);
    if (index != nullptr ? index->checksum() != current.segment_checksum : current.has_revised_segments) {
      return MakeError(ErrorCode::kNotFound,
                       "the playback was started by a release that may have served other segments of rendition {}; "
                       "start or resume it again through its signed URL",
                       rendition);
    }
  }
  return {};
}

}  // namespace stripecast
