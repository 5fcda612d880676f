#include "tests/simulation/system/shard_simulation.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/system/account_workload.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

constexpr Duration kFaultPeriod = 90s;
// Reports and owners have settled by then, after a fault has begun or ended.
constexpr Duration kSettleTime = 15s;
constexpr Duration kMaxRecoveryTime = 5min;

ClusterPlan DrawPlan(Random& random) {
  ClusterPlan plan;
  plan.group_count = random.DrawInteger(3, 6);
  plan.headend_count = random.DrawInteger(1, 3);
  plan.headend.group_size = random.DrawInteger(3, 5);
  plan.node.link_mbit = 1000;
  return plan;
}

// Injects one fault at a time.
class ShardFaults {
 public:
  explicit ShardFaults(SimulatedCluster& cluster)
      : cluster_(cluster), world_(cluster.world()), random_(world_.random()), client_(cluster.CreateClient(process_)) {}

  void InjectNextFault() {
    world_.RunFor(random_.DrawDuration({}, 4s));
    // A move takes less than a second, so a fault follows it closely.
    if (random_.DrawBoolean(0.7)) ChangeGroups();
    world_.RunFor(random_.DrawDuration({}, random_.DrawBoolean() ? 600ms : 3s));
    const uint64_t kind = random_.DrawInteger(0, 9);
    if (kind == 0) return cluster_.EraseMetadata();
    Callback<> end_fault = kind < 4 ? FailHeadend() : FailGroup(DrawGroup().value_or(0));
    world_.RunFor(random_.DrawDuration(100ms, 12s));
    end_fault();
  }

  // Returns the groups once none is draining and all have full redundancy.
  std::vector<GroupIndex> WaitForRecovery() {
    for (const TimePoint deadline = world_.Now() + kMaxRecoveryTime;; world_.RunFor(2s)) {
      CheckInvariant(world_.Now() < deadline, "Rebuild: a group did not regain full redundancy");
      std::vector<GroupIndex> indexes;
      const Json groups = FetchGroups();
      for (const Json& group : groups) {
        if (group.at("is_draining") == true) CallApi("DELETE", fmt::format("/v1/groups/{}/drain", GetIndex(group)));
        if (group.at("is_draining") == false && group.at("redundancy") == "full") indexes.push_back(GetIndex(group));
      }
      if (!indexes.empty() && indexes.size() == groups.size()) return indexes;
    }
  }

  Callback<> FailGroup(GroupIndex group) {
    const std::vector<SimulatedServer*> nodes = cluster_.ListSlotHolders(group);
    const bool is_pause = random_.DrawBoolean(0.3);
    spdlog::info("fault: {} of group {}", is_pause ? "pause" : "power loss", group);
    for (SimulatedServer* node : nodes) is_pause ? node->SetPaused(true) : node->CutPower();
    return [nodes] { std::ranges::for_each(nodes, RestoreServer); };
  }

 private:
  static GroupIndex GetIndex(const Json& group) { return group.at("group"); }
  static void RestoreServer(SimulatedServer* server) {
    server->SetPaused(false);
    server->Start();
  }

  Json CallApi(const char* method, const std::string& target, const Json& body = Json()) {
    const auto response = world_.Await<Json>([&](auto done) { client_->Call({method, target, body}, done); });
    spdlog::info("{} {}: {}", method, target, response ? "acknowledged" : response.error().message);
    return response.value_or(Json::object());
  }

  Json FetchGroups() { return CallApi("GET", "/v1/status").value("groups", Json::array()); }

  std::optional<GroupIndex> DrawGroup() {
    const Json groups = FetchGroups();
    if (groups.empty()) return std::nullopt;
    return GetIndex(groups.at(random_.DrawInteger(0, groups.size() - 1)));
  }

  void ChangeGroups() {
    const Json groups = FetchGroups();
    if (groups.empty()) return;
    const Json& group = groups.at(random_.DrawInteger(0, groups.size() - 1));
    const std::string path = fmt::format("/v1/groups/{}", GetIndex(group));
    if (groups.size() < cluster_.group_count()) {
      CallApi("POST", "/v1/groups", {{"count", cluster_.group_count()}});
    } else if (group.at("is_draining") == false) {
      CallApi("PUT", path + "/drain");
    } else {
      CallApi("DELETE", random_.DrawBoolean(0.3) ? path : path + "/drain");
    }
  }

  Callback<> FailHeadend() {
    const std::vector<SimulatedServer*> headends = cluster_.ListServers("headend");
    SimulatedServer* headend = random_.DrawElement(headends);
    const uint64_t kind = random_.DrawInteger(0, 2);
    spdlog::info("fault: {} of {}", std::array{"partition", "pause", "kill"}[kind], headend->host().name);
    if (kind == 0) {
      std::vector<SimulatedHost*> nodes;
      for (SimulatedServer* node : cluster_.ListSlotHolders(DrawGroup().value_or(0))) nodes.push_back(&node->host());
      return PartitionHost(headend->host(), nodes, Direction::kBoth);
    }
    kind == 1 ? headend->SetPaused(true) : headend->Kill();
    return [headend] { RestoreServer(headend); };
  }

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  Random& random_;
  SimulatedProcess process_{world_, "group-operator"};
  std::unique_ptr<HeadendClient> client_;
};

}  // namespace

void RunShardPhases(SimulatedWorld& world) {
  SimulatedCluster cluster(world, DrawPlan(world.random()));
  AccountWorkload workload(cluster);
  ShardFaults faults(cluster);
  for (const TimePoint end_time = world.Now() + kFaultPeriod; world.Now() < end_time;) faults.InjectNextFault();
  workload.StopClients();
  faults.WaitForRecovery();
  world.RunFor(kSettleTime);
  const std::vector<GroupIndex> groups = faults.WaitForRecovery();
  workload.CheckAccounts("Durability");
  if (groups.size() < 3) return;
  faults.FailGroup(world.random().DrawElement(groups));
  world.RunFor(kSettleTime);
  workload.CheckAccounts("Isolation");
}

}  // namespace stripecast
