// The part of Presentation that builds it from stored tracks.
#include <algorithm>

#include "packaging/segmenter/rendition.h"
#include "protocol/catalog.pb.h"

namespace stripecast {
namespace {

std::optional<RenditionIndex> FindTrackOfVersion(const Presentation& presentation, const proto::TitleInfo& version,
                                                 uint32_t index) {
  if (std::cmp_greater_equal(index, version.tracks_size())) return std::nullopt;
  const StoredTrackName name{version.tracks(static_cast<int>(index)).track_id()};
  return presentation.FindTrack(name).transform([](TrackLocation location) { return location.rendition; });
}

}  // namespace

Result<Presentation> Presentation::FromTracks(std::vector<StoredTrack> tracks, const proto::TitleInfo& version) {
  Presentation presentation;
  for (StoredTrack& track : tracks) {
    proto::MediaDescription description;
    if (description.ParseFromString(track.media_description) && description.tracks().empty()) {
      if (description.subtitles().empty()) continue;  // A kind of track that no playlist lists.
      presentation.stored_subtitles.push_back({track.track_id, description.subtitles(0), track.length});
      continue;
    }
    auto rendition = Rendition::Create(std::move(track.timeline), track.media_description, track.track_id);
    if (!rendition) return ForwardError(rendition);
    presentation.renditions.push_back(std::move(*rendition));
  }
  if (presentation.ListRenditions().empty())
    return MakeError(ErrorCode::kNotFound, "none of the playback's {} tracks is video", tracks.size());
  for (const proto::RenditionInfo& info : version.renditions()) {
    auto& exported_tracks = presentation.exports.emplace_back();
    for (const uint32_t index : info.export_tracks())
      exported_tracks.push_back(FindTrackOfVersion(presentation, version, index));
  }
  return presentation;
}

}  // namespace stripecast
