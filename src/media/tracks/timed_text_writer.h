#pragma once

#include "base/buffer.h"
#include "media/media_description.pb.h"

// Writes subtitles as a track of 3GPP timed text, the form that players of MP4 files read. It has the text of the cues,
// without their styles and positions.
namespace stripecast {

// Returns the init segment of the track, whose id is 1.
std::string WriteTimedTextHeader(const proto::TrackLabel& label);
// Returns one fragment with all cues of `track`. Its samples cannot overlap, so each has the cues that it shows
// together.
Buffer WriteTimedTextFragment(const proto::SubtitleTrack& track);

}  // namespace stripecast
