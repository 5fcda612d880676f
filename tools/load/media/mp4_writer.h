#pragma once

#include <span>

#include "tools/load/library.h"

namespace stripecast {

// An init segment followed by the fragments of all units is a fragmented MP4 file with `tracks` of a title.
std::string WriteGeneratedInitSegment(const TrackLayout& layout, std::span<const GeneratedTrack> tracks);
std::string WriteGeneratedFragment(const GeneratedTitle& title, std::span<const GeneratedTrack> tracks, UnitIndex unit);

}  // namespace stripecast
