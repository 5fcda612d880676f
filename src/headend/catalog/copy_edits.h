#pragma once

#include <span>

#include "headend/catalog/title_copy.h"
#include "headend/catalog/title_edits.h"

namespace stripecast {

// The changes of a copy of the current version, as pure functions. Each changes all replicas of the copy, so the
// transaction that stores it, and the write of its markers, have all or none.

// Adds a replica in the state WRITING for each stored part that the active copy in `group` lacks, or for all of them if
// there is no such copy. `replaced_replica` is 0, or belongs to the copy that retires when this one is published.
void StartCopy(proto::TitleRecord& title, const proto::GroupConfig& group, ReplicaId replaced_replica,
               const ReplicaIdGenerator& generate_id);

// Makes the replicas that are being copied to `group` serve, if the nodes have written them all and the copy is then
// complete. If a track was added meanwhile, it adds that track's replica instead.
void PublishCopy(proto::TitleRecord& title, const proto::GroupConfig& group, std::span<const ReplicaId> written_ids,
                 const ReplicaIdGenerator& generate_id);

// Withdraws the replicas that are being copied to `group`.
void AbortCopy(proto::TitleRecord& title, GroupIndex group);

// Makes the replicas that are being copied to `group` partial ones, as far as `source_group` serves their parts.
void AddFeed(proto::TitleRecord& title, GroupIndex group, GroupIndex source_group, uint64_t bits_per_second);

// Retires the copy with the serving replica `id`, if `min_successor_count` groups have another copy that serves every
// stored part from an intact replica.
void RetireCopy(proto::TitleRecord& title, ReplicaId id, const ReplicaPredicate& is_intact,
                size_t min_successor_count = 1);

// Returns whether an active copy lacks a stored part, a group has two, or the title has fewer than an operator has
// asked for.
bool NeedsCopyChange(const proto::TitleRecord& title);

}  // namespace stripecast
