#include "headend/cluster/machine_status.h"

namespace stripecast {

void MachineStatus::AddNode(const proto::NodeProperties& node, std::string_view state, const proto::NodeReport* report,
                            std::optional<Duration> maintenance_remaining) {
  ++node_count_;
  if (state == "active" || state == "spare" || state == "replaced") ++healthy_count_;
  link_mbit_ = std::max({link_mbit_, node.link_mbit(), node.machine_link_mbit()});
  if (report != nullptr) {
    ++reachable_count_;
    egress_mbit_ += report->status().delivery().egress_mbit();
  }
  if (maintenance_remaining) {
    maintenance_remaining_ = std::min(maintenance_remaining_.value_or(Duration::max()), *maintenance_remaining);
  }
}

std::string_view MachineStatus::GetState() const {
  if (reachable_count_ == 0) return "down";
  return healthy_count_ == node_count_ ? "up" : "degraded";
}

nlohmann::json MachineStatus::Describe(std::string_view name) const {
  const Duration remaining = maintenance_remaining_.value_or(0s);
  return {{"name", name},
          {"state", GetState()},
          {"node_count", node_count_},
          {"link_mbit", link_mbit_},
          {"egress_mbit", egress_mbit_},
          {"maintenance_remaining_s", remaining > 0s ? nlohmann::json(ToSeconds(remaining)) : nlohmann::json()}};
}

void RecordDownMachines(ClusterState& state, TimePoint now, Duration retention) {
  std::map<std::string_view, bool> is_machine_reachable;
  for (const auto& [name, record] : state.records.nodes) {
    const proto::NodeProperties& node = record.value.properties();
    if (record.value.is_retired() || node.machine().empty()) continue;
    is_machine_reachable[node.machine()] |= state.FindReport(NodeId{node.node_id()}, now) != nullptr;
  }
  for (const auto& [machine, is_reachable] : is_machine_reachable) {
    if (!is_reachable) state.machine_down_times[std::string(machine)] = now;
  }
  std::erase_if(state.machine_down_times, [&](const auto& entry) { return now - entry.second > retention; });
}

}  // namespace stripecast
