#pragma once

#include <optional>
#include <vector>

#include "headend/placement/placement.h"

namespace stripecast {

// Has a source, a target or both. With both, the source retires when the target is complete.
struct CopyMove {
  TitleId title_id{};
  // A serving replica of the copy to retire.
  std::optional<ReplicaId> source;
  // The group that gets the parts which it lacks.
  std::optional<GroupIndex> target;
  // The target gets the source's mirror levels. A drain omits them if no group has the space.
  bool keeps_layers = false;
  // Without a target: the complete copies that must remain. The record may have changed since the plan.
  size_t min_successor_count = 1;
  // The drains because of which that count is below the prepared_copy_count. One may have been cancelled meanwhile.
  std::vector<GroupIndex> draining_groups;
};

struct MovePlan {
  std::vector<CopyMove> moves;
  // No move is planned or in progress, and none would be if every group were healthy.
  bool is_complete = false;
  // For each draining group with a copy that cannot move until an operator acts, why one of them cannot.
  std::map<GroupIndex, std::string> drain_obstacles;
};

// Makes a drain avoid `group` for `title` for two minutes, or until the group has less than `written_bytes`. The
// rebalance of `rebalance_generation` never repeats the move: copies that take longer to fail would take turns without
// end.
void RecordRefusedMove(GroupIndex group, uint64_t written_bytes, WallTime now, proto::TitleRecord& title,
                       uint64_t rebalance_generation = 0);

// Returns the next moves: those that complete or retire incomplete copies, those that give a title its
// prepared_copy_count, those out of draining groups and, if `is_rebalancing`, from the fullest groups to the emptiest.
MovePlan PlanMoves(GroupSpaces groups, const CatalogIndex& index, bool is_rebalancing, WallTime now,
                   uint64_t rebalance_generation = 0);

}  // namespace stripecast
