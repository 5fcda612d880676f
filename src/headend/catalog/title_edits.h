#pragma once

#include <functional>

#include "headend/catalog/title_record.h"

namespace stripecast {

// The state changes of a title record, as pure functions. See also ingest_edits.h, track_edits.h, copy_edits.h and
// marker_merge.h.

template <typename T>
void EraseIf(google::protobuf::RepeatedPtrField<T>& field, const auto& predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

// Returns the epoch of the catalog in which a title had `revision`.
uint64_t GetEpoch(uint64_t revision);

// Returns whether every unit of a replica can be read at present.
using ReplicaPredicate = std::function<bool(const proto::ReplicaRecord&)>;

using ReplicaIdGenerator = std::function<ReplicaId()>;

// Returns whether some part of the current version has no intact replica.
bool IsTitleDamaged(const proto::TitleRecord& title, const ReplicaPredicate& is_intact);

// Appends a replica in the state WRITING.
proto::ReplicaRecord& AddReplica(proto::TitleRecord& title, ReplicaId id, uint32_t rendition,
                                 const proto::GroupConfig& group);

// Returns whether a write quorum has the commit marker of a serving replica, for each part that has one. It
// is false while IsReinstatementPending holds.
bool IsCurrentVersionDurable(const proto::TitleRecord& title);

// Returns whether the markers of `group` must wait for those of a track that was added in another group. They name the
// current revision, so a restore that found only them would list that track without a replica. Only tracks beyond
// those of `group` count, so that two groups never wait for each other.
bool AwaitsAddedTrack(const proto::TitleRecord& title, GroupIndex group);
// Returns whether a group with a replica of a replaced or deleted version may not know that. After a loss of etcd, it
// would serve that version for as long as the other groups are unreachable.
bool IsWithdrawalPending(const proto::TitleRecord& title);
// The same for a group with a copy of the current version and its latest track revision.
bool IsTrackChangePending(const proto::TitleRecord& title);

// Returns whether `replica` belongs to a version whose successor is lost, and its nodes may never have stored that
// replacement. If so, it was not acknowledged, and the replica's version becomes current again.
bool MayBeReinstated(const proto::TitleRecord& title, const proto::ReplicaRecord& replica);
bool IsReinstatementPending(const proto::TitleRecord& title);
// Fails with kUnavailable while IsReinstatementPending holds.
Result<> CheckCurrentVersionIsKnown(const proto::TitleRecord& title);

// Adds a replica without data to a title that has none, so that the nodes of `group` get a tombstone of it.
void AddTombstone(proto::TitleRecord& title, ReplicaId id, const proto::GroupConfig& group);

void EraseReplica(proto::TitleRecord& title, ReplicaId id);
void ClearPreparation(proto::TitleRecord& title);
proto::TitleRecord RenameTitle(proto::TitleRecord title, const std::string& name);

// Completes any edit of `previous` into `title`: retires the replicas of superseded versions and removed tracks, raises
// the revision and flags the markers that changed. Returns false if the edit changed nothing. `epoch` is that of the
// catalog.
bool FinishEdit(const proto::TitleRecord& previous, proto::TitleRecord& title, uint64_t epoch = 0);

}  // namespace stripecast
