#pragma once

#include "media/demux/media_input.h"

namespace stripecast {

// The first frames of a part of the video.
struct PartClock {
  Duration source_time{};  // Of the first video frame, as its timestamp states.
  Duration title_time{};   // Of that frame.
  Duration audio_lead{};   // How much earlier the part's own audio starts.
};

// A rendition whose parts have their final time offsets and windows.
struct PlacedInput {
  MediaInput input;
  std::vector<PartClock> video_clocks;  // For each part of the video. Only the first is set for DASH periods.
  Duration video_start_time{};          // Of the first video frame that is shown.
  Duration start_time{};                // Of the first frame of any track that is shown.
  bool is_clipped = false;              // A window hides more than pre-roll.
  std::vector<std::string> warnings;
};

// Both put all renditions of one package on one timeline. They read their inputs.
//
// This is for HLS, or a file. The parts between two discontinuities share a clock, and get one offset by the rule of
// timeline_joiner.h. Declared durations only show which parts belong together.
Result<std::vector<PlacedInput>> JoinParts(const std::vector<MediaInput>& renditions);
// This is for DASH. Each part starts where its period does, and is clipped to it.
Result<std::vector<PlacedInput>> PlacePeriods(const std::vector<MediaInput>& renditions);

// Returns the multiple of the period of MPEG-TS timestamps that is nearest to `difference`.
Duration RoundToTsWraps(Duration difference);

// Returns the index of the part of `reference` that part `index` of `input` accompanies.
size_t FindAccompaniedPart(const TrackInput& input, size_t index, const TrackInput& reference);

}  // namespace stripecast
