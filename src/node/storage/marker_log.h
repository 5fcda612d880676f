#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "base/ids.h"
#include "io/disk/disk.h"
#include "io/semaphore.h"
#include "protocol/replica_marker.h"

namespace stripecast {

inline ReplicaId GetReplicaId(const proto::ReplicaMarker& marker) { return ReplicaId{marker.replica().replica_id()}; }
// Returns an empty message for the marker of an ingest that was not published.
const proto::RenditionInfo& GetMarkerRendition(const proto::ReplicaMarker& marker);

// A node's commit markers and tombstones: all in memory, and in an append-only file. Concurrent changes share one sync.
class MarkerLog {
 public:
  MarkerLog(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk), write_lock_(loop, 1) {}

  // Call once, first. Markers after a corrupt record are dropped; the group's owner and the peers supply them again.
  Task<> LoadMarkers();

  [[nodiscard]] const std::map<ReplicaId, proto::ReplicaMarker>& markers() const { return markers_; }
  // Returns null if the replica has no marker.
  [[nodiscard]] const proto::ReplicaMarker* FindMarker(ReplicaId id) const;
  [[nodiscard]] bool IsCommitted(ReplicaId id) const;
  // Returns whether the replica has a commit marker or a tombstone.
  [[nodiscard]] bool HasFinalMarker(ReplicaId id) const;
  // Returns whether it has a commit marker or a partial marker.
  [[nodiscard]] bool IsPlayable(ReplicaId id) const;

  // Two logs with the same digest have no marker to merge from each other.
  [[nodiscard]] uint64_t digest() const { return digest_; }

  // The newest state of the catalog that this node has seen, with every group that any accepted stamp has listed.
  [[nodiscard]] const proto::CatalogStamp& stamp() const { return stamp_; }
  // Applies `stamp` in memory. Fails if it is of an earlier epoch than stamp() or has diverged from it.
  Result<> MergeStamp(const proto::CatalogStamp& stamp);

  // Applies `marker` in memory unless the present one is newer. Only a tombstone replaces a tombstone.
  void MergeMarker(const proto::ReplicaMarker& marker);
  // The markers may reappear after a restart.
  void EraseOtherGroups(GroupIndex group);
  // Makes every earlier merge durable.
  Task<> SyncMarkers();

 private:
  Task<> WriteRecords(Completion<> done);
  Task<> RewriteFile();

  EventLoop& loop_;
  Disk& disk_;
  std::map<ReplicaId, proto::ReplicaMarker> markers_;
  uint64_t digest_ = 0;
  proto::CatalogStamp stamp_;
  std::string unwritten_records_;
  std::optional<proto::ReplicaMarker> last_unwritten_marker_;  // It ends the next write.
  size_t record_count_ = 0;
  uint64_t file_length_ = 0;
  bool is_file_intact_ = false;
  Semaphore write_lock_;
  TaskGroup writes_;
};

}  // namespace stripecast
