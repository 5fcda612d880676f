#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "auth/ticket.pb.h"

// Ticket.track_mask. A track is named by its index in TitleInfo.tracks.
namespace stripecast {

// Returns whether the ticket's title version is stored as tracks.
inline bool HasTracks(const proto::Ticket& ticket) { return !ticket.track_mask().empty(); }

inline bool CoversTrack(const proto::Ticket& ticket, uint32_t track) {
  const std::string& mask = ticket.track_mask();
  return track / 8 < mask.size() && (static_cast<uint8_t>(mask[track / 8]) >> track % 8 & 1) != 0;
}

inline void AddCoveredTrack(proto::Ticket& ticket, uint32_t track) {
  std::string& mask = *ticket.mutable_track_mask();
  mask.resize(std::max<size_t>(mask.size(), track / 8 + 1));
  mask[track / 8] = static_cast<char>(mask[track / 8] | 1 << track % 8);
}

// Returns the indexes in ascending order.
inline std::vector<uint32_t> ListCoveredTracks(const proto::Ticket& ticket) {
  std::vector<uint32_t> tracks;
  for (uint32_t track = 0; track < ticket.track_mask().size() * 8; ++track) {
    if (CoversTrack(ticket, track)) tracks.push_back(track);
  }
  return tracks;
}

}  // namespace stripecast
