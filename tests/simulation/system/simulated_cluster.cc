#include "tests/simulation/system/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "auth/credentials.h"
#include "client/api/catalog_api.h"
#include "protocol/group_config.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/simulated_store.h"

namespace stripecast {
namespace {

// A head-end that has just resumed may report an old state once.
constexpr int kRequiredStatusMatchCount = 3;

struct HeadendComponents {
  std::unique_ptr<KeyValueStore> store;
  std::unique_ptr<Headend> headend;
};

HeadendOptions DrawHeadendOptions(uint32_t group_size, Random& random) {
  constexpr std::array kBaselines{"full_chain", "fixed_collector", "rotating_collector"};
  HeadendOptions options{.group_size = group_size};
  if (random.DrawBoolean()) options.spare_delay = 5s;
  if (random.DrawBoolean()) options.catalog.max_storage_overhead = 4;
  if (random.DrawBoolean()) options.catalog.reclaim_delay = 10s;
  if (random.DrawBoolean(0.2)) options.admission.reconstruction = random.DrawElement(kBaselines);
  if (group_size >= kMinDualParityGroupSize && random.DrawBoolean(0.7)) {
    options.parity_count = 2;
    options.group_size += random.DrawBoolean(0.2) ? 4 : 0;
    options.reserved_faults = random.DrawInteger(1, 2);
  }
  return options;
}

NodeOptions DrawNodeOptions(Random& random) {
  NodeOptions options{.link_mbit = random.DrawBoolean() ? 1000.0 : 20.0};
  if (random.DrawBoolean()) options.delivery.slice_kib = options.delivery.chain_slice_kib = 4;
  if (random.DrawBoolean()) options.cache_mib = 0;
  return options;
}

}  // namespace

SimulatedServer& SimulatedServer::CreateCopy() {
  copy_ = std::make_unique<SimulatedServer>(world_, host_.name + "-copy", program_);
  copy_->host_.file_system = host_.file_system.CreateSnapshot();
  return *copy_;
}

void SimulatedServer::Start() {
  if (!process_) components_ = program_(process_.emplace(world_, host_.name));
}

void SimulatedServer::Kill() {
  if (process_) process_->Kill();
  components_.reset();
  process_.reset();
}

void SimulatedServer::CutPower() {
  if (!process_) process_.emplace(world_, host_.name);
  process_->CutPower();
  Kill();
}

void SimulatedServer::SetPaused(bool is_paused) {
  if (process_) process_->SetPaused(is_paused);
}

prometheus::ClientMetric SimulatedServer::ReadMetric(std::string_view name) {
  if (!process_) return {};
  const auto families = process_->runtime().metrics.Collect();
  return std::ranges::find(families, name, &prometheus::MetricFamily::name)->metric.front();
}

const Membership* SimulatedServer::FindMembership() {
  if (!components_ || process_->loop().is_killed() || process_->loop().is_paused()) return nullptr;
  return std::static_pointer_cast<Node>(components_)->GetMembership();
}

SimulatedCluster::SimulatedCluster(SimulatedWorld& world)
    : world_(world), random_(world.random()), token_(IssueToken(keys_, Role::kAdmin)) {
  const uint32_t group_size = random_.DrawInteger(3, random_.DrawBoolean() ? 5 : 12);
  const uint32_t spare_count = random_.DrawInteger(0, 2);
  group_count_ = group_size <= 5 ? random_.DrawInteger(1, 2) : 1;
  const HeadendOptions headend_options = DrawHeadendOptions(group_size, random_);
  spdlog::info("{} groups of {} nodes with {} parities, {} spares", group_count_, headend_options.group_size,
               headend_options.parity_count, spare_count);
  StartHeadends(random_.DrawInteger(1, 3), headend_options);
  StartNodes((group_count_ * headend_options.group_size) + spare_count, DrawNodeOptions(random_));
  FormGroups();
}

SimulatedCluster::SimulatedCluster(SimulatedWorld& world, const ClusterPlan& plan, CpuCosts node_cpu_costs)
    : world_(world), random_(world.random()), group_count_(plan.group_count), token_(IssueToken(keys_, Role::kAdmin)) {
  StartHeadends(plan.headend_count, plan.headend);
  StartNodes((group_count_ * plan.headend.group_size) + plan.spare_count, plan.node);
  // Nodes calibrate as soon as the simulation runs.
  for (const SimulatedServer* node : ListServers("node")) node->host().cpu_costs = node_cpu_costs;
  FormGroups();
}

void SimulatedCluster::FormGroups() {
  operator_client_ = CreateClient(operator_process_);
  world_.RunFor(3s);
  RequireSuccess(world_.Await<Json>([&](auto done) {
    operator_client_->Call({"POST", "/v1/groups", {{"count", group_count_}}}, done);
  }),
                 "Liveness: forming the groups");
}

std::unique_ptr<HeadendClient> SimulatedCluster::CreateClient(SimulatedProcess& process) const {
  return HeadendClient::Create(process.runtime(), headend_urls_, token_);
}

std::vector<SimulatedServer*> SimulatedCluster::ListServers(std::string_view name_prefix) {
  std::vector<SimulatedServer*> servers;
  for (auto& [name, server] : servers_) {
    if (name.starts_with(name_prefix)) servers.push_back(&server);
  }
  return servers;
}

std::vector<SimulatedServer*> SimulatedCluster::ListSlotHolders(GroupIndex group) {
  std::vector<SimulatedServer*> holders;
  for (const auto& slot : GetGroupConfig(group).slots()) holders.push_back(&servers_.at(slot.node_name()));
  return holders;
}

const proto::GroupConfig& SimulatedCluster::GetGroupConfig(GroupIndex group) {
  ReadGroupConfigs();
  return group_configs_.at(group);
}

void SimulatedCluster::KillTolerableHolders(GroupIndex group) {
  std::vector<SimulatedServer*> holders = ListSlotHolders(group);
  for (uint32_t count = GetErasureScheme(GetGroupConfig(group)).parity_count(); count > 0; --count) {
    SimulatedServer* const holder = random_.DrawElement(holders);
    holder->Kill();
    std::erase(holders, holder);
  }
}

void SimulatedCluster::DrainGroup() {
  const GroupIndex group = random_.DrawInteger(0, group_count_ - 1);
  CatalogApi(*operator_client_).SetGroupDraining(group, /*is_draining=*/true, [group](const Result<>& result) {
    spdlog::info("draining group {}: {}", group, result ? "requested" : result.error().message);
  });
}

void SimulatedCluster::EraseMetadata() {
  spdlog::info("fault: etcd loses its data");
  ReadGroupConfigs();
  database_ = {};
}

void SimulatedCluster::ReadGroupConfigs() {
  const RangeResult range = database_.ReadRange(MakePrefixRange("cluster/groups/")).value();
  for (const KeyValue& entry : range.entries) {
    if (proto::GroupConfig config; config.ParseFromString(entry.value)) group_configs_[config.group()] = config;
  }
}

void SimulatedCluster::WaitForGroupStatus(GroupIndex group, std::function<bool(const Json&)> predicate, Callback<> done,
                                          int match_count) {
  if (match_count == kRequiredStatusMatchCount) return done();
  world_.Schedule(1s, [=, this, done = std::move(done)]() mutable {
    operator_client_->Call(
        {.target = "/v1/status"}, [=, this, done = std::move(done)](const ApiResult& status) mutable {
          const bool is_current =
              status && status->at("is_metadata_available") && status->at("groups").size() == group_count_;
          if (is_current) spdlog::debug("status: {}", status->at("groups").at(group).dump());
          const bool matches = is_current && predicate(status->at("groups").at(group));
          WaitForGroupStatus(group, predicate, std::move(done), matches ? match_count + 1 : 0);
        });
  });
}

void SimulatedCluster::AddServer(const std::string& name, SimulatedServer::Program program) {
  SimulatedServer& server = servers_.try_emplace(name, world_, name, std::move(program)).first->second;
  SimulatedHost& host = server.host();
  host.DrawClockError(random_);
  host.network_jitter = random_.DrawDuration(10us, 2ms);
  host.max_disk_latency = random_.DrawDuration(100us, 20ms);
  server.Start();
}

void SimulatedCluster::StartHeadends(uint32_t headend_count, HeadendOptions options) {
  while (headend_urls_.size() < headend_count) {
    options.name = fmt::format("headend-{}", headend_urls_.size());
    headend_urls_.push_back(fmt::format("http://{}:7401", options.name));
    AddServer(options.name, [this, options](SimulatedProcess& process) {
      auto components = std::make_shared<HeadendComponents>(CreateSimulatedStore(process.loop(), database_));
      components->headend = Headend::Start(process.runtime(), *components->store, keys_, options).value();
      return components;
    });
  }
}

void SimulatedCluster::StartNodes(uint32_t node_count, NodeOptions options) {
  for (const SimulatedServer* headend : ListServers("headend"))
    options.headends.push_back(headend->host().name + ":7400");
  for (uint32_t i = 0; i < node_count; ++i) {
    options.name = options.failure_domain = fmt::format("node-{}", i);
    world_.GetHost(options.name).link_mbit = options.link_mbit;
    AddServer(options.name, [this, options](SimulatedProcess& process) {
      // A node stops on a full or read-only disk, and if a copy holds its slot. Its supervisor starts it again.
      const auto on_fatal_error = [this, &process, &server = servers_.at(options.name)](const Error& error) {
        CheckInvariant(error.code == ErrorCode::kResourceExhausted || error.code == ErrorCode::kAlreadyExists ||
                           error.message.contains("Read-only"),
                       "Liveness: a node stopped: {}", error.message);
        process.Kill();
        if (&process.host() != &server.host()) return;
        world_.Schedule(0s, [&server] { server.Kill(); });
        world_.Schedule(1s, [&server] { server.Start(); });
      };
      NodeOptions start_options = options;
      if (configure_node) configure_node(start_options);
      return Node::Start(process.runtime(), process.runtime().transport, process.disk(), process.cpu_meter(), keys_,
                         start_options, on_fatal_error)
          .value();
    });
  }
}

}  // namespace stripecast
