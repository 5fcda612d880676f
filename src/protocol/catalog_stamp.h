#pragma once

#include <string_view>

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

// The key of a StampEntry. `name` must outlive it.
struct StampKey {
  // NOLINTNEXTLINE(google-explicit-constructor): callers pass a braced list.
  StampKey(proto::StampEntry::Kind kind, uint64_t id = 0, std::string_view name = {})
      : kind(kind), id(id), name(name) {}
  StampKey(proto::StampEntry::Kind kind, std::string_view name) : StampKey(kind, 0, name) {}
  auto operator<=>(const StampKey&) const = default;

  proto::StampEntry::Kind kind;
  uint64_t id;
  std::string_view name;
};

proto::StampEntry MakeStampEntry(const StampKey& key, uint64_t command = 0);
// Returns an empty entry, whose version is below all others, if `stamp` has none with `key`.
const proto::StampEntry& GetStampEntry(const proto::CatalogStamp& stamp, const StampKey& key);
bool HasStampEntry(const proto::CatalogStamp& stamp, const StampKey& key);
// Stores `entry` unless the one with its key has a higher version.
void MergeStampEntry(proto::CatalogStamp& stamp, const proto::StampEntry& entry);
// Returns whether `entry` is the PENDING_WINDOW of a name. The entry of that kind without a name is the watermark.
bool IsPendingWindow(const proto::StampEntry& entry);
// Returns whether `entry` is a pending window whose (epoch, sequence) is at most that of the watermark of `stamp`.
bool IsBelowWindowWatermark(const proto::CatalogStamp& stamp, const proto::StampEntry& entry);
// Merges all that outlives an epoch: the group directory and the entries, except those below either watermark.
void MergeStampContents(proto::CatalogStamp& stamp, const proto::CatalogStamp& other);

// Returns the highest command number in `stamp`.
uint64_t GetLastCommand(const proto::CatalogStamp& stamp);

inline bool IsNodeRetired(const proto::CatalogStamp& stamp, uint64_t node_id) {
  return HasStampEntry(stamp, {proto::StampEntry::RETIRED_NODE, node_id});
}
inline uint64_t GetRebalanceGeneration(const proto::CatalogStamp& stamp) {
  return GetStampEntry(stamp, {proto::StampEntry::REBALANCE_GENERATION}).sequence();
}
inline bool IsRebalancing(const proto::CatalogStamp& stamp) { return GetRebalanceGeneration(stamp) % 2 == 1; }
// Starts a new rebalance, or ends the present one.
void SetRebalancing(proto::CatalogStamp& stamp, bool is_rebalancing);

}  // namespace stripecast
