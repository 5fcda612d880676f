#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "headend/catalog/records.pb.h"
#include "protocol/rendition_info.h"
#include "protocol/title_tracks.h"

namespace stripecast {

// Each returns null if there is none.
const proto::TitleInfo* FindVersion(const proto::TitleRecord& title, uint64_t version);
const proto::TitleInfo* FindCurrentVersion(const proto::TitleRecord& title);
const proto::ReplicaRecord* FindReplica(const proto::TitleRecord& title, ReplicaId id);
proto::ReplicaRecord* FindMutableReplica(proto::TitleRecord& title, ReplicaId id);
const proto::RenditionInfo* FindRendition(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);
// Finds the replica in `group` that is serving or is being copied.
const proto::ReplicaRecord* FindActiveReplica(const proto::TitleRecord& title, uint32_t rendition, GroupIndex group);

inline ReplicaId GetReplicaId(const proto::ReplicaRecord& replica) { return ReplicaId{replica.info().replica_id()}; }
inline bool IsServing(const proto::ReplicaRecord& replica) { return replica.state() == proto::REPLICA_STATE_SERVING; }
inline bool IsWriting(const proto::ReplicaRecord& replica) { return replica.state() == proto::REPLICA_STATE_WRITING; }
inline bool IsRetiring(const proto::ReplicaRecord& replica) { return replica.state() == proto::REPLICA_STATE_RETIRING; }
inline bool IsPublished(const proto::ReplicaRecord& replica) { return IsServing(replica) || IsRetiring(replica); }
inline bool IsCopying(const proto::ReplicaRecord& replica) { return IsWriting(replica) && replica.ingest_id() == 0; }
inline bool IsMove(const proto::ReplicaRecord& replica) { return replica.write().replaced_replica_id() != 0; }

// Returns the version that the title's markers name as current, whether or not it has a replica.
inline uint64_t GetNamedVersion(const proto::TitleRecord& title) {
  return title.current_version() != 0 ? title.current_version() : title.lost_version();
}

// Moves the named version to `lost_version` if it has no published replica, and otherwise to `current_version`.
void NormalizeCurrentVersion(proto::TitleRecord& title);

// Returns whether only a tombstone can keep the title's id and version numbers through a loss of etcd.
bool DependsOnTombstone(const proto::TitleRecord& title);

// Returns the mirror level that `replica` will have when its layers are built and reclaimed.
inline uint32_t GetPlannedMirrorLevel(const proto::ReplicaRecord& replica) {
  return std::max(replica.info().mirror_level(), replica.target_mirror_level());
}

// Returns the home group of the title's idempotent stream ids. It is the same after any move, replacement or restore,
// and may have been removed.
GroupIndex GetTitleHomeGroup(const proto::TitleRecord& title);

proto::ReplicaMarker MakeMarker(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);

// Returns the replicas of a rendition of the current version that may take new streams, each in a different group.
// Damaged replicas are included only if no other exists.
std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t rendition);

// Returns the renditions of the current version with a lower bitrate than `rendition`. Its adaptive viewers play them
// too, and need a second reservation unless they are in the same group.
std::vector<uint32_t> ListLowerRenditions(const proto::TitleRecord& title, uint32_t rendition);

// Returns which of `source_count` sources, ordered from the idlest, `copy` reads, or nullopt if it waits for the
// earlier copies of its rendition. Copies that shared a busy source would all finish late; see
// journal/demand-policy.md.
std::optional<size_t> ChooseCopySource(const proto::TitleRecord& title, const proto::ReplicaRecord& copy,
                                       size_t source_count);

}  // namespace stripecast
