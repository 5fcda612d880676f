#include "gateway/playback/segment_index.h"

#include <algorithm>

namespace stripecast {
namespace {

const proto::SegmentIndex* FindSegmentIndex(const proto::PlaybackClaims& claims, RenditionIndex rendition) {
  const auto index = std::ranges::find(claims.segment_indexes(), rendition, &proto::SegmentIndex::rendition);
  return index != claims.segment_indexes().end() ? &*index : nullptr;
}

uint32_t GetVersionIndex(const Presentation& presentation, uint64_t track_id) {
  return std::ranges::find(presentation.version_track_ids, track_id) - presentation.version_track_ids.begin();
}

// The index of a stored track in `presentation` shifts if the playback is admitted again without a removed track.
uint32_t GetStableIndex(const Presentation& presentation, RenditionIndex rendition) {
  const std::optional<uint64_t> track_id = presentation.renditions[rendition]->track_id;
  return track_id ? GetVersionIndex(presentation, *track_id) : rendition;
}

}  // namespace

void AddSegmentIndexes(const Presentation& presentation, proto::PlaybackClaims& claims) {
  claims.set_video_timescale(presentation.ChooseVideoTimescale());
  claims.set_duration_s(std::chrono::ceil<std::chrono::seconds>(presentation.GetDuration()).count());
  for (const RenditionIndex rendition : presentation.ListRenditions()) {
    proto::SegmentIndex& index = *claims.add_segment_indexes();
    index.set_rendition(GetStableIndex(presentation, rendition));
    index.set_checksum(presentation.renditions[rendition]->segment_checksum);
  }
  for (const auto& tracks : presentation.exports) claims.add_exported_tracks(std::string(tracks.begin(), tracks.end()));
  for (const StoredSubtitles& subtitles : presentation.stored_subtitles)
    claims.mutable_subtitle_tracks()->push_back(static_cast<char>(GetVersionIndex(presentation, subtitles.track_id)));
}

Result<> CheckSegmentIndexes(const Presentation& presentation, const proto::PlaybackClaims& claims) {
  for (const RenditionIndex rendition : presentation.ListRenditions()) {
    const Rendition& current = *presentation.renditions[rendition];
    const proto::SegmentIndex* index = FindSegmentIndex(claims, GetStableIndex(presentation, rendition));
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
