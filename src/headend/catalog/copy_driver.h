#pragma once

#include <map>

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// For a request that has a node copy a replica or build mirror layers. A job that takes longer continues on the node,
// and its request is repeated.
constexpr Duration kStorageJobTimeout = 30s;

// Keeps the title's preparation from repeating a copy (`mirror_level` 0) or layer for which a disk was too full.
void RecordRefusedAddition(const Error& error, GroupIndex group, uint32_t mirror_level, proto::TitleRecord& title);

// Has the nodes of an owned group fetch all replicas of a title that are being copied there, and publishes them
// together. Every step is safe to repeat.
class CopyDriver {
 public:
  explicit CopyDriver(const CatalogContext& context) : context_(context) {}

  // Call it before each pass over the pending replicas.
  void StartRound();
  // Does nothing if the copy of `title` to `group` is running, or has been examined in this round.
  void StartStep(const proto::TitleRecord& title, const GroupView& group);

 private:
  using CopyKey = std::pair<TitleId, GroupIndex>;

  // Returns no requests while the copy waits for earlier ones.
  [[nodiscard]] Result<std::vector<proto::CopyReplicaRequest>> MakeRequests(const proto::TitleRecord& title,
                                                                            const GroupView& group) const;
  // Publishes or aborts the copy with the replicas `ids`, which began under `assignment_hash`.
  void FinishCopy(CopyKey key, std::vector<ReplicaId> ids, uint64_t assignment_hash, const Result<>& result);

  const CatalogContext& context_;
  // A running step has the maximum.
  std::map<CopyKey, TimePoint> next_step_times_;
  Lifetime lifetime_;
};

}  // namespace stripecast
