#pragma once

#include <algorithm>
#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "headend/catalog/records.pb.h"
#include "protocol/rendition_info.h"
#include "protocol/title_tracks.h"

namespace stripecast {

// A bit for each part of a version; see title_tracks.h.
using PartSet = std::bitset<kMaxTrackCount>;

// The bits per second that one group reserves for the partial copies in each other group; see proto::CopyFeed.
using FeedRates = std::map<GroupIndex, uint64_t>;

// Each returns null if there is none.
const proto::TitleInfo* FindVersion(const proto::TitleRecord& title, uint64_t version);
const proto::TitleInfo* FindCurrentVersion(const proto::TitleRecord& title);
const proto::ReplicaRecord* FindReplica(const proto::TitleRecord& title, ReplicaId id);
proto::ReplicaRecord* FindMutableReplica(proto::TitleRecord& title, ReplicaId id);
const proto::RenditionInfo* FindStorageInfo(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);
// Finds the replica in `group` that is serving or is being copied.
const proto::ReplicaRecord* FindActiveReplica(const proto::TitleRecord& title, uint32_t part, GroupIndex group);

inline ReplicaId GetReplicaId(const proto::ReplicaRecord& replica) { return ReplicaId{replica.info().replica_id()}; }
inline uint32_t GetPartIndex(const proto::ReplicaRecord& replica) { return GetPartIndex(replica.info()); }
inline bool IsServing(const proto::ReplicaRecord& replica) { return replica.state() == proto::REPLICA_STATE_SERVING; }
inline bool IsWriting(const proto::ReplicaRecord& replica) { return replica.state() == proto::REPLICA_STATE_WRITING; }
inline bool IsRetiring(const proto::ReplicaRecord& replica) { return replica.state() == proto::REPLICA_STATE_RETIRING; }
inline bool IsPublished(const proto::ReplicaRecord& replica) { return IsServing(replica) || IsRetiring(replica); }
// A partial replica may have streams while it is being written; see proto::CopyFeed.
inline bool IsPartial(const proto::ReplicaRecord& replica) { return IsWriting(replica) && replica.write().has_feed(); }
inline bool IsWithdrawn(const proto::ReplicaRecord& replica) {
  return IsPartial(replica) && replica.write().feed().is_withdrawn();
}
inline bool IsCopying(const proto::ReplicaRecord& replica) {
  return IsWriting(replica) && replica.ingest_id() == 0 && !IsWithdrawn(replica);
}
inline bool TakesStreams(const proto::ReplicaRecord& replica) {
  return IsServing(replica) || (IsCopying(replica) && replica.write().feed().is_open());
}
inline bool IsPlayable(const proto::ReplicaRecord& replica) { return IsPublished(replica) || IsPartial(replica); }
inline bool IsActive(const proto::ReplicaRecord& replica) { return IsServing(replica) || IsCopying(replica); }
inline bool IsMove(const proto::ReplicaRecord& replica) { return replica.write().replaced_replica_id() != 0; }

// Makes an active replica take no new streams. It is deleted at once only if it cannot have any.
void WithdrawReplica(proto::ReplicaRecord& replica);
// Returns whether a partial replica reads through from `replica`.
bool FeedsPartialReplica(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);

inline bool IsPrepared(const proto::TitleRecord& title) {
  return title.prepared_viewer_count() != 0 || title.prepared_copy_count() != 0;
}

// Returns the version that the title's markers name as current, whether or not it has a replica.
inline uint64_t GetNamedVersion(const proto::TitleRecord& title) {
  return title.current_version() != 0 ? title.current_version() : title.lost_version();
}

// `title` must have a current version.
inline proto::TitleInfo& GetMutableCurrentVersion(proto::TitleRecord& title) {
  return *std::ranges::find(*title.mutable_versions(), title.current_version(), &proto::TitleInfo::version);
}

// Returns the parts of the current revision of the current version.
PartSet GetCurrentParts(const proto::TitleRecord& title);
// Returns whether `replica` stores one of those, as opposed to a removed track or another version.
bool IsCurrentPart(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);
// Returns whether the current version and its tracks are all that was ever published under the title's id.
bool IsFirstPublication(const proto::TitleRecord& title);

// Moves the named version to `lost_version` if it has no published replica, and otherwise to `current_version`.
void NormalizeCurrentVersion(proto::TitleRecord& title);

// Returns whether only a tombstone can keep the title's id and version numbers through a loss of etcd.
bool DependsOnTombstone(const proto::TitleRecord& title);

// Returns the mirror level that `replica` will have when its layers are built and reclaimed.
inline uint32_t GetPlannedMirrorLevel(const proto::ReplicaRecord& replica) {
  return std::max(replica.info().mirror_level(), replica.target_mirror_level());
}

// Returns ReplicaMarker.target_mirror_level.
inline uint32_t GetMarkedMirrorLevel(const proto::ReplicaRecord& replica) {
  return std::max(replica.target_mirror_level(), replica.retained_mirror_level());
}

// Returns the fields that all markers of `title` share, except for `title`.
proto::ReplicaMarker MakeMarkerHeader(const proto::TitleRecord& title);
proto::ReplicaMarker MakeMarker(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);

// Returns the complete replicas of a part of the current version that may take new streams, each in a different group.
// Damaged replicas are included only if no other exists.
std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t part);

// The same, and the partial ones.
std::vector<const proto::ReplicaRecord*> ListAdmittingReplicas(const proto::TitleRecord& title, uint32_t part);

struct CopySource {
  size_t source_index = 0;
  // An earlier copy of the same part, which forwards it as it arrives; null to read the source.
  const proto::ReplicaRecord* parent = nullptr;
};

// Chooses for `copy` among `source_count` > 0 complete sources, ordered from the idlest. Copies that shared a source
// would all finish late, so each source feeds one copy, and each copy two more; see journal/partial-copies.md.
CopySource ChooseCopySource(const proto::TitleRecord& title, const proto::ReplicaRecord& copy, size_t source_count);

}  // namespace stripecast
