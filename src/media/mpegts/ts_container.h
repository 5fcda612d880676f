#pragma once

#include "media/container.h"
#include "media/demux/track_selection.h"

namespace stripecast {

// Returns a container for the unchanged bytes of the MPEG-TS `file`. Cuts precede the first packet of a frame and any
// tables just before it. A step of the timestamps over `max_gap` is a discontinuity.
Result<std::unique_ptr<Container>> OpenTsContainer(const InputFile& file, Duration max_gap, SourceUse use);

}  // namespace stripecast
