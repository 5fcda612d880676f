#pragma once

#include "media/container.h"
#include "media/demux/media_input.h"

namespace stripecast {

// Returns whether one of `inputs` starts with the header of an MP4 file that has an encrypted track.
bool HasEncryptedTrack(const std::vector<TrackInput>& inputs);

// Interleaves the streams of `media`, which are fragmented MP4, and cuts their fragments into units. Unlike a remuxer,
// it keeps their sample entries and encryption parameters, and needs no key.
Result<std::unique_ptr<Container>> OpenEncryptedContainer(MediaInput media);

}  // namespace stripecast
