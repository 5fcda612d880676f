#pragma once

#include <map>
#include <memory>
#include <vector>

#include "erasure/timeline.h"
#include "media/rendition_media.h"

namespace stripecast {

using RenditionIndex = uint32_t;

// What a player fetches with one request: the fragments of one track in consecutive units.
struct Segment {
  UnitIndex first_unit = 0;
  UnitIndex last_unit = 0;
  int64_t start_ticks = 0;  // Presentation times, in the track's timescale.
  int64_t end_ticks = 0;
  uint64_t size = 0;  // An upper bound.
};

struct SegmentList {
  std::vector<Segment> segments;  // The first starts at 0, also if its track starts later, or players would skip ahead.
  Duration end_time{};
  Duration max_duration{};
  uint64_t peak_bits_per_second = 0;
  uint64_t mean_bits_per_second = 0;
};

// One encode of a title, divided into segments.
//
// A segment is one unit if that is a whole GOP of 1 s or more. Shorter units, and the parts of a GOP of up to 12 s, are
// joined, because browsers can start decoding only at a segment that starts on a keyframe.
struct Rendition {
  static Result<std::shared_ptr<const Rendition>> Create(Timeline timeline, const std::string& media_description);

  // Converts a player's time to the timeline's, which also counts pre-roll that an edit list hides.
  [[nodiscard]] Duration ConvertToMediaTime(Duration presentation_time) const {
    return presentation_time + time_offset;
  }
  [[nodiscard]] Duration ConvertToPresentationTime(Duration media_time) const {
    return std::max<Duration>(media_time - time_offset, 0s);
  }

  Timeline timeline;
  std::unique_ptr<const RenditionMedia> media;
  std::vector<SegmentList> tracks;
  Duration time_offset{};
  uint64_t mean_bits_per_second = 0;
  uint32_t segment_checksum = 0;  // Of the unit range of each segment of each track.
  // The releases before 0.4 may have served other segments, because it has still pictures or a long pre-roll.
  bool has_revised_segments = false;
  std::vector<std::string> subtitle_digests;  // Of each subtitle track's label and text.
};

struct TrackLocation {
  RenditionIndex rendition = 0;
  TrackIndex track = 0;
};

// The renditions that a playback may use. Each contributes its video track. An audio or subtitle track that several
// have is listed once, from the one with the lowest bitrate.
struct Presentation {
  // Returns the indexes of the renditions that are not null.
  [[nodiscard]] std::vector<RenditionIndex> ListRenditions() const;
  [[nodiscard]] RenditionIndex FindLowestRendition() const;
  [[nodiscard]] std::vector<TrackLocation> ListAudioTracks() const;
  [[nodiscard]] std::vector<const proto::SubtitleTrack*> ListSubtitles() const;
  [[nodiscard]] const RenditionMedia& GetMedia(RenditionIndex index) const { return *renditions[index]->media; }
  // Returns kCommonVideoTimescale if the renditions' own timescales differ, and otherwise 0, which keeps them.
  [[nodiscard]] uint32_t ChooseVideoTimescale() const;
  [[nodiscard]] Duration GetDuration() const;
  [[nodiscard]] Duration GetMaxSegmentDuration() const;
  // Returns the end of each GOP, by its start, that has a segment without a keyframe at its start in any rendition. A
  // browser that starts in such a segment skips to the next keyframe. Both are presentation times.
  [[nodiscard]] std::map<Duration, Duration> ListLongGops() const;

  std::vector<std::shared_ptr<const Rendition>> renditions;  // Null for a rendition that is not listed; not all are.
};

}  // namespace stripecast
