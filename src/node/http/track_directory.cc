#include "node/http/track_directory.h"

#include <ranges>

#include "auth/track_mask.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

bool IsCoveredTrack(const proto::Ticket& ticket, const TrackName& name, uint32_t index, uint64_t track_id) {
  return CoversTrack(ticket, index) &&
         (name == TrackName(StoredTrackName{track_id}) || name == TrackName(RenditionName{index}));
}

// Returns false unless `version` is recent enough to show that the ticket lacks the track.
bool LacksTrack(const proto::Ticket& ticket, const TrackName& name, const proto::TitleInfo& version) {
  for (int index = 0; index < version.tracks_size(); ++index) {
    if (IsCoveredTrack(ticket, name, index, version.tracks(index).track_id())) return false;
  }
  return FindRevision(version, ticket.track_revision()) != nullptr;
}

}  // namespace

Result<TrackDirectory::Track> TrackDirectory::FindTrack(const proto::Ticket& ticket, const TrackName& name) {
  if (const Track* track = FindIndexedTrack(ticket, name)) return *track;
  const proto::ReplicaMarker* marker = markers_.FindMarker(ReplicaId{ticket.replica_id()});
  if (marker != nullptr && IsTombstone(*marker))
    return MakeError(ErrorCode::kNotFound, "the ticket's copy of the title is deleted");
  if (marker != nullptr && LacksTrack(ticket, name, marker->title()))
    return MakeError(ErrorCode::kPermissionDenied, "the ticket does not cover track {}", FormatTrackName(name));
  if (indexed_digest_ != markers_.digest()) RebuildIndex();
  if (const Track* track = FindIndexedTrack(ticket, name)) return *track;
  return MakeError(ErrorCode::kUnavailable, "this node has no marker of track {}", FormatTrackName(name));
}

const TrackDirectory::Track* TrackDirectory::FindIndexedTrack(const proto::Ticket& ticket,
                                                              const TrackName& name) const {
  const auto [begin, end] = tracks_.equal_range({ticket.title_id(), ticket.seed()});
  for (const Track& track : std::ranges::subrange(begin, end) | std::views::values) {
    if (IsCoveredTrack(ticket, name, track.index, track.track_id) && markers_.IsPlayable(track.replica)) return &track;
  }
  return nullptr;
}

void TrackDirectory::RebuildIndex() {
  indexed_digest_ = markers_.digest();
  tracks_.clear();
  for (const auto& [id, marker] : markers_.markers()) {
    const uint32_t index = marker.replica().track();
    if (IsTombstone(marker) || std::cmp_greater_equal(index, marker.title().tracks_size())) continue;
    const proto::TrackInfo& info = marker.title().tracks(static_cast<int>(index));
    tracks_.emplace(CopyKey{marker.title().title_id(), marker.replica().seed()},
                    Track{info.track_id(), index, id, info.kind() == proto::TrackInfo::VIDEO});
  }
}

}  // namespace stripecast
