#pragma once

#include "media/container.h"
#include "media/input/track_selection.h"

namespace stripecast {

// Returns a container for the unchanged bytes of the MPEG-TS `file`. Cuts precede the first packet of a frame and any
// tables just before it. `pmt_pid` is that of the program in `selection`.
Result<std::unique_ptr<Container>> OpenTsContainer(const InputFile& file, TrackSelection selection, uint32_t pmt_pid);

}  // namespace stripecast
