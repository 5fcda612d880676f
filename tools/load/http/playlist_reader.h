#pragma once

#include "tools/load/library.h"

namespace stripecast {

// These functions read HLS playlists (RFC 8216). Each fails with kDataLoss if a playlist does not describe the title.

struct ListedTrack {
  GeneratedTrack track = 0;
  std::string playlist_target;  // The path and query.
  uint64_t bandwidth = 0;       // Of a variant, in bit/s.
};

struct MasterPlaylist {
  std::vector<ListedTrack> variants;      // From the highest down; never empty.
  std::vector<ListedTrack> audio_tracks;  // All of the title's, in its order.
};

struct MediaPlaylist {
  std::string init_uri;
  std::vector<std::string> segment_uris;  // One for each unit.
};

// `target` is the playlist's own path and query.
Result<MasterPlaylist> ParseMasterPlaylist(std::string_view text, std::string_view target, const TrackLayout& layout);
Result<MediaPlaylist> ParseMediaPlaylist(std::string_view text, UnitIndex unit_count);

// Returns the path and query of `uri` in the file at `base_target`. A player fails over by sending the same target to
// another server, so `uri` must not name a host.
Result<std::string> ResolveTarget(std::string_view base_target, std::string_view uri);

}  // namespace stripecast
