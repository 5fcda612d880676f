#pragma once

#include <map>
#include <string>

#include "headend/catalog/catalog_index.h"
#include "headend/cluster/cluster_view.h"

namespace stripecast {

// Bounds the length of a message that names a cause for each group.
constexpr size_t kMaxListedCauseCount = 8;

// The storage of one group, over all slots.
struct GroupSpace {
  void AddBytes(uint64_t byte_count);
  [[nodiscard]] double GetFill(double added_bytes = 0) const;

  ErasureScheme scheme;
  bool is_draining = false;
  // Why the group accepts no ingests or moves, such as "slot 5 is down"; empty if it does.
  std::string refusal_cause;
  // Copies for demand and mirror layers also go to a group with tolerated faults, whose rebuilds complete them.
  bool accepts_copies = false;
  uint64_t total_bytes = 0;
  // Both count the writes in progress as complete.
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
  // See GroupContents::GetWrittenBytes.
  uint64_t written_bytes = 0;
  // See GroupView::IsReadable.
  bool is_readable = true;
  // The refusal_cause is a rebuild on a running node.
  bool is_rebuilding = false;
};

using GroupSpaces = std::map<GroupIndex, GroupSpace>;

GroupSpaces GetGroupSpaces(const std::map<GroupIndex, GroupView>& groups, const CatalogIndex& index);

// A replica is intact if no node reports it as damaged and its group is readable.
bool IsReplicaIntact(const std::map<GroupIndex, GroupView>& groups, const proto::ReplicaRecord& replica);

// Returns the bytes that `data_bytes` take with parity, at a constant bitrate.
uint64_t EstimateStoredBytes(uint64_t data_bytes, ErasureScheme scheme);

// Returns the least filled group that accepts writes and has room. The error names each group's cause.
Result<GroupIndex> ChooseIngestGroup(const GroupSpaces& groups, uint64_t data_bytes);

}  // namespace stripecast
