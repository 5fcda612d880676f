#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string_view>

#include "headend/cluster/cluster_state.h"

namespace stripecast {

// Sums the nodes of one machine for the status.
class MachineStatus {
 public:
  // `state` is that of the node in the status. `report` is null if the node is unreachable. `maintenance_remaining` is
  // absent if it holds no slot.
  void AddNode(const proto::NodeProperties& node, std::string_view state, const proto::NodeReport* report,
               std::optional<Duration> maintenance_remaining);

  // Returns "up", "degraded" or "down".
  [[nodiscard]] std::string_view GetState() const;
  [[nodiscard]] nlohmann::json Describe(std::string_view name) const;

 private:
  int node_count_ = 0;
  int reachable_count_ = 0;
  int healthy_count_ = 0;
  double link_mbit_ = 0;
  double egress_mbit_ = 0;
  std::optional<Duration> maintenance_remaining_;  // The least of the slot holders.
};

// Sets `state.machine_down_times` to `now` for each machine of which no node is reachable, and forgets the times that
// are older than `retention`.
void RecordDownMachines(ClusterState& state, TimePoint now, Duration retention);

}  // namespace stripecast
