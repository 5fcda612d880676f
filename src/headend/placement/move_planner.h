#pragma once

#include <optional>
#include <vector>

#include "headend/placement/placement.h"

namespace stripecast {

struct ReplicaMove {
  ReplicaId replica{};
  // Absent if another group already has the rendition.
  std::optional<GroupIndex> target;
  // Of the copy. A drain omits the layers for which no group has space.
  uint32_t mirror_level = 0;
};

struct MovePlan {
  std::vector<ReplicaMove> moves;
  // No move is planned or in progress, and none would be if every group were healthy.
  bool is_complete = false;
  // For each draining group with a replica that cannot move until an operator acts, why one of them cannot.
  std::map<GroupIndex, std::string> drain_obstacles;
};

// Makes a drain avoid `group` for `title` for two minutes, after which space may have been freed. The rebalance
// of `rebalance_generation` never repeats the move: copies that take longer to fail would take turns without end.
void RecordRefusedMove(GroupIndex group, WallTime now, proto::TitleRecord& title, uint64_t rebalance_generation = 0);

// Returns the next moves out of draining groups and, if `is_rebalancing`, from the fullest groups to the emptiest.
MovePlan PlanMoves(GroupSpaces groups, const CatalogIndex& index, bool is_rebalancing, WallTime now,
                   uint64_t rebalance_generation = 0);

}  // namespace stripecast
