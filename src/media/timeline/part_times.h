#pragma once

#include "media/demux/media_input.h"
#include "media/timeline/timeline_joiner.h"

namespace stripecast {

// The times of the frames of a part, without its time offset.
struct PartTimes {
  TrackExtents extents;  // In microseconds; 0 is the video. The ends are valid only if all frames were read.
  Duration start_time{};
  std::optional<Duration> video_start_time;
  bool is_transport_stream = false;
};

// Reads all frames of `part` if `needs_ends`, and otherwise its first. Fails if it has none.
Result<PartTimes> MeasurePart(const InputPart& part, bool needs_ends);

// Returns whether `part` has a frame that is decoded after `time`, which is without its time offset.
Result<bool> HasFrameAfter(const InputPart& part, Duration time);

}  // namespace stripecast
