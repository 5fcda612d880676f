#pragma once

#include "media/container.h"
#include "media/input/track_selection.h"

namespace stripecast {

// Returns a container that copies the frames of `selection` from `file` to fragmented MP4, one fragment for each unit.
Result<std::unique_ptr<Container>> OpenRemuxContainer(const InputFile& file, TrackSelection selection);

}  // namespace stripecast
