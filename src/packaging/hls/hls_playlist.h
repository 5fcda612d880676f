#pragma once

#include <string>

#include "packaging/segmenter/rendition.h"

// HLS playlists (RFC 8216). Their URLs are relative and follow the routes in docs/players.md.
namespace stripecast {

// `base_url` leads from the playlist's own URL to the playback's directory.
std::string WriteMasterPlaylist(const Presentation& presentation, std::string_view base_url);
std::string WriteMediaPlaylist(const Presentation& presentation, const Rendition& rendition, TrackIndex track);
std::string WriteSubtitlePlaylist(const Presentation& presentation);

}  // namespace stripecast
