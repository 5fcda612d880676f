#include "tests/simulation/control_plane/control_plane.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "headend/cluster/cluster_routes.h"

namespace stripecast {
namespace {

constexpr uint64_t kSlotBytes = 1000;
constexpr uint64_t kRebuiltBytesPerReport = 25;

class PartitionableStore final : public KeyValueStore {
 public:
  PartitionableStore(SimulatedProcess& process, MemoryDatabase& database)
      : process_(process), store_(process.loop(), database) {}

  void ReadRange(RangeRequest request, Completion<RangeResult> done) override {
    if (!FailIfPartitioned(done)) store_.ReadRange(std::move(request), std::move(done));
  }
  void Commit(Transaction transaction, Completion<Revision> done) override {
    if (!FailIfPartitioned(done)) store_.Commit(std::move(transaction), std::move(done));
  }

 private:
  bool FailIfPartitioned(auto& done) {
    if (!process_.host().blocked_destinations.contains("etcd")) return false;
    PostResult(process_.loop(), std::move(done), MakeError(ErrorCode::kUnavailable, "etcd is unreachable"));
    return true;
  }

  SimulatedProcess& process_;
  MemoryStore store_;
};

struct RpcProcess {
  RpcProcess(SimulatedWorld& world, const KeyRing& keys, const std::string& name, uint32_t port)
      : process(world, name),
        server(RpcServer::Listen(process.runtime(), fmt::format("{}:{}", name, port), keys).value()),
        client(RpcClient::Create(process.runtime(), [&keys] { return IssueToken(keys, Role::kServer); })) {}

  SimulatedProcess process;
  std::unique_ptr<RpcServer> server;
  std::unique_ptr<RpcClient> client;
};

proto::HeadendRecord MakeHeadendRecord(SimulatedProcess& process) {
  proto::HeadendRecord record;
  record.set_name(process.host().name);
  record.set_instance_id(process.loop().GenerateRandom());
  record.set_rpc_address(record.name() + ":1");
  record.set_http_address(record.name() + ":2");
  return record;
}

}  // namespace

struct ControlPlane::NodeProcess : RpcProcess {
  using RpcProcess::RpcProcess;
  ~NodeProcess() { process.Kill(); }

  NodeOptions options;
  std::unique_ptr<Membership> membership;
};

struct ControlPlane::HeadendProcess : RpcProcess {
  HeadendProcess(ControlPlane& plane, const std::string& name)
      : RpcProcess(plane.world, plane.keys_, name, 1),
        store(process, plane.database),
        http(HttpServer::Listen(process.runtime(), name + ":2").value()),
        api(process.runtime(), *http, plane.keys_),
        context{process.runtime(), store, plane.keys_, *server, *client, api},
        controller(context, MakeHeadendRecord(process), {15s, 300s}),
        routes(context, controller, ErasureScheme(plane.shape_.group_size, plane.shape_.parity_count)) {}
  ~HeadendProcess() { process.Kill(); }

  PartitionableStore store;
  std::unique_ptr<HttpServer> http;
  JsonApi api;
  HeadendContext context;
  ClusterController controller;
  ClusterRoutes routes;
};

ControlPlane::ControlPlane(ControlPlaneShape shape) : world(shape.seed), shape_(shape) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  world.GetHost("etcd");
  std::vector<std::string> urls;
  for (uint32_t index = 0; index < shape.headend_count; ++index) {
    StartHeadend(fmt::format("headend-{}", index));
    urls.push_back(fmt::format("headend-{}:2", index));
  }
  client_ = HeadendClient::Create(client_process_.runtime(), urls, IssueToken(keys_, Role::kAdmin));
  for (uint32_t index = 0; index < shape.group_count * shape.group_size; ++index) {
    StartNode(fmt::format("node-{}-{}", index / shape.group_size, index % shape.group_size));
  }
  for (uint32_t index = 0; index < shape.spare_count; ++index) StartNode(fmt::format("spare-{}", index));
  world.RunFor(1s);
  if (!CallApi("POST", "/v1/groups", {{"count", shape.group_count}}) || !WaitForFullRedundancy(3s)) {
    throw std::runtime_error("cannot form the groups");
  }
  world.RunFor(1s);
}

ControlPlane::~ControlPlane() = default;

void ControlPlane::StartNode(const std::string& name, const std::string& failure_domain) {
  KillProcess(name);
  NodeProcess& node = *(nodes_[name] = std::make_unique<NodeProcess>(world, keys_, name, ++last_port_));
  node.options.name = name;
  node.options.failure_domain = name.starts_with("node") ? "rack" + name.substr(name.rfind('-')) : failure_domain;
  if (shape_.has_machines && name.starts_with("node")) {
    node.options.machine = "machine" + name.substr(name.rfind('-'));
    node.options.failure_domain.clear();
  }
  for (uint32_t index = 0; index < shape_.headend_count; ++index) {
    node.options.headends.push_back(fmt::format("headend-{}:1", index));
  }
  if (configure_node) configure_node(node.options);
  const NodeContext context{node.process.runtime(), node.process.disk(), node.options, keys_,
                            *node.server,           *node.client};
  const auto on_fatal_error = [this, &node](const Error& error) {
    fatal_errors[node.process.host().name] = error;
    node.process.Kill();
  };
  Membership::Open(context, name + ":2", name + ":3", on_fatal_error,
                   [this, &node](Result<std::unique_ptr<Membership>> membership) {
                     node.membership = std::move(membership).value();
                     node.membership->Start([this, &node] { return AdvanceStorageModel(*node.membership); });
                   });
}

void ControlPlane::StartHeadend(const std::string& name) {
  KillProcess(name);
  headends_[name] = std::make_unique<HeadendProcess>(*this, name);
}

void ControlPlane::KillProcess(const std::string& name) {
  nodes_.erase(name);
  headends_.erase(name);
}

void ControlPlane::SetPaused(const std::string& name, bool is_paused) {
  (nodes_.contains(name) ? nodes_.at(name)->process : headends_.at(name)->process).SetPaused(is_paused);
}

void ControlPlane::BlockPackets(const std::string& name, const std::string& prefix) {
  for (const auto& [other, host] : world.hosts()) {
    if (other != name && other.starts_with(prefix)) world.GetHost(name).blocked_destinations.insert(other);
  }
}

proto::NodeStatus ControlPlane::AdvanceStorageModel(const Membership& membership) {
  StoredSlot& stored = stored_slots_[membership.GetNodeId()];
  proto::NodeStatus status;
  proto::StorageStatus& storage = *status.mutable_storage();
  if (const auto slot = membership.GetSlot()) {
    const proto::SlotAssignment& assignment = membership.GetGroupConfig().slots(static_cast<int>(*slot));
    const std::pair assigned(membership.GetGroupConfig().group_id(), *slot);
    if (stored.group_id_and_slot != assigned) stored = {assigned, assignment.needs_rebuild() ? 0 : kSlotBytes};
    if (std::ranges::none_of(membership.GetGroupConfig().slots(),
                             [&](const auto& peer) { return !nodes_.contains(peer.node_name()); })) {
      stored.byte_count = std::min(stored.byte_count + kRebuiltBytesPerReport, kSlotBytes);
    }
    storage.set_complete_epoch(stored.byte_count == kSlotBytes ? assignment.epoch() : 0);
    if (damaged_node_names.contains(assignment.node_name())) storage.add_damaged_replica_ids(1);
    storage.set_rebuild_total_bytes(kSlotBytes);
    storage.set_rebuild_done_bytes(stored.byte_count);
  }
  storage.set_total_bytes(2 * kSlotBytes);
  storage.set_stored_bytes(has_titles ? stored.byte_count : 0);
  storage.set_free_bytes(storage.total_bytes() - stored.byte_count);
  return status;
}

Result<Json> ControlPlane::CallApi(const std::string& method, const std::string& target, Json body) {
  return world.Await<Json>([&](auto done) { client_->Call({method, target, std::move(body)}, done); });
}

Json ControlPlane::GetNodeStatus(const std::string& name) {
  const Json nodes = GetStatus()["nodes"];
  const auto node = std::find_if(nodes.begin(), nodes.end(), [&](const Json& entry) { return entry["name"] == name; });
  return node == nodes.end() ? Json() : *node;
}

std::string ControlPlane::GetHolderName(GroupIndex group, int slot) {
  const Json nodes = GetStatus()["nodes"];
  for (const Json& node : nodes) {
    if (node["group"] == group && node["slot"] == slot) return node["name"];
  }
  return "";
}

bool ControlPlane::WaitUntil(Duration timeout, const std::function<bool()>& condition) {
  const TimePoint deadline = world.Now() + timeout;
  while (!condition() && world.Now() <= deadline) world.RunFor(100ms);
  return world.Now() <= deadline;
}

bool ControlPlane::WaitForFullRedundancy(Duration timeout) {
  return WaitUntil(timeout, [this] {
    const Json groups = GetStatus()["groups"];
    return std::count_if(groups.begin(), groups.end(),
                         [](const Json& group) { return group["redundancy"] == "full"; }) == shape_.group_count;
  });
}

Membership& ControlPlane::GetMembership(const std::string& name) { return *nodes_.at(name)->membership; }

ClusterView& ControlPlane::GetView(const std::string& headend) { return headends_.at(headend)->controller.view(); }

std::vector<std::string> ControlPlane::GetOwners(GroupIndex group) {
  std::vector<std::string> owners;
  for (const auto& [name, headend] : headends_) {
    const GroupView* view = headend->controller.view().FindGroup(group);
    if (view != nullptr && view->is_owned) owners.push_back(name);
  }
  return owners;
}

}  // namespace stripecast
