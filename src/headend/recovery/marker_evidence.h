#pragma once

#include "headend/catalog/catalog_context.h"

// Checks of the nodes' own markers, which precede the erasure of a replica. Each needs all nodes but one of a group.
namespace stripecast {

// Passes each page of the markers that the holder of `slot` keeps to `on_page`, or one empty page if their digest is
// `known_digest`. `group` must outlive the task.
Task<> ListSlotMarkers(const CatalogContext& context, const proto::GroupConfig& group, SlotIndex slot,
                       std::function<void(proto::MarkerPage&)> on_page, std::optional<uint64_t> known_digest = {});

// Succeeds if no node of `group` has a commit marker of the replica `id`.
Task<> CheckReplicaIsUnpublished(const CatalogContext& context, proto::GroupConfig group, ReplicaId id);

// Returns whether a node of `group` knows that the version of the replica `id` was replaced or deleted.
Task<bool> IsWithdrawalStored(const CatalogContext& context, proto::GroupConfig group, ReplicaId id);

// Succeeds if the nodes of another intact replica of the rendition of `replica` have its commit marker, none of
// them has seen it withdrawn, and every slot stores its share. A copy into a degraded group lacks one until its
// rebuild.
Task<> CheckSuccessorIsCommitted(const CatalogContext& context, const proto::TitleRecord& title,
                                 const proto::ReplicaRecord& replica);

}  // namespace stripecast
