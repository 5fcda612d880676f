#pragma once

#include <memory>
#include <vector>

#include "erasure/timeline.h"
#include "media/rendition_media.h"

namespace stripecast {

// Only still pictures make a listed segment longer.
constexpr Duration kMaxSegmentDuration = 12s;

// What a player fetches with one request: the fragments of one track in consecutive units.
struct Segment {
  UnitIndex first_unit = 0;
  UnitIndex last_unit = 0;
  int64_t start_ticks = 0;  // Presentation times, in the track's timescale.
  int64_t end_ticks = 0;
  uint64_t size = 0;  // An upper bound.
};

std::vector<Segment> ConvertSegmentTimes(std::vector<Segment> segments, TimescaleChange change);

struct SegmentList {
  std::vector<Segment> segments;  // The first starts at 0, also if its track starts later, or players would skip ahead.
  Duration end_time{};
  Duration max_duration{};
  uint64_t peak_bits_per_second = 0;
  uint64_t mean_bits_per_second = 0;
};

// The units of one replica, divided into segments: an interleaved encode of a title, or a stored video or audio track.
//
// A segment is one unit if that is a whole GOP of 1 s or more. Shorter units, and the parts of a GOP of up to 12 s, are
// joined, because browsers can start decoding only at a segment that starts on a keyframe.
struct Rendition {
  static Result<std::shared_ptr<const Rendition>> Create(Timeline timeline, const std::string& media_description,
                                                         std::optional<uint64_t> track_id = std::nullopt);

  [[nodiscard]] bool IsVideo(TrackIndex track) const {
    return track_id ? media->GetMovieTrack(track).is_video() : track == kVideoTrack;
  }

  // Converts a player's time to the timeline's, which also counts pre-roll that an edit list hides.
  [[nodiscard]] Duration ConvertToMediaTime(Duration presentation_time) const {
    return presentation_time + time_offset;
  }
  [[nodiscard]] Duration ConvertToPresentationTime(Duration media_time) const {
    return std::max<Duration>(media_time - time_offset, 0s);
  }

  Timeline timeline;
  std::unique_ptr<const RenditionMedia> media;
  std::optional<uint64_t> track_id;  // Of a stored track.
  std::vector<SegmentList> tracks;
  Duration time_offset{};
  uint64_t mean_bits_per_second = 0;
  uint32_t segment_checksum = 0;  // Of the unit range of each segment of each track.
  // The releases before 0.4 may have served other segments, because it has still pictures or a long pre-roll.
  bool has_revised_segments = false;
  std::vector<std::string> subtitle_digests;  // Of each subtitle track's label and text.
};

}  // namespace stripecast
