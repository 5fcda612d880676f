#pragma once

#include "erasure/unit_source.h"

namespace stripecast {

// Reads all of `source`, and returns whether its tracks have the labels and times of the media description `saved`.
// Subtitle tracks that only one of them has are ignored.
Result<bool> HasSavedLabelsAndTimes(UnitSource& source, const std::string& saved);

}  // namespace stripecast
