#pragma once

#include "headend/cluster/cluster_controller.h"

namespace stripecast {

// Forms groups from spares. It reserves the members of each group before it commits it, so that none of them joins a
// group whose commit etcd has lost. Not thread-safe.
class GroupFormer {
 public:
  GroupFormer(HeadendContext context, ClusterController& controller, uint32_t group_size)
      : context_(context), controller_(controller), group_size_(group_size) {}

  // Forms groups until there are `target_count`, and returns their number. Fails if a command after `command` has
  // removed one.
  void FormGroups(uint32_t target_count, uint64_t command, Completion<size_t> done);

 private:
  Task<> RunFormation(uint32_t target_count, uint64_t command, Completion<size_t> done);
  Task<> FormGroup(uint32_t target_count, uint64_t command);
  [[nodiscard]] Result<GroupChange> PlanGroup(uint32_t target_count, uint64_t command, uint64_t group_id) const;
  Task<> SendReservations(proto::GroupConfig config, bool is_release);

  HeadendContext context_;
  ClusterController& controller_;
  uint32_t group_size_;
  TaskGroup formations_;
};

}  // namespace stripecast
