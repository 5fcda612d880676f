#pragma once

#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// The viewers share this many paths evenly, whose hosts are named "path-N". See PATH_COUNT of tools/scenario_file.py.
constexpr size_t kPathCount = 5;
constexpr double kUnshapedMbit = 1e6;

// Applies the faults of a scenario file to a simulated cluster.
class ScenarioFaults {
 public:
  // `node_quota` is that of all nodes. The referents must outlive the simulation's events.
  ScenarioFaults(SimulatedCluster& cluster, CpuQuota& node_quota) : cluster_(cluster), node_quota_(node_quota) {}

  // `event` is an Event of tools/scenario_file.py, whose time counts from now.
  void ScheduleEvent(const Json& event);
  // Returns the number of slots whose holders have a fault, or had one in the last seconds.
  size_t CountFaultySlots(GroupIndex group);

 private:
  // Each returns the callback that ends the fault.
  Callback<> BeginFault(const Json& event);
  Callback<> BeginServerFault(const Json& event, SimulatedServer& server);
  std::vector<SimulatedServer*> ResolveTarget(const std::string& target);

  SimulatedCluster& cluster_;
  CpuQuota& node_quota_;
  double earlier_cpu_seconds_ = 0;
};

}  // namespace stripecast
