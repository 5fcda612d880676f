#pragma once

#include <span>

#include "media/mp4/fragment.h"

namespace stripecast {

// Returns `prefix`, then a `moof` and an `mdat` box that hold `fragments`. Offsets are relative to the `moof` box. Each
// fragment must have a decode time.
Buffer WriteMovieFragment(uint32_t sequence_number, std::span<const TrackFragment> fragments, ByteSpan prefix = {});

}  // namespace stripecast
