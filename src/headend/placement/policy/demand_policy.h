#pragma once

#include <vector>

#include "headend/placement/policy/snapshot.h"

namespace stripecast {

struct PolicySettings {
  // The storage budget: all stored bytes over title bytes.
  double max_storage_overhead = 1;
  // Build all of a replica's mirror layers or none.
  bool has_full_mirrors_only = false;
};

struct PreparationStatus {
  // The viewers that fit beside the present viewers of other titles, once no replica is pending.
  uint32_t viewer_capacity = 0;
  // The groups that have, or are getting, a complete copy.
  std::vector<GroupIndex> groups;
  // Replicas in those groups that are being copied or are getting layers.
  uint32_t pending_replica_count = 0;
  // Set by ReplicaPlanner: the size of `groups` once no replica is pending.
  uint32_t copy_count = 0;
};

// Decides which copies and mirror layers to add and to reclaim. Prepared titles first get what their audiences need,
// whatever the budget, and lose nothing. It adds nothing else while every group is expected to be lightly loaded.
// Otherwise, in this order:
//
// 1. While the forecast load is uneven, it copies the title with the most arriving bitrate per byte from the most
//    utilized group to the least utilized. A copy that prevents refusals may exceed the budget.
// 2. It adds the mirror layers that save the most degraded traffic per byte. The budget for them is released in
//    proportion to the load, because early demand figures are noisy and reservations pin what has been built.
// 3. It reclaims from the groups whose disks are short of space for titles.
// 4. If the budget is exceeded or blocks an addition, it reclaims what is worth much less than that addition.
std::vector<PolicyAction> PlanForDemand(const PolicySettings& settings, DemandSnapshot snapshot);

// Returns what PlanForDemand does for the preparation of `title_id`; all zeros if the snapshot has none.
PreparationStatus GetPreparationStatus(const PolicySettings& settings, DemandSnapshot snapshot, TitleId title_id);

}  // namespace stripecast
