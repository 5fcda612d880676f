#pragma once

#include <span>
#include <string>

#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

// When the timescale changes between two segments, hls.js derives a new offset from a decode time and a presentation
// time. With B-frames, each change of rendition then leaves a gap. So the video tracks of a playback have one
// timescale.
namespace stripecast {

// It represents milliseconds, the clock of MPEG-TS and the frames of all usual rates exactly, including 24000/1001.
constexpr uint32_t kCommonVideoTimescale = 360'000;

// Converts times from the timescale `source` to `target`, to the nearest tick.
struct TimescaleChange {
  [[nodiscard]] int64_t ConvertTicks(int64_t ticks) const;
  // Converts decode and composition times rather than durations, so that rounding errors do not add up.
  void ConvertFragments(std::span<TrackFragment> fragments) const;

  uint32_t source = 1;
  uint32_t target = 1;
};

// Returns `header`, in which `track` was parsed, with `timescale` in that track's `mdhd` box.
std::string ReplaceTimescale(ByteSpan header, const MovieTrack& track, uint32_t timescale);

}  // namespace stripecast
