#pragma once

#include <optional>
#include <vector>

#include "protocol/catalog.pb.h"

namespace stripecast {

// A *part* of a version is what one replica stores: a track, or a rendition of an interleaved version. Its index refers
// to TitleInfo.tracks or TitleInfo.renditions.

// Counts removed tracks too.
constexpr uint32_t kMaxTrackCount = 256;

inline bool HasTracks(const proto::TitleInfo& version) { return !version.tracks().empty(); }
inline uint32_t GetPartIndex(const proto::ReplicaInfo& replica) {
  return replica.has_track() ? replica.track() : replica.rendition();
}

// Each returns an empty message if `version` has no such part.
const proto::RenditionInfo& GetStorageInfo(const proto::TitleInfo& version, uint32_t part);
inline const proto::RenditionInfo& GetStorageInfo(const proto::TitleInfo& version, const proto::ReplicaInfo& replica) {
  return GetStorageInfo(version, GetPartIndex(replica));
}

// Returns the id of the track with this manifest, which is 64 hexadecimal digits.
uint64_t GetTrackId(std::string_view manifest_sha256);

// Returns revision 0, without tracks, for an interleaved version.
const proto::TrackRevision& GetCurrentRevision(const proto::TitleInfo& version);
// Returns null if `version` does not list `revision`.
const proto::TrackRevision* FindRevision(const proto::TitleInfo& version, uint32_t revision);

// Returns the tracks of the current revision, or all renditions of an interleaved version.
std::vector<uint32_t> ListCurrentParts(const proto::TitleInfo& version);
// Returns the indexes of the tracks of `kind` in `revision`, in the order of the playlists.
std::vector<uint32_t> ListTracks(const proto::TitleInfo& version, const proto::TrackRevision& revision,
                                 proto::TrackInfo::Kind kind);
std::optional<uint32_t> FindTrackIndex(const proto::TitleInfo& version, const proto::TrackRevision& revision,
                                       uint64_t track_id);

// Returns whether both have the same id at the index `track`.
bool HasSameTrack(const proto::TitleInfo& left, const proto::TitleInfo& right, uint32_t track);
// Replaces the stubs of `version` (see ReplicaMarker.title) with the entries that `other` has.
void FillStubs(const proto::TitleInfo& other, proto::TitleInfo& version);

}  // namespace stripecast
