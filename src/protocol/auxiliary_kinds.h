#pragma once

#include <fmt/format.h>

#include "protocol/title_tracks.h"

namespace stripecast {

// An *auxiliary* track is not played: thumbnails, I-frames, chapters, a poster or metadata. A revision has at most one
// of each such kind, so an added one replaces its predecessor.
inline bool IsAuxiliaryKind(proto::TrackInfo::Kind kind) { return kind >= proto::TrackInfo::THUMBNAILS; }

// Returns the name of the kind in the API, such as "poster".
inline std::string GetKindName(proto::TrackInfo::Kind kind) {
  std::string name = proto::TrackInfo::Kind_Name(kind);
  for (char& character : name) character = static_cast<char>(std::tolower(character));
  return name;
}

// Returns the index of the current revision's track of the auxiliary `kind`.
inline std::optional<uint32_t> FindAuxiliaryTrack(const proto::TitleInfo& version, proto::TrackInfo::Kind kind) {
  const std::vector<uint32_t> tracks = ListTracks(version, GetCurrentRevision(version), kind);
  return tracks.empty() ? std::nullopt : std::optional(tracks.front());
}

inline std::vector<proto::TrackInfo::Kind> ListAuxiliaryKinds(const proto::TitleInfo& version) {
  std::vector<proto::TrackInfo::Kind> kinds;
  for (const uint32_t track : GetCurrentRevision(version).tracks()) {
    const proto::TrackInfo::Kind kind = version.tracks(static_cast<int>(track)).kind();
    if (IsAuxiliaryKind(kind)) kinds.push_back(kind);
  }
  return kinds;
}

// Returns the id of the current poster as 16 hexadecimal digits, or an empty string if there is none.
inline std::string FormatPosterId(const proto::TitleInfo& version) {
  const std::optional<uint32_t> track = FindAuxiliaryTrack(version, proto::TrackInfo::POSTER);
  return track ? fmt::format("{:016x}", version.tracks(static_cast<int>(*track)).track_id()) : "";
}

}  // namespace stripecast
