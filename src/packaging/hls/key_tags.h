#pragma once

#include <string>

#include "media/rendition_media.h"

namespace stripecast {

// Returns the EXT-X-KEY tags of `track`: one for each DRM system, in the key format by which players know that system.
// Returns an empty string for a clear track.
std::string FormatKeyTags(const RenditionMedia& media, TrackIndex track);

}  // namespace stripecast
