#pragma once

#include "headend/cluster/cluster_state.h"
#include "headend/headend_context.h"

namespace stripecast {

// Sends configurations to nodes and stores their reports in ClusterState::nodes.
//
// A node with a slot is polled by its group's owner only, unless the owner is unreachable or cannot reach the group.
// The few nodes without a slot are polled by every head-end.
class NodePoller {
 public:
  NodePoller(HeadendContext context, ClusterState& state, Callback<> on_report);

  // Polls, without waiting for the next interval, the nodes that are new or have not been sent their latest version.
  void PollChangedNodes();
  // Makes the next call of PollChangedNodes include `id`.
  void MarkNodeChanged(NodeId id) { sent_versions_.erase(id); }

  // Polls the reachable holders of `config` now, and runs `done` when each has answered or failed.
  void RefreshReports(const proto::GroupConfig& config, std::function<void()> done);

  // Returns the value for HeadendRecord.unreachable_groups.
  [[nodiscard]] std::vector<GroupIndex> GetUnreachableGroups() const;

 private:
  void RunInterval();
  [[nodiscard]] bool ShouldPollGroup(const proto::GroupConfig& config) const;
  // `assigned_config` is nullptr for a node that is neither a holder nor a former holder.
  void PollNode(NodeId id, const std::string& address, const proto::GroupConfig* assigned_config,
                std::function<void()> on_answered = nullptr);
  void HandleResponse(NodeId id, Result<proto::NodeReport> response);

  HeadendContext context_;
  ClusterState& state_;
  Callback<> on_report_;
  std::unique_ptr<Timer> timer_;
  std::map<NodeId, uint64_t> sent_versions_;  // In the current interval.
  std::set<NodeId> failed_nodes_;             // Those whose last poll has failed.
  std::map<GroupIndex, uint32_t> unreachable_interval_counts_;
  Lifetime lifetime_;
};

}  // namespace stripecast
