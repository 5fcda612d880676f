#pragma once

#include "media/media_description.pb.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Does nothing if `track` has a color description or `transfer` is unspecified.
void SetMissingColor(uint32_t primaries, uint32_t transfer, uint32_t matrix, bool is_full_range,
                     proto::MediaTrack& track);

// Adds the color description, scan type and roles that `movie`, the parsed header of `description`, states and that
// `description` lacks. Format version 1 has none of these fields. Each track of `description` must be in `movie`.
void CompleteFromHeader(const Movie& movie, proto::MediaDescription& description);

}  // namespace stripecast
