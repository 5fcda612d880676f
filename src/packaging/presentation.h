#pragma once

#include <map>

#include "packaging/segmenter/rendition.h"
#include "packaging/track_name.h"

namespace stripecast {
namespace proto {
class TitleInfo;
}  // namespace proto

// An index in Presentation::renditions.
using RenditionIndex = uint32_t;

struct TrackLocation {
  RenditionIndex rendition = 0;
  TrackIndex track = 0;
  auto operator<=>(const TrackLocation&) const = default;
};

// What a node's manifest states about a stored track of any kind.
struct StoredTrack {
  uint64_t track_id = 0;
  Timeline timeline;
  std::string media_description;
  uint64_t length = 0;  // Of all units.
  uint32_t max_unit_length = 0;
};

// A stored track with thumbnails, I-frames or chapters.
struct PreviewTrack {
  // Returns a path from the playback's directory, with a trailing slash.
  [[nodiscard]] std::string GetDirectory() const {
    return "previews/" + FormatTrackName(StoredTrackName{track_id}) + "/";
  }

  uint64_t track_id = 0;
  Timeline timeline;
  proto::MediaDescription description;
  uint32_t max_unit_length = 0;
};

// A stored track whose one unit is the serialized SubtitleTrack.
struct StoredSubtitles {
  uint64_t track_id = 0;
  proto::SubtitleTrack track;  // Without cues.
  uint64_t length = 0;
};

// The renditions that a playback may use. Each contributes its video track. An audio or subtitle track that several
// have is listed once, from the one with the lowest bitrate.
struct Presentation {
  static Presentation FromRenditions(std::vector<std::shared_ptr<const Rendition>> renditions) {
    return {std::move(renditions)};
  }
  // `tracks` are those that the playback may use, in the order of their revision. Of `version`, it needs only the
  // `track_id` of each track and the `export_tracks` of each rendition.
  static Result<Presentation> FromTracks(std::vector<StoredTrack> tracks, const proto::TitleInfo& version);

  // Returns whether nodes can serve every track's units. MPEG-TS needs a gateway.
  [[nodiscard]] bool AllowsDirectDelivery() const;
  [[nodiscard]] TrackName GetTrackName(TrackLocation location) const;
  // Finds video and audio, also if a playlist has another packaging version or does not list the track.
  [[nodiscard]] std::optional<TrackLocation> FindTrack(const TrackName& name) const;
  // Returns the name of the track with that index in the version's tracks, whether or not the playback may use it.
  [[nodiscard]] std::optional<TrackName> FindVersionTrack(uint32_t index) const;
  // Both return a path from the playback's directory, with a trailing slash.
  [[nodiscard]] std::string GetTrackDirectory(TrackLocation location) const;
  [[nodiscard]] std::string GetSubtitleDirectory(size_t index) const;

  // Returns the indexes of the renditions that are not null and have video.
  [[nodiscard]] std::vector<RenditionIndex> ListRenditions() const;
  [[nodiscard]] RenditionIndex FindLowestRendition() const;
  [[nodiscard]] std::vector<TrackLocation> ListAudioTracks() const;
  [[nodiscard]] std::vector<const proto::SubtitleTrack*> ListSubtitles() const;
  [[nodiscard]] const RenditionMedia& GetMedia(RenditionIndex index) const { return *renditions[index]->media; }
  // Returns kCommonVideoTimescale if the renditions' own timescales differ, and otherwise 0, which keeps them.
  [[nodiscard]] uint32_t ChooseVideoTimescale() const;
  // Returns the change from the track's stored times to those of its segments in the MPD.
  [[nodiscard]] TimescaleChange GetTimescaleChange(TrackLocation location) const;
  [[nodiscard]] Duration GetDuration() const;
  [[nodiscard]] Duration GetMaxSegmentDuration() const;
  // Returns the end of each GOP, by its start, that has a segment without a keyframe at its start in any rendition. A
  // browser that starts in such a segment skips to the next keyframe. Both are presentation times.
  [[nodiscard]] std::map<Duration, Duration> ListLongGops() const;

  // For an interleaved version, by rendition: null for one that is not listed; not all are. Otherwise its listed video
  // and audio tracks.
  std::vector<std::shared_ptr<const Rendition>> renditions;
  // These three are empty for an interleaved version.
  std::vector<uint64_t> version_track_ids;
  // The indexes in `version_track_ids` of each export. They are those of the latest revision, not of the playback's.
  std::vector<std::vector<uint32_t>> exports;
  std::vector<StoredSubtitles> stored_subtitles;
  std::optional<PreviewTrack> tiles;
  std::optional<PreviewTrack> iframes;
  std::optional<PreviewTrack> chapters;
};

}  // namespace stripecast
