// Runs stand-ins for storage nodes. Each has the real membership and position log, keeps markers in memory
// but no media, and reports a viewer connection for every stream whose record it has received.

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <list>

#include "base/exceptions.h"
#include "cli/config/files.h"
#include "io/system_runtime.h"
#include "node/positions/position_replica.h"
#include "node/storage/marker_sync.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc.pb.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// The stand-ins of one group share its markers if they run in one process.
using MarkerLogs = std::map<GroupIndex, MarkerLog>;

class StandInNode {
 public:
  StandInNode(SystemRuntime& system, const KeyRing& keys, NodeOptions options, MarkerLogs& marker_logs, int port)
      : options_(std::move(options)),
        marker_logs_(marker_logs),
        disk_(GetValueOrThrow(system.OpenDisk(options_.data_directory + "/" + options_.name))),
        server_(GetValueOrThrow(RpcServer::Listen(system.GetRuntime(), fmt::format("127.0.0.1:{}", port), keys))),
        client_(RpcClient::Create(system.GetRuntime(), [&keys] { return IssueToken(keys, Role::kServer); })),
        context_{system.GetRuntime(), *disk_, options_, keys, *server_, *client_} {
    Membership::Open(
        context_, server_->GetAddress(), server_->GetAddress(),
        [](const Error& error) { throw std::runtime_error(error.message); },
        [this](auto membership) {
          membership_ = GetValueOrThrow(std::move(membership));
          replica_.emplace(
              context_, *membership_, proto::CatalogStamp::default_instance(),
              [this](StreamId id) { stream_ids_.insert(std::to_underlying(id)); }, [] {});
          replica_->Open([this](const Result<>& opened) {
            GetValueOrThrow(opened);
            StartServing();
          });
        });
  }

 private:
  MarkerLog& GetMarkerLog() {
    const GroupIndex group = membership_->GetSlot() ? membership_->GetGroupConfig().group() : ~GroupIndex{0};
    return marker_logs_.try_emplace(group, context_.runtime.loop, *disk_).first->second;
  }

  Task<proto::Empty> StoreMarkers(proto::PutMarkersRequest request) {
    MarkerLog& log = GetMarkerLog();
    Result<> stored = log.MergeStamp(request.stamp());
    if (!stored) co_return ForwardError(stored);
    for (const proto::ReplicaMarker& marker : request.markers()) log.MergeMarker(marker);
    stored = co_await log.SyncMarkers();
    if (!stored) co_return ForwardError(stored);
    co_return proto::Empty();
  }

  void StartServing() {
    server_->AddMethod<proto::PutMarkersRequest>(Role::kServer, [this](auto request, RpcResponder responder) {
      calls_.AddTask(RespondWithResult(std::move(responder), StoreMarkers(std::move(request))));
    });
    server_->AddMethod<proto::ExchangeStampRequest>(Role::kServer, [this](const auto& request, const auto& responder) {
      std::ignore = GetMarkerLog().MergeStamp(request.stamp());  // The report shows a refusal.
      proto::StampReport report;
      *report.mutable_stamp() = GetMarkerLog().stamp();
      report.set_holds_slot(membership_->GetSlot().has_value());
      responder.Reply(report);
    });
    server_->AddMethod<proto::ListMarkersRequest>(Role::kServer, [this](const auto& request, const auto& responder) {
      responder.Reply(ListMarkers(GetMarkerLog(), request));
    });
    server_->AddMethod<proto::PollViewers>(Role::kServer, [this](const auto&, const RpcResponder& responder) {
      proto::ViewerList viewers;
      viewers.mutable_stream_ids()->Add(stream_ids_.begin(), stream_ids_.end());
      viewers.mutable_states()->resize(viewers.stream_ids_size());
      responder.Reply(viewers);
    });
    membership_->Start([this] {
      proto::NodeStatus status;
      status.mutable_storage()->set_total_bytes(uint64_t{20} << 40);
      status.mutable_storage()->set_free_bytes(uint64_t{20} << 40);
      if (const auto slot = membership_->GetSlot()) {
        status.mutable_storage()->set_complete_epoch(
            membership_->GetGroupConfig().slots(static_cast<int>(*slot)).epoch());
      }
      return status;
    });
  }

  NodeOptions options_;
  MarkerLogs& marker_logs_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<RpcServer> server_;
  std::unique_ptr<RpcClient> client_;
  NodeContext context_;
  std::unique_ptr<Membership> membership_;
  absl::flat_hash_set<uint64_t> stream_ids_;
  std::optional<PositionReplica> replica_;
  TaskGroup calls_;
};

int RunNodes(int argc, char** argv) {
  NodeOptions options{.link_mbit = 5000};
  std::string key_file;
  int first_index = 0;
  int first_port = 0;
  int node_count = 0;
  CLI::App app("Runs stand-in storage nodes for benchmarks.");
  app.add_option("--key-file", key_file)->required();
  app.add_option("--headend", options.headends)->required();
  app.add_option("--data-directory", options.data_directory)->required();
  app.add_option("--first-index", first_index)->required();
  app.add_option("--first-port", first_port, "That of the node with index 0; with 0, any ports");
  app.add_option("--count", node_count)->required();
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::err);
  const KeyRing keys = ReadKeyFile(key_file);
  const auto system = GetValueOrThrow(SystemRuntime::Create({}));
  MarkerLogs marker_logs;
  std::list<StandInNode> nodes;
  for (int index = first_index; index < first_index + node_count; ++index) {
    options.name = options.failure_domain = fmt::format("stand-in-{:04}", index);
    nodes.emplace_back(*system, keys, options, marker_logs, first_port == 0 ? 0 : first_port + index);
  }
  system->Run();
  return 0;
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) { return stripecast::RunNodes(argc, argv); }
