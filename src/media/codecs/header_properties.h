#pragma once

#include "media/media_description.pb.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Does nothing if `track` has a color description or `transfer` is unspecified.
void SetMissingColor(uint32_t primaries, uint32_t transfer, uint32_t matrix, bool is_full_range,
                     proto::MediaTrack& track);

// Adds the roles that the `kind` boxes of `movie_track`, or Apple's `tagc` boxes, state.
void ReadRoleBoxes(const MovieTrack& movie_track, proto::TrackLabel& label);

// Makes the sample entries in the header of `description` state what its tracks have found in the frames: the
// extensions of HE-AAC, and Dolby Atmos. A file that is stored unchanged may lack that, as may a title from 0.3.0.
void CompleteSampleEntries(proto::MediaDescription& description);

// Adds the color description, scan type and roles that `movie`, the parsed header of `description`, states and that
// `description` lacks. Format version 1 has none of these fields. Each track of `description` must be in `movie`.
void CompleteFromHeader(const Movie& movie, proto::MediaDescription& description);

}  // namespace stripecast
