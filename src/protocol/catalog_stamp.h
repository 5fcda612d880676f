#pragma once

#include "base/ids.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

// Returns whether the catalog at `stamp` has lost nothing of the catalog at `other`: it belongs to a later epoch, or
// its transactions include those of `other`. Neither includes the other if they diverged after a rollback of etcd.
bool IncludesStamp(const proto::CatalogStamp& stamp, const proto::CatalogStamp& other);

// Records a transaction that ends at `sequence`. A writer id must be abandoned once a transaction of it may be lost.
void AdvanceStamp(proto::CatalogStamp& stamp, uint64_t writer_id, uint64_t sequence);

// Returns null if `stamp` does not list `group`.
const proto::GroupEntry* FindGroupEntry(const proto::CatalogStamp& stamp, GroupIndex group);

// Stores `entry` unless the one with its index is of a later epoch, or of the same epoch and at least as final.
void MergeGroupEntry(proto::CatalogStamp& stamp, const proto::GroupEntry& entry);
// Merges all that outlives an epoch: the group directory, the rebalance, the retired nodes and the node entries.
void MergeGroupEntries(proto::CatalogStamp& stamp, const proto::CatalogStamp& other);

bool IsNodeRetired(const proto::CatalogStamp& stamp, uint64_t node_id);
void AddRetiredNode(proto::CatalogStamp& stamp, uint64_t node_id);

// Returns null if `stamp` does not list `name`.
const proto::NodeEntry* FindNodeEntry(const proto::CatalogStamp& stamp, const std::string& name);
// Stores `entry` unless the one with its name is later.
void MergeNodeEntry(proto::CatalogStamp& stamp, const proto::NodeEntry& entry);

// Returns the highest command number in `stamp`.
uint64_t GetLastCommand(const proto::CatalogStamp& stamp);

}  // namespace stripecast
