#pragma once

#include "media/container.h"
#include "media/demux/media_input.h"

namespace stripecast {

// Returns a container that copies the video of the first stream of `media` and the audio of all to fragmented MP4, one
// fragment for each unit. Their parts must have their final time offsets.
Result<std::unique_ptr<Container>> OpenRemuxContainer(MediaInput media);

}  // namespace stripecast
