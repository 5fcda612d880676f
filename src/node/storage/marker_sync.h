#pragma once

#include <map>

#include "node/storage/storage_context.h"
#include "protocol/storage.pb.h"

namespace stripecast {

// Answers a ListMarkersRequest from `log`.
proto::MarkerPage ListMarkers(const MarkerLog& log, const proto::ListMarkersRequest& request);

// Keeps the markers of one slot assignment current. At its start and every one to two minutes, it merges those of the
// group's owner and of every peer, tombstones included. A merge never restores an older marker, so a stale peer does no
// harm, and the peers supply what etcd has forgotten. After its first listing, the owner sends only what has changed.
class MarkerSync {
 public:
  using Popularities = std::map<ReplicaId, double>;

  // `on_merged` runs when the store's markers are worth acting on. Its argument is empty unless the owner has just sent
  // it. The node must hold the same slot throughout.
  MarkerSync(const StorageContext& context, Callback<const Popularities&> on_merged);

  // Returns whether the node knows every replica that its slot must hold.
  [[nodiscard]] bool IsComplete() const;

 private:
  struct OwnerListing {
    Popularities popularities;
    bool is_complete = true;
  };

  Task<> SyncWithOwner();
  Task<> SyncWithPeer(SlotIndex slot);
  Task<OwnerListing> FetchOwnerMarkers();
  Task<> FetchPeerMarkers(SlotIndex slot);
  Task<> StoreMarkers();
  void PublishMarkers(const Popularities& popularities);
  Task<> WaitForNextSync(bool has_succeeded);

  const StorageContext& context_;
  Callback<const Popularities&> on_merged_;
  SlotMask uncopied_slots_ = 0;
  std::optional<uint64_t> published_digest_;  // Absent until the owner has been asked.
  proto::CatalogCheckpoint known_state_;      // The log has the owner's markers up to it.
  bool is_owner_unavailable_ = false;
  bool has_owner_markers_ = false;
  bool has_peer_markers_ = false;
  TaskGroup tasks_;
};

}  // namespace stripecast
