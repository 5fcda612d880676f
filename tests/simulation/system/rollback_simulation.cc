#include "tests/simulation/system/rollback_simulation.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/catalog_reader.h"
#include "node/storage/replica_file.h"
#include "tests/simulation/system/catalog_workload.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

constexpr Duration kMaxFaultPeriod = 120s;
constexpr Duration kMaxOutage = 30s;
constexpr Duration kMaxRecoveryTime = 5min;

ClusterPlan DrawPlan(Random& random) {
  ClusterPlan plan;
  // Six groups are more than those that witness each change.
  plan.group_count = random.DrawBoolean(0.05) ? 6 : random.DrawInteger(2, 3);
  plan.spare_count = random.DrawInteger(0, 2);
  plan.headend_count = random.DrawInteger(1, 3);
  plan.headend.group_size = plan.group_count == 6 ? 3 : random.DrawInteger(3, 5);
  plan.node.link_mbit = random.DrawBoolean() ? 1000 : 20;
  if (plan.group_count == 2 && plan.headend.group_size == 5 && random.DrawBoolean(0.7)) {
    plan.headend.group_size = kMinDualParityGroupSize;
    plan.headend.parity_count = 2;
  }
  return plan;
}

class RollbackFaults {
 public:
  explicit RollbackFaults(SimulatedCluster& cluster)
      : cluster_(cluster), world_(cluster.world()), random_(world_.random()) {}

  void InjectNextFault() {
    world_.RunFor(random_.DrawDuration({}, random_.DrawBoolean(0.3) ? 1s : 8s));
    WaitForCatalogChange();
    if (random_.DrawBoolean(0.4)) return SaveSnapshot();
    if (random_.DrawBoolean(0.25)) IsolateGroup();
    if (random_.DrawBoolean()) StopHeadends();
    if (random_.DrawBoolean(0.3)) world_.RunFor(random_.DrawDuration({}, 2s));
    if (random_.DrawBoolean(0.7)) RollBack();
  }

  [[nodiscard]] bool has_active_faults() const { return !faulty_names_.empty(); }

 private:
  // The steps of a change take milliseconds, so a fault follows one of them closely.
  void WaitForCatalogChange() {
    const auto read_state = [this] {
      const auto entries = cluster_.database().ReadRange(MakePrefixRange(kCatalogStateKey)).value().entries;
      return entries.empty() ? "" : entries.front().value;
    };
    for (uint64_t count = random_.DrawInteger(1, 4); count > 0; --count) {
      const TimePoint deadline = world_.Now() + 1s;
      for (const std::string state = read_state(); read_state() == state && world_.Now() < deadline;)
        world_.RunFor(2ms);
    }
    if (random_.DrawBoolean()) world_.RunFor(random_.DrawDuration({}, 100ms));
  }

  void SaveSnapshot() {
    spdlog::info("saving snapshot {} of etcd", snapshots_.size());
    snapshots_.push_back(cluster_.database());
  }

  void RollBack() {
    if (snapshots_.empty() || random_.DrawBoolean(0.3)) return cluster_.EraseMetadata();
    const size_t index = random_.DrawBoolean() ? snapshots_.size() - 1 : random_.DrawInteger(0, snapshots_.size() - 1);
    spdlog::info("fault: etcd is restored from snapshot {}", index);
    cluster_.database() = snapshots_[index];
  }

  void StopHeadends() {
    const bool affects_all = random_.DrawBoolean(0.6);
    for (SimulatedServer* headend : cluster_.ListServers("headend")) {
      if ((!affects_all && random_.DrawBoolean()) || !faulty_names_.insert(headend->host().name).second) continue;
      const bool is_pause = random_.DrawBoolean(0.3);
      is_pause ? headend->SetPaused(true) : headend->Kill();
      EndFaultAfter(*headend, is_pause ? "pause" : "kill", random_.DrawDuration({}, 5s), [headend] {
        headend->SetPaused(false);
        headend->Start();
      });
    }
  }

  void IsolateGroup() {
    const auto entries = cluster_.database().ReadRange(MakePrefixRange("cluster/groups/")).value().entries;
    proto::GroupConfig config;
    if (entries.empty() || !config.ParseFromString(random_.DrawElement(entries).value)) return;
    const double probability = random_.DrawBoolean() ? 1 : 0.5;
    const bool is_partition = random_.DrawBoolean(0.3);
    const Duration duration = random_.DrawDuration(1s, kMaxOutage);
    for (SimulatedServer* node : cluster_.ListSlotHolders(config.group())) {
      if (!random_.DrawBoolean(probability) || !faulty_names_.insert(node->host().name).second) continue;
      if (is_partition) {
        EndFaultAfter(*node, "partition", duration,
                      PartitionHost(node->host(), ListHosts(world_, "headend"), Direction::kBoth));
      } else {
        node->CutPower();
        EndFaultAfter(*node, "power loss", duration + random_.DrawDuration({}, 3s), [node] { node->Start(); });
      }
    }
  }

  void EndFaultAfter(const SimulatedServer& server, const char* fault_name, Duration duration, Callback<> end_fault) {
    spdlog::info("fault: {} on {} for {} s", fault_name, server.host().name, ToSeconds(duration));
    world_.Schedule(duration, [this, name = server.host().name, end_fault = std::move(end_fault)]() mutable {
      faulty_names_.erase(name);
      end_fault();
    });
  }

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  Random& random_;
  std::vector<MemoryDatabase> snapshots_;
  std::set<std::string> faulty_names_;
};

// Runs the simulation until `find_violation` has returned an empty string for several seconds.
void WaitForInvariant(SimulatedWorld& world, const std::function<std::string()>& find_violation) {
  const TimePoint deadline = world.Now() + kMaxRecoveryTime;
  for (int match_count = 0; match_count < 3; world.RunFor(2s)) {
    const std::string violation = find_violation();
    CheckInvariant(violation.empty() || world.Now() < deadline, "{}", violation);
    match_count = violation.empty() ? match_count + 1 : 0;
  }
}

std::string FindDegradedGroup(CatalogWorkload& workload) {
  for (const Json& group : workload.FetchGroups()) {
    if (group.at("redundancy") != "full") return "Rebuild: a group did not regain full redundancy: " + group.dump();
  }
  return "";
}

std::string FindLeakedFile(SimulatedCluster& cluster, CatalogWorkload& workload) {
  const std::set<ReplicaId> replica_ids = workload.FetchReplicaIds();
  for (const Json& group : workload.FetchGroups()) {
    for (const SimulatedServer* node : cluster.ListSlotHolders(group.at("group"))) {
      const std::vector<FileInfo> entries = node->host().file_system.ListDirectory(kReplicaDirectory).value();
      for (const FileInfo& entry : entries) {
        const std::optional<ReplicaFile> file = ReplicaFile::ParseName(entry.name);
        if (!file || replica_ids.contains(file->key.id)) continue;
        return fmt::format("Leak: {} keeps {}, which belongs to no title", node->host().name, entry.name);
      }
    }
  }
  return "";
}

}  // namespace

void RunRollbackPhases(SimulatedWorld& world) {
  SimulatedCluster cluster(world, DrawPlan(world.random()));
  CatalogWorkload workload(cluster);
  RollbackFaults faults(cluster);
  for (const TimePoint end_time = world.Now() + world.random().DrawDuration(10s, kMaxFaultPeriod);
       world.Now() < end_time;) {
    faults.InjectNextFault();
  }
  world.RunFor(world.random().DrawDuration({}, kMaxOutage / 2));
  workload.StopClients();
  world.RunUntil([&] { return !faults.has_active_faults(); });

  WaitForInvariant(world, [&] { return FindDegradedGroup(workload); });
  workload.CheckAcknowledgedChanges();
  WaitForInvariant(world, [&] { return workload.FindMissingCopy(); });
  WaitForInvariant(world, [&] { return FindLeakedFile(cluster, workload); });
  for (const Json& group : workload.FetchGroups()) cluster.KillTolerableHolders(group.at("group"));
  workload.CheckAcknowledgedChanges();
}

}  // namespace stripecast
