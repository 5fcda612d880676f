#pragma once

#include "media/container.h"
#include "media/demux/media_input.h"

namespace stripecast {

// Returns a container that copies the video of the first of `inputs` and the audio of all to fragmented MP4, one
// fragment for each unit. Their parts must have their final time offsets. `source` is the concatenation of the
// inputs as the manifest lists them.
Result<std::unique_ptr<Container>> OpenRemuxContainer(const InputFile& source, std::vector<TrackInput> inputs);

}  // namespace stripecast
