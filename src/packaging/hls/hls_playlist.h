#pragma once

#include <string>

#include "packaging/presentation.h"

// HLS playlists (RFC 8216). Their URLs are relative and follow the routes in docs/players.md.
namespace stripecast {

// `base_url` leads from the playlist's own URL to the playback's directory.
std::string WriteMasterPlaylist(const Presentation& presentation, std::string_view base_url);

enum class SegmentNaming : uint8_t {
  kUnitRange,  // FIRST-LAST.m4s, under tracks/TRACK/.
  kNumber,     // NUMBER.m4s, under RENDITION/TRACK/.
  kTime,       // tTIME.m4s, as in the MPD, so that a CDN has one name for both protocols.
};
std::string WriteMediaPlaylist(const Presentation& presentation, TrackLocation location, SegmentNaming naming);
std::string WriteSubtitlePlaylist(const Presentation& presentation);

}  // namespace stripecast
