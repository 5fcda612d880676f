#pragma once

#include <algorithm>
#include <bitset>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "headend/catalog/records.pb.h"
#include "protocol/rendition_info.h"
#include "protocol/title_tracks.h"

namespace stripecast {

// A bit for each part of a version; see title_tracks.h.
using PartSet = std::bitset<kMaxTrackCount>;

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
inline bool IsCopying(const proto::ReplicaRecord& replica) { return IsWriting(replica) && replica.ingest_id() == 0; }
inline bool IsActive(const proto::ReplicaRecord& replica) { return IsServing(replica) || IsCopying(replica); }
inline bool IsMove(const proto::ReplicaRecord& replica) { return replica.write().replaced_replica_id() != 0; }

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

// Returns the replicas of a part of the current version that may take new streams, each in a different group.
// Damaged replicas are included only if no other exists.
std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t part);

// Returns which of `source_count` sources, ordered from the idlest, `copy` reads, or nullopt if it waits for the
// earlier copies of its part. Copies that shared a busy source would all finish late; see
// journal/demand-policy.md.
std::optional<size_t> ChooseCopySource(const proto::TitleRecord& title, const proto::ReplicaRecord& copy,
                                       size_t source_count);

}  // namespace stripecast
