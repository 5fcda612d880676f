#pragma once

#include "headend/cluster/cluster_controller.h"

namespace stripecast {

// Forms groups from spares. It reserves the members of each group before it commits it, so that none of them joins a
// group whose commit etcd has lost. Not thread-safe.
class GroupFormer {
 public:
  struct Request {
    uint32_t target_count = 0;
    ErasureScheme scheme;  // Of the new groups.
    uint64_t command = 0;
  };

  GroupFormer(HeadendContext context, ClusterController& controller) : context_(context), controller_(controller) {}

  // Forms groups until there are `target_count`, and returns their number. Fails if a command after `command` has
  // removed one.
  void FormGroups(Request request, Completion<size_t> done);

 private:
  Task<> RunFormation(Request request, Completion<size_t> done);
  Task<> FormGroup(Request request);
  [[nodiscard]] Result<GroupChange> PlanGroup(Request request, uint64_t group_id) const;
  Task<> SendReservations(proto::GroupConfig config, bool is_release);

  HeadendContext context_;
  ClusterController& controller_;
  TaskGroup formations_;
};

}  // namespace stripecast
