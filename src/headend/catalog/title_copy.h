#pragma once

#include <functional>
#include <vector>

#include "headend/catalog/title_record.h"

namespace stripecast {

// The replicas of one version in one group, other than deleted ones. The replicas of tracks also have one seed, so a
// group can have a retiring copy of a version beside a later one. It is valid until its TitleRecord changes.
struct TitleCopy {
  // Returns the replica of `part` (see title_tracks.h), an inactive one only if there is no other; or null.
  [[nodiscard]] const proto::ReplicaRecord* FindPart(uint32_t part) const;
  // Returns the latest revision whose tracks all have a replica that takes streams; or null.
  [[nodiscard]] const proto::TrackRevision* FindServedRevision() const;
  // Returns whether the copy has an active replica of each track of some revision, apart from those removed since.
  [[nodiscard]] bool LacksOnlyAddedTracks() const;
  // Returns the parts that have a replica for which `predicate` holds.
  [[nodiscard]] PartSet GetParts(const auto& predicate) const {
    PartSet parts;
    for (const proto::ReplicaRecord* replica : replicas) {
      if (predicate(*replica)) parts.set(GetPartIndex(*replica));
    }
    return parts;
  }

  const proto::TitleInfo* version = nullptr;
  GroupIndex group = 0;
  // 0 for an interleaved version, whose replicas each have their own.
  uint64_t seed = 0;
  std::vector<const proto::ReplicaRecord*> replicas;
};

// A title's record must fit in half a transaction of etcd, and a replica takes about 70 bytes of it. Only a move, which
// frees as many, may add replicas beyond this limit.
constexpr int kMaxReplicaCount = 6000;
inline bool MayAddReplicas(const proto::TitleRecord& title) { return title.replicas_size() < kMaxReplicaCount; }

// Returns the copies of a published `version`, complete or not, in the order of their creation.
std::vector<TitleCopy> ListCopies(const proto::TitleRecord& title, uint64_t version);

// Returns the copies of the current version that have a replica which serves or is being copied.
std::vector<TitleCopy> ListActiveCopies(const proto::TitleRecord& title);

// Returns the parts that a complete copy has: those with a serving replica. Others were lost with their groups.
PartSet GetStoredParts(const proto::TitleRecord& title);

// Counts the groups with a copy of the current version for which `predicate` holds.
size_t CountCopyGroups(const proto::TitleRecord& title, const std::function<bool(const TitleCopy&)>& predicate);

// Returns whether fewer groups than a prepared_copy_count of 2 or more serve every stored part of the current version.
bool LacksPreparedCopies(const proto::TitleRecord& title);

// Returns the copy that contains `replica`, which must belong to a published version.
TitleCopy GetCopy(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);

}  // namespace stripecast
