#pragma once

#include <string>

#include "packaging/presentation.h"

namespace stripecast {

// Returns a static MPD for the segments that the HLS playlists list. `base_url` leads from the manifest's own URL to
// the playback's directory.
std::string WriteDashManifest(const Presentation& presentation, std::string_view base_url);

}  // namespace stripecast
