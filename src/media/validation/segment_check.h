#pragma once

#include <string>
#include <vector>

#include "media/demux/media_input.h"

namespace stripecast {

// Fails if a segment of `part` is empty.
Result<> CheckSegmentSizes(const InputPart& part);

// Reads `part`, and fails if one of its segments is truncated or, in MPEG-TS, corrupt or scrambled. libavformat would
// continue with the next segment. Warns if the last one is shorter than the manifest declares, which a manifest with
// nominal durations also causes.
Result<> CheckSegments(const InputPart& part, std::vector<std::string>& warnings);

}  // namespace stripecast
