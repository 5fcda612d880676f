#include "node/node.h"

#include <spdlog/spdlog.h>

#include "io/http/http.h"
#include "node/cpu_monitor.h"
#include "node/gateway/gateway_service.h"
#include "node/http/unit_service.h"
#include "node/push/viewer_service.h"
#include "node/storage/storage_service.h"

namespace stripecast {
namespace {

class NodeImpl final : public Node {
 public:
  NodeImpl(Runtime runtime, Disk& disk, const CpuMeter& cpu_meter, const KeyRing& keys, NodeOptions options,
           Callback<Error> on_fatal_error)
      : runtime_(runtime),
        disk_(disk),
        cpu_meter_(cpu_meter),
        keys_(keys),
        options_(std::move(options)),
        on_fatal_error_(std::move(on_fatal_error)),
        rpc_client_(RpcClient::Create(runtime, [&keys] { return IssueToken(keys, Role::kServer); })) {}

  Result<> BindListeners() {
    auto rpc_server = RpcServer::Listen(runtime_, options_.listen, keys_);
    if (!rpc_server) return ForwardError(rpc_server);
    rpc_server_ = std::move(*rpc_server);

    auto viewer_listener =
        runtime_.transport.Listen(options_.viewer_listen, [this](std::unique_ptr<Connection> viewer) {
          if (viewer_service_) viewer_service_->AddConnection(std::move(viewer));
        });
    if (!viewer_listener) return ForwardError(viewer_listener);
    viewer_listener_ = std::move(*viewer_listener);

    auto http_server = HttpServer::Listen(runtime_, options_.http_listen);
    if (!http_server) return ForwardError(http_server);
    http_server_ = std::move(*http_server);
    AddMetricsRoute(*http_server_, runtime_);
    const std::string& machine = options_.machine.empty() ? options_.name : options_.machine;
    prometheus::BuildGauge()
        .Name("stripecast_node_info")
        .Help("Always 1; the labels identify the node")
        .Register(runtime_.metrics)
        .Add({{"node", options_.name}, {"machine", machine}, {"disk", options_.disk}})
        .Set(1);
    AddHealthRoute(*http_server_, runtime_, [this] { return viewer_service_ && membership_->IsHealthy(); });
    return {};
  }

  Result<> BindUnitListener(Transport& transport) {
    if (options_.unit_listen.empty()) return {};
    auto listener = transport.Listen(options_.unit_listen, [this](std::unique_ptr<Connection> connection) {
      if (unit_service_) unit_service_->AddConnection(std::move(connection));
    });
    if (!listener) return ForwardError(listener);
    unit_listener_ = std::move(*listener);
    spdlog::info("serving units on {}", unit_listener_->GetAddress());
    return {};
  }

  void OpenMembership() {
    Membership::Open(
        GetContext(), viewer_listener_->GetAddress(), http_server_->GetAddress(),
        [this](Error error) { on_fatal_error_(std::move(error)); },
        lifetime_.Bind([this](Result<std::unique_ptr<Membership>> membership) {
          if (!membership) return on_fatal_error_(membership.error());
          membership_ = std::move(*membership);
          store_ = std::make_unique<ReplicaStore>(GetContext(), *membership_, directory_, marker_log_);
          store_->Recover(ContinueWith(&NodeImpl::OpenPositions));
        }));
  }

  [[nodiscard]] const Membership* GetMembership() const override {
    return viewer_service_ ? membership_.get() : nullptr;
  }

 private:
  void OpenPositions() {
    positions_ =
        PositionService::Open(GetContext(), *membership_, marker_log_.stamp(), ContinueWith(&NodeImpl::StartServices));
  }

  void StartServices() {
    cpu_monitor_ = std::make_unique<CpuMonitor>(cpu_meter_, runtime_.loop.Now());
    data_path_ = std::make_unique<DataPath>(GetContext(), *membership_, *store_);
    storage_service_ = StorageService::Start(
        {GetContext(), runtime_.loop, *membership_, directory_, marker_log_, *store_, *data_path_});
    viewer_service_ = std::make_unique<ViewerService>(GetContext(), *membership_, *store_, *positions_, *data_path_);
    unit_service_ = UnitService::Create(viewer_service_->context(), marker_log_);
    gateway_service_ = std::make_unique<GatewayService>(unit_service_->GetRequestContext(), marker_log_);
    viewer_service_->SetGatewayHandler(std::bind_front(&GatewayService::AddConnection, gateway_service_.get()));
    membership_->Start([this] {
      proto::NodeStatus status;
      *status.mutable_delivery() = viewer_service_->GetStatus();
      unit_service_->AddToStatus(*status.mutable_delivery());
      *status.mutable_storage() = storage_service_->GetStatus();
      *status.mutable_cpu() = cpu_monitor_->UpdateStatus(status, runtime_.loop.Now());
      // A slot is not rebuilt until it also has the positions.
      if (!positions_->HasCopiedRecords()) status.mutable_storage()->clear_complete_epoch();
      // Viewers get nothing from a node without leases, so no peer may be taken out of service meanwhile.
      if (membership_->GetSlot() && !positions_->CheckLease()) status.mutable_storage()->set_has_unverified_data(true);
      status.set_position_copy_error(positions_->DescribeCopyFailure());
      status.set_has_restored_log(positions_->HasRestoredLog());
      return status;
    });
  }

  Completion<> ContinueWith(void (NodeImpl::*next_step)()) {
    return lifetime_.Bind([this, next_step](const Result<>& result) {
      if (!result) return on_fatal_error_(result.error());
      (this->*next_step)();
    });
  }

  NodeContext GetContext() { return {runtime_, disk_, options_, keys_, *rpc_server_, *rpc_client_}; }

  Runtime runtime_;
  Disk& disk_;
  const CpuMeter& cpu_meter_;
  const KeyRing& keys_;
  NodeOptions options_;
  Callback<Error> on_fatal_error_;

  // Each component may use those above it.
  std::unique_ptr<CpuMonitor> cpu_monitor_;
  std::unique_ptr<RpcClient> rpc_client_;
  std::unique_ptr<RpcServer> rpc_server_;
  std::unique_ptr<Listener> viewer_listener_;
  std::unique_ptr<Listener> unit_listener_;
  std::unique_ptr<HttpServer> http_server_;
  std::unique_ptr<Membership> membership_;
  ReplicaDirectory directory_{disk_};
  MarkerLog marker_log_{runtime_.loop, disk_};
  std::unique_ptr<ReplicaStore> store_;
  std::unique_ptr<PositionService> positions_;
  std::unique_ptr<DataPath> data_path_;
  std::unique_ptr<StorageService> storage_service_;
  std::unique_ptr<ViewerService> viewer_service_;
  std::unique_ptr<UnitService> unit_service_;
  std::unique_ptr<GatewayService> gateway_service_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(Runtime runtime, Transport& unit_transport, Disk& disk,
                                          const CpuMeter& cpu_meter, const KeyRing& keys, NodeOptions options,
                                          Callback<Error> on_fatal_error) {
  auto node = std::make_unique<NodeImpl>(runtime, disk, cpu_meter, keys, std::move(options), std::move(on_fatal_error));
  if (const auto bound = node->BindListeners(); !bound) return ForwardError(bound);
  if (const auto bound = node->BindUnitListener(unit_transport); !bound) return ForwardError(bound);
  node->OpenMembership();
  return node;
}

}  // namespace stripecast
