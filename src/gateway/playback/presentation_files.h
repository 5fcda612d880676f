#pragma once

#include <functional>
#include <map>
#include <string>

#include "packaging/segmenter/rendition.h"

namespace stripecast {

// A presentation and its files other than media segments. Each file is written once, for all playbacks that share the
// object, because that takes time in proportion to the title's length. Not thread-safe.
class PresentationFiles {
 public:
  explicit PresentationFiles(Presentation presentation);

  [[nodiscard]] const Presentation& presentation() const { return presentation_; }
  // Returns null if the presentation has no such track.
  [[nodiscard]] const SegmentList* FindTrack(TrackLocation location) const;
  [[nodiscard]] size_t subtitle_count() const { return subtitles_.size(); }

  // Returns whether the units of `rendition` have the same fragments as `audio`, under the same track index.
  bool HasSameAudio(TrackLocation audio, RenditionIndex rendition);
  // Returns whether some rendition lacks a listed audio track.
  bool HasSeparateAudio();
  // Returns whether all renditions have the same audio segments under the same track indexes.
  bool HasCommonAudio();
  // Returns whether every rendition has either the subtitle tracks of `rendition` or none.
  [[nodiscard]] bool HasAllSubtitles(RenditionIndex rendition) const;
  // Returns whether the lowest rendition lacks a listed audio track.
  [[nodiscard]] bool HasAudioAboveLowestRendition() const;

  // `file_name` is kHlsFileName or kDashFileName. `base_url` leads from the file's URL to the playback's directory.
  BufferList GetManifest(std::string_view file_name, std::string_view base_url);
  // These require an existing track.
  Buffer GetMediaPlaylist(TrackLocation location);
  Buffer GetSubtitleCues(uint32_t track);

 private:
  Buffer GetFile(const std::string& key, const std::function<std::string()>& write_file);

  Presentation presentation_;
  std::vector<const proto::SubtitleTrack*> subtitles_;
  std::map<std::tuple<RenditionIndex, TrackIndex, RenditionIndex>, bool> has_same_audio_;
  std::map<std::string, Buffer> files_;
};

}  // namespace stripecast
