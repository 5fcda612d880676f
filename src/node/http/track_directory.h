#pragma once

#include <map>

#include "auth/ticket.pb.h"
#include "node/storage/marker_log.h"
#include "packaging/track_name.h"

namespace stripecast {

// Finds the replica of a stored track in the copy that a ticket names. Not thread-safe.
class TrackDirectory {
 public:
  struct Track {
    uint64_t track_id = 0;
    uint32_t index = 0;  // In TitleInfo.tracks.
    ReplicaId replica{};
    bool is_video = false;
  };

  // `markers` must outlive the directory.
  explicit TrackDirectory(const MarkerLog& markers) : markers_(markers) {}

  // `ticket` has tracks. A RenditionName stands for an index in TitleInfo.tracks. Fails with kPermissionDenied if the
  // ticket does not cover the track, with kNotFound if the copy is deleted, and with kUnavailable while this node lacks
  // the marker.
  Result<Track> FindTrack(const proto::Ticket& ticket, const TrackName& name);

 private:
  using CopyKey = std::pair<uint64_t, uint64_t>;  // The title's id and the seed.

  [[nodiscard]] const Track* FindIndexedTrack(const proto::Ticket& ticket, const TrackName& name) const;
  void RebuildIndex();

  const MarkerLog& markers_;
  // It may be outdated. Only a miss rebuilds it, and only after the markers have changed.
  std::multimap<CopyKey, Track> tracks_;
  std::optional<uint64_t> indexed_digest_;
};

}  // namespace stripecast
