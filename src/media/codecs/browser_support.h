#pragma once

#include <optional>
#include <string>

#include "media/media_description.pb.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Returns a sentence without its subject if no browser decodes the codec of `track` from MP4, or if Chromium rejects
// its configuration. A codec that only some browsers have, such as AC-3 or HEVC, gets none.
std::optional<std::string> DescribeBrowserLimit(const proto::MediaTrack& track, const MovieTrack& movie_track);

}  // namespace stripecast
