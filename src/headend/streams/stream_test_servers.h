// Simulated servers for stream_test_fixture.h. They run the real stream and position services; the test sets their
// group configurations and catalog directly.
#pragma once

#include "headend/streams/stream_service.h"
#include "metadata/memory_store.h"
#include "node/positions/position_service.h"
#include "protocol/membership.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {

struct TestServer {
  TestServer(SimulatedWorld& world, const std::string& name, const KeyRing& keys)
      : process(world, name),
        rpc_server(*RpcServer::Listen(process.runtime(), name + ":1", keys)),
        rpc_client(RpcClient::Create(process.runtime(), [&keys] { return IssueToken(keys, Role::kServer); })) {}

  SimulatedProcess process;
  std::unique_ptr<RpcServer> rpc_server;
  std::unique_ptr<RpcClient> rpc_client;
};

struct TestNode : TestServer, Membership {
  TestNode(SimulatedWorld& world, const KeyRing& keys, const proto::GroupConfig& config, SlotIndex slot)
      : TestServer(world, config.slots(static_cast<int>(slot)).node_name(), keys), config(config), slot(slot) {
    positions = PositionService::Open({process.runtime(), process.disk(), options, keys, *rpc_server, *rpc_client},
                                      *this, stamp, [](const Result<>& opened) { opened.value(); });
    positions->SetEvictionHandler([this](StreamId id, uint64_t, const Error& error) { evictions[id] = error.code; });
  }

  void Start(std::function<proto::NodeStatus()>) override {}
  [[nodiscard]] NodeId GetNodeId() const override { return {}; }
  [[nodiscard]] bool IsHealthy() const override { return true; }
  [[nodiscard]] std::optional<SlotIndex> GetSlot() const override { return slot; }
  [[nodiscard]] const proto::GroupConfig& GetGroupConfig() const override { return config; }
  [[nodiscard]] SlotMask GetSuspectedSlots() const override { return 0; }
  [[nodiscard]] SlotMask GetConnectedSlots() const override { return GetErasureScheme(config).GetAllSlots(); }
  [[nodiscard]] TimePoint GetLastSuspicionTime() const override { return {}; }
  [[nodiscard]] std::string GetOwnerAddress() const override { return {}; }
  [[nodiscard]] std::vector<std::string> ListFormerHolderAddresses() const override { return {}; }
  void AddObserver(Callback<>) override {}
  void SetLoad(const proto::NodeLoad& /*load*/) override {}
  [[nodiscard]] std::vector<proto::NodeLoad> ListPeerLoads() const override { return {}; }
  void SetLagging(bool) override {}
  void SetLogVersion(const proto::PeerLogVersion& version) override {
    *heartbeat.mutable_log_version() = version;
    if (!heartbeat_timer->IsRunning()) heartbeat_timer->StartAfter(kHeartbeatInterval);
  }
  void SetLogVersionHandler(Callback<const proto::PeerLogVersion&> handler) override {
    on_log_version = std::move(handler);
    rpc_server->AddMethod<proto::PeerHeartbeat>(
        Role::kServer, [this](const auto& received, const RpcResponder&) { on_log_version(received.log_version()); });
  }
  void SendHeartbeats() {
    for (const proto::SlotAssignment& peer : config.slots()) {
      if (peer.node_name() != process.host().name) rpc_client->Notify(peer.internal_address(), heartbeat);
    }
  }

  const proto::GroupConfig& config;
  SlotIndex slot;
  NodeOptions options;
  proto::CatalogStamp stamp;
  std::map<StreamId, ErrorCode> evictions;
  proto::PeerHeartbeat heartbeat;  // It is sent only after a change.
  std::unique_ptr<Timer> heartbeat_timer = process.loop().CreateTimer([this] { SendHeartbeats(); });
  Callback<const proto::PeerLogVersion&> on_log_version;
  std::unique_ptr<PositionService> positions;
};

struct TestCatalog : CatalogView {
  [[nodiscard]] bool IsGroupRestored(uint64_t) const override { return is_restored; }
  [[nodiscard]] bool IsLoaded() const override { return true; }
  [[nodiscard]] const proto::TitleRecord* FindByName(std::string_view name) const override {
    return name == title.name() ? &title : nullptr;
  }
  [[nodiscard]] const proto::TitleRecord* FindById(TitleId) const override { return &title; }
  [[nodiscard]] const proto::TitleRecord* FindByReplica(ReplicaId) const override { return &title; }
  [[nodiscard]] Result<> CheckComplete() const override {
    if (is_complete) return {};
    return MakeError(ErrorCode::kUnavailable, "the catalog is being restored");
  }
  void Refresh(Completion<> done) override {
    if (!is_etcd_reachable) return done(MakeError(ErrorCode::kUnavailable, "etcd does not answer"));
    if (restored_title) title = *restored_title;
    title.set_current_version(title.versions_size());
    done({});
  }

  proto::TitleRecord title;
  std::optional<proto::TitleRecord> restored_title;  // Replaces `title` at each refresh.
  bool is_restored = true;
  bool is_complete = true;
  bool is_etcd_reachable = true;
};

struct TestHeadend : TestServer, ClusterView {
  TestHeadend(SimulatedWorld& world, const std::string& name, const KeyRing& keys, CatalogView& catalog,
              MemoryDatabase& database)
      : TestServer(world, name, keys),
        store(process.loop(), database),
        http_server(*HttpServer::Listen(process.runtime(), name + ":2")),
        api(process.runtime(), *http_server, keys),
        streams(*StreamService::Start({process.runtime(), store, keys, *rpc_server, *rpc_client, api}, *this, catalog,
                                      {})) {}

  // A configuration without slots removes the group.
  void InstallConfig(const proto::GroupConfig& config) {
    GroupView& view = groups[config.group()];
    on_ownership(config.group(), false);
    view = {.config = config, .is_owned = config.owner().name() == process.host().name};
    SlotView slot;
    slot.properties.set_link_mbit(20);
    slot.properties.set_disk_mib_s(100);
    view.slots.assign(config.slots_size(), slot);
    if (view.is_owned) on_ownership(config.group(), true);
    if (!config.slots().empty()) return;
    groups.erase(config.group());
    removed_groups.insert(config.group());
  }

  [[nodiscard]] bool IsLoaded() const override { return true; }
  [[nodiscard]] bool IsMetadataAvailable() const override { return is_metadata_available; }
  [[nodiscard]] std::string GetOwnAddress() const override { return rpc_server->GetAddress(); }
  [[nodiscard]] const proto::CatalogStamp& GetCatalogStamp() const override { return stamp; }
  [[nodiscard]] const std::map<GroupIndex, GroupView>& GetGroups() const override { return groups; }
  [[nodiscard]] bool IsGroupRemoved(GroupIndex group) const override { return removed_groups.contains(group); }
  [[nodiscard]] uint32_t GetGatewayCount() const override { return 0; }
  [[nodiscard]] std::vector<proto::HeadendRecord> GetLiveHeadends() const override {
    std::vector<proto::HeadendRecord> records(2);
    for (size_t index = 0; index < records.size(); ++index)
      records[index].set_rpc_address(fmt::format("headend-{}:1", index));
    return records;
  }
  void AddOwnershipObserver(Callback<GroupIndex, bool> observer) override { on_ownership = std::move(observer); }
  void SetAdmissionSource(std::function<proto::AdmissionStatus(GroupIndex)> source) override { get_status = source; }
  void AddRemovalCheck(std::function<Result<>(GroupIndex)> check) override { check_removal = check; }
  void RecordEvent(const std::string&, const std::string&) override {}
  void RecordUnavailableStart() override {}

  std::map<GroupIndex, GroupView> groups;
  std::set<GroupIndex> removed_groups;
  bool is_metadata_available = true;
  proto::CatalogStamp stamp;
  Callback<GroupIndex, bool> on_ownership;
  std::function<proto::AdmissionStatus(GroupIndex)> get_status;
  std::function<Result<>(GroupIndex)> check_removal;
  MemoryStore store;
  std::unique_ptr<HttpServer> http_server;
  JsonApi api;
  std::unique_ptr<StreamService> streams;
};

}  // namespace stripecast
