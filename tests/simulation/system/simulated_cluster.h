#pragma once

#include "client/api/headend_client.h"
#include "headend/headend.h"
#include "metadata/memory_store.h"
#include "node/node.h"
#include "protocol/group.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {

// A node or a head-end that can crash and restart. Each method may be called in any state.
class SimulatedServer {
 public:
  using Program = std::function<std::shared_ptr<void>(SimulatedProcess&)>;

  SimulatedServer(SimulatedWorld& world, const std::string& name, Program program)
      : world_(world), host_(world.GetHost(name)), program_(std::move(program)) {}

  // Returns a stopped server on another host, with the same configuration and a copy of the disk. It replaces the
  // previous copy.
  SimulatedServer& CreateCopy();

  void Start();
  void Kill();
  void CutPower();
  void SetPaused(bool is_paused);
  // Both return 0 if the server is down.
  [[nodiscard]] double ReadCounter(std::string_view name) { return ReadMetric(name).counter.value; }
  [[nodiscard]] double ReadGauge(std::string_view name) { return ReadMetric(name).gauge.value; }
  [[nodiscard]] SimulatedHost& host() const { return host_; }
  [[nodiscard]] SimulatedServer* copy() const { return copy_.get(); }
  // Only for a node. Returns null unless it is running and has recovered.
  [[nodiscard]] const Membership* FindMembership();

 private:
  prometheus::ClientMetric ReadMetric(std::string_view name);

  SimulatedWorld& world_;
  SimulatedHost& host_;
  Program program_;
  std::optional<SimulatedProcess> process_;
  std::shared_ptr<void> components_;
  std::unique_ptr<SimulatedServer> copy_;
};

struct ClusterPlan {
  uint32_t group_count = 1;
  uint32_t spare_count = 0;
  uint32_t headend_count = 1;
  HeadendOptions headend;
  NodeOptions node;
};

// Production nodes and head-ends.
class SimulatedCluster {
 public:
  // Both run the simulation until the groups are formed. The first draws the numbers and settings from the seed.
  explicit SimulatedCluster(SimulatedWorld& world);
  SimulatedCluster(SimulatedWorld& world, const ClusterPlan& plan, CpuCosts node_cpu_costs = {});

  [[nodiscard]] SimulatedWorld& world() const { return world_; }
  [[nodiscard]] KeyRing& keys() { return keys_; }
  [[nodiscard]] uint32_t group_count() const { return group_count_; }
  [[nodiscard]] const std::vector<std::string>& headend_urls() const { return headend_urls_; }
  [[nodiscard]] const std::string& token() const { return token_; }
  [[nodiscard]] std::unique_ptr<HeadendClient> CreateClient(SimulatedProcess& process) const;

  // The names are "node-N" and "headend-N".
  std::vector<SimulatedServer*> ListServers(std::string_view name_prefix);
  std::vector<SimulatedServer*> ListSlotHolders(GroupIndex group);
  const proto::GroupConfig& GetGroupConfig(GroupIndex group);

  // Kills as many random holders of `group` as it has parities.
  void KillTolerableHolders(GroupIndex group);
  // Moves the titles and positions of a random group to the others.
  void DrainGroup();
  void EraseMetadata();
  MemoryDatabase& database() { return database_; }

  // Polls the status API, and calls `done` when `predicate` has held for the entry of `group` for a few seconds.
  void WaitForGroupStatus(GroupIndex group, std::function<bool(const Json&)> predicate, Callback<> done,
                          int match_count = 0);

  // For each group, the number of current faults that parity does not cover. While it is 0, no stream may stall.
  std::map<GroupIndex, int> outage_counts;
  std::map<std::string, TimePoint> fault_end_times;  // Of each host's latest fault.
  std::function<void(NodeOptions&)> configure_node;  // If set, it runs at each start of a node.

 private:
  void AddServer(const std::string& name, SimulatedServer::Program program);
  void ReadGroupConfigs();
  void StartHeadends(uint32_t headend_count, HeadendOptions options);
  void StartNodes(uint32_t node_count, NodeOptions options);
  void FormGroups();

  SimulatedWorld& world_;
  Random& random_;
  uint32_t group_count_;
  KeyRing keys_{"simulation", 1, {{1, {std::string(32, 'k'), std::string(32, 'g')}}}};
  std::string token_;
  MemoryDatabase database_;
  std::map<GroupIndex, proto::GroupConfig> group_configs_;  // The last ones that database_ held.
  std::vector<std::string> headend_urls_;
  std::map<std::string, SimulatedServer> servers_;
  SimulatedProcess operator_process_{world_, "operator"};
  std::unique_ptr<HeadendClient> operator_client_;
};

}  // namespace stripecast
