#include "tests/simulation/load/scenario_faults.h"

#include <absl/strings/str_split.h>

#include <cmath>

#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

constexpr Duration kCpuMeasurementPeriod = 10s;
// See STATUS_DELAY_S of tools/scenario/fault_ledger.py.
constexpr Duration kRecoveryTime = 3s;

Callback<> LimitRate(double& rate, double limit) {
  return [&rate, previous_rate = std::exchange(rate, limit)] { rate = previous_rate; };
}

}  // namespace

void ScenarioFaults::ScheduleEvent(const Json& event) {
  SimulatedWorld& world = cluster_.world();
  const Duration delay = FromSeconds(event.at("at_s"));
  if (event.at("action") == "limit_cpu") {
    world.Schedule(delay - kCpuMeasurementPeriod, [this] { earlier_cpu_seconds_ = node_quota_.used_seconds(); });
  }
  world.Schedule(delay, [this, &world, event] { world.Schedule(FromSeconds(event.at("for_s")), BeginFault(event)); });
}

size_t ScenarioFaults::CountFaultySlots(GroupIndex group) {
  return std::ranges::count_if(cluster_.ListSlotHolders(group), [this](const SimulatedServer* server) {
    return cluster_.world().Now() - kRecoveryTime < cluster_.fault_end_times[server->host().name];
  });
}

Callback<> ScenarioFaults::BeginFault(const Json& event) {
  const double fraction = event.at("fraction");
  if (event.at("action") == "limit_cpu") {
    node_quota_.set_core_count(fraction * (node_quota_.used_seconds() - earlier_cpu_seconds_) /
                               ToSeconds(kCpuMeasurementPeriod));
    return [this] { node_quota_.set_core_count(CpuQuota::kUnlimitedCoreCount); };
  }
  std::vector<Callback<>> end_callbacks;
  for (int path = 0; event.at("action") == "congest" && path < std::lround(fraction * kPathCount); ++path) {
    end_callbacks.push_back(
        LimitRate(cluster_.world().GetHost(fmt::format("path-{}", path)).link_mbit, event.at("link_mbit")));
  }
  for (SimulatedServer* server : ResolveTarget(event.at("target"))) {
    end_callbacks.push_back(BeginServerFault(event, *server));
  }
  return [end_callbacks = std::move(end_callbacks)]() mutable {
    for (Callback<>& end_fault : end_callbacks) end_fault();
  };
}

Callback<> ScenarioFaults::BeginServerFault(const Json& event, SimulatedServer& server) {
  const std::string action = event.at("action");
  SimulatedHost& host = server.host();
  cluster_.fault_end_times[host.name] =
      action == "kill" ? TimePoint::max() : cluster_.world().Now() + FromSeconds(event.at("for_s"));
  if (action == "throttle") return LimitRate(host.link_mbit, event.at("link_mbit"));
  if (action == "slow_disk") return LimitRate(host.disk_mib_s, event.at("disk_mib_s"));
  if (action == "partition") {
    const std::string peers = event.at("peers");
    return PartitionHost(host, ListHosts(cluster_.world(), peers == "all" ? "" : peers.substr(0, peers.size() - 1)),
                         event.at("one_way") ? Direction::kOutbound : Direction::kBoth);
  }
  if (action == "pause") {
    server.SetPaused(true);
    return [&server] { server.SetPaused(false); };
  }
  server.Kill();
  if (event.at("disk") == "empty") host.file_system = {};
  if (action == "restart") server.Start();
  return [] {};
}

std::vector<SimulatedServer*> ScenarioFaults::ResolveTarget(const std::string& target) {
  const std::vector<std::string> parts = absl::StrSplit(target, absl::ByAnyChar(":."));
  std::vector<SimulatedServer*> servers;
  for (GroupIndex group = 0; !target.empty() && group < cluster_.group_count(); ++group) {
    if (parts.at(1) != "*" && std::stoul(parts.at(1)) != group) continue;
    servers.push_back(cluster_.ListSlotHolders(group).at(std::stoul(parts.at(2))));
  }
  return servers;
}

}  // namespace stripecast
