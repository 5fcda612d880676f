#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/checksum.h"
#include "base/ids.h"
#include "packaging/hls/hls_playlist.h"
#include "packaging/presentation.h"

namespace stripecast {
namespace proto {
class PlaybackClaims;
}  // namespace proto

// Consecutive units of what one replica stores.
struct SourceUnits {
  TrackName source;  // A StoredTrackName or a RenditionName.
  UnitIndex first = 0;
  UnitIndex last = 0;
};

// How to answer a request for one file of a playback.
struct FilePlan {
  const char* content_type = "";
  BufferList body;                   // The file, unless `units` is set.
  std::optional<SourceUnits> units;  // The input of PresentationFiles::AssembleFile.
  bool is_immutable = false;         // Its path names its content in every playback, so a CDN may store it.
  bool is_preview = false;           // `units` is one image or I-frame, which is served unchanged on spare capacity.

  // The remaining fields are set only for a media segment. A preview has `track` and `first_unit`.
  const Rendition* rendition = nullptr;  // Has the timeline of `units`.
  TrackName track;
  UnitIndex first_unit = 0;  // Of the segment. `units` may start earlier.
  bool is_video = false;
  // The interleaved renditions whose units yield the same segment. The caller may put any of them in `units->source`.
  std::vector<RenditionIndex> equivalent_renditions;
};

// Relative to a link's or a playback's directory, so that it also holds behind a proxy that adds a path prefix.
std::string FormatPlaybackUrl(std::string_view token);

// A presentation and its files other than media segments. Each file is written once, for all playbacks that share the
// object, because that takes time in proportion to the title's length. Not thread-safe.
class PresentationFiles {
 public:
  // `content_ids` has SourceLayout::content_id for each value of SourceUnits::source.
  PresentationFiles(Presentation presentation, const std::map<TrackName, std::pair<TitleId, Checksum>>& content_ids);

  [[nodiscard]] const Presentation& presentation() const { return presentation_; }

  // `path` is relative to the playback's directory; see docs/players.md. `token` defines the paths that name a track
  // by number. A path of two segments is relative to the playback's directory under /cdn/. Fails with kNotFound.
  Result<FilePlan> PlanFile(std::string_view path, const proto::PlaybackClaims& token);
  // `units` are those of `plan.units`. The units of a stored video or audio track are neither parsed nor copied.
  Result<BufferList> AssembleFile(const FilePlan& plan, BufferList units);
  // Returns the segments of a video or audio track, with the times that the MPD states, or null if there is no such
  // track.
  const std::vector<Segment>* FindSegments(const TrackName& name);

  // Returns whether some rendition lacks a listed audio track.
  bool HasSeparateAudio();
  // Returns whether the lowest rendition lacks a listed audio track.
  [[nodiscard]] bool HasAudioAboveLowestRendition() const;

  // `file_name` is kHlsFileName or kDashFileName. `base_url` leads from the file's URL to the playback's directory.
  BufferList GetManifest(std::string_view file_name, std::string_view base_url);
  // The same for a CDN playback with `token`, in a link's or a playback's directory.
  BufferList GetCdnManifest(std::string_view file_name, std::string_view token);
  // Returns whether those manifests list a directory with the name `id`.
  [[nodiscard]] bool HasCdnTrack(std::string_view id) const { return cdn_tracks_.contains(id); }

 private:
  std::optional<FilePlan> PlanTrackFile(const TrackName& name, std::string_view file_name, SegmentNaming naming);
  std::optional<FilePlan> PlanCdnFile(std::string_view id, std::string_view file_name);
  std::optional<FilePlan> PlanSubtitleFile(size_t index, std::string_view file_name);
  std::optional<FilePlan> PlanPreviewFile(const PreviewTrack& track, std::string_view file_name);
  FilePlan PlanSegment(const TrackName& name, TrackLocation location, UnitIndex first_unit, UnitIndex last_unit);
  // Returns whether the units of `rendition` have the same fragments as `audio`, under the same track index.
  bool HasSameAudio(TrackLocation audio, RenditionIndex rendition);
  Buffer GetManifestTemplate(std::string_view file_name);
  Buffer GetMediaPlaylist(TrackLocation location, SegmentNaming naming);
  Buffer GetSubtitleCues(uint32_t track);
  Buffer GetFile(const std::string& key, const std::function<std::string()>& write_file);

  Presentation presentation_;
  std::vector<const proto::SubtitleTrack*> subtitles_;
  std::map<std::string, TrackLocation, std::less<>> cdn_tracks_;
  std::map<std::tuple<RenditionIndex, TrackIndex, RenditionIndex>, bool> has_same_audio_;
  std::map<TrackName, std::vector<Segment>> converted_segments_;  // For PackagingVersion::kCommonTimescale.
  std::map<std::string, Buffer> files_;
};

}  // namespace stripecast
