#pragma once

#include "media/container.h"
#include "media/mp4/mp4_index.h"

namespace stripecast {

// Returns a container for the unchanged bytes of the fragmented MP4 `file`. `index` has no remux reason.
Result<std::unique_ptr<Container>> OpenMp4Container(const InputFile& file, Mp4Index index);

}  // namespace stripecast
