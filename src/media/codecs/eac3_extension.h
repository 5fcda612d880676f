#pragma once

#include <string>

#include "media/mp4/movie.h"

// Dolby Atmos in E-AC-3 is joint object coding (JOC; ETSI TS 103 420). The frames state its complexity index, which is
// the number of objects, and the `dec3` box must repeat it. libavformat 5.1 neither reads nor writes it.
namespace stripecast {

// Both return the complexity index, or 0 for any other audio. `sample` has the frames of all substreams.
uint32_t ReadAudioObjectCount(ByteSpan sample);
uint32_t GetAudioObjectCount(const MovieTrack& track);

// Returns the payload of the `dec3` box of `track` with the complexity index `object_count`.
std::string WriteEac3Configuration(const MovieTrack& track, uint32_t object_count);

}  // namespace stripecast
