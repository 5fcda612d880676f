#include "cli/local_cluster/lifecycle.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cli/local_cluster/local_status.h"

namespace stripecast {
namespace {

constexpr Duration kStartTimeout = 120s;
constexpr Duration kCatchUpTimeout = 10s;  // A rebuild can take hours, so the start does not depend on it.
constexpr Duration kPollInterval = 25ms;

// What keeps the cluster from being ready, or nullopt.
using Blocker = std::optional<std::string>;

class ClusterStarter {
 public:
  ClusterStarter(ClusterDirectory& directory, ClientSession& session) : directory_(directory), session_(session) {}

  void Run() {
    for (const BackgroundProcess& node : directory_.ListProcesses(ProcessKind::kNode)) {
      if (!std::filesystem::exists(node.lock_file)) new_node_names_.insert(node.name);
    }
    StartAndWait(ProcessKind::kEtcd, [&] { return FindUnhealthyServer(ProcessKind::kEtcd, "/health"); });
    StartAndWait(ProcessKind::kHeadend, [&] { return FindUnhealthyServer(ProcessKind::kHeadend, "/healthz"); });
    StartMissingProcesses(ProcessKind::kGateway);
    StartAndWait(ProcessKind::kNode, [&] { return FindUnregisteredNode(); });
    FormNewGroups();
    StartAndWait(ProcessKind::kGateway, [&] { return FindUnhealthyServer(ProcessKind::kGateway, "/healthz"); });
    if (const Blocker blocker = PollUntilReady(kCatchUpTimeout, [&] { return FindUnreadyHeadend(); })) {
      spdlog::warn("{}; see `stripecast status`", *blocker);
    }
    StartMissingProcesses(ProcessKind::kWorker);
  }

 private:
  Blocker PollUntilReady(Duration timeout, const std::function<Blocker()>& find_blocker) {
    EventLoop& loop = session_.GetRuntime().loop;
    const TimePoint deadline = loop.Now() + timeout;
    Blocker blocker;
    while ((blocker = find_blocker()) && loop.Now() < deadline) session_.Sleep(kPollInterval);
    return blocker;
  }

  // Looks for missing processes in every poll, because one that was just killed can still appear to run.
  void StartAndWait(ProcessKind kind, const std::function<Blocker()>& find_blocker) {
    const Blocker blocker = PollUntilReady(kStartTimeout, [&] {
      StartMissingProcesses(kind);
      return find_blocker();
    });
    if (blocker) {
      ThrowError("the cluster is not ready after {} s: {}; see {}/logs", ToSeconds(kStartTimeout), *blocker,
                 directory_.path().string());
    }
  }

  void StartMissingProcesses(ProcessKind kind) {
    for (const BackgroundProcess& process : directory_.ListProcesses(kind)) {
      if (process.IsRunning()) continue;
      if (!started_names_.insert(process.name).second) {
        ThrowError("{} exited during start-up; {} ends with: {}", process.name, process.log_file.string(),
                   process.ReadLastLogLine());
      }
      process.Start();
    }
  }

  void FormNewGroups() {
    ClusterTopology topology = directory_.topology();
    if (topology.formed_group_count == topology.group_count) return;
    Json body{{"count", topology.group_count}};
    // Running head-ends still have the layout with which they were started.
    if (topology.earlier_group_count > 0)
      body.update({{"group_size", topology.group_size}, {"parity_count", topology.parity_count}});
    session_.CallApi({.method = "POST", .target = "/v1/groups", .body = body});
    topology.formed_group_count = topology.group_count;
    directory_.SaveTopology(std::move(topology));
  }

  Blocker FindUnhealthyServer(ProcessKind kind, const std::string& target) {
    for (const BackgroundProcess& process : directory_.ListProcesses(kind)) {
      const auto response = session_.SendHttpRequest(directory_.ReadUrl(kind, process.name), {.target = target}, 2s);
      if (!response) return fmt::format("{}: {}", process.name, response.error().message);
      if (response->status != 200) return fmt::format("{} answers {} with {}", process.name, target, response->status);
    }
    return std::nullopt;
  }

  Blocker FindUnregisteredNode() {
    const Json status = GetLocalStatus(directory_, session_);
    for (const Json& node : status.at("nodes")) {
      // Head-ends do not list a node that an operator has retired.
      const bool is_retired = !node.contains("node_id") && !new_node_names_.contains(node.at("name"));
      if (is_retired && directory_.topology().formed_group_count > 0) continue;
      if (node.at("state") == "running" || node.at("state") == "down") {
        return node.at("name").get<std::string>() + " has not registered";
      }
    }
    return std::nullopt;
  }

  // Each head-end learns by itself that a group is ready, and a client may choose any of them.
  Blocker FindUnreadyHeadend() {
    for (const BackgroundProcess& process : directory_.ListProcesses(ProcessKind::kHeadend)) {
      const auto fetch_resource = [&](const std::string& target) {
        return session_.SendHttpRequest(
            directory_.ReadUrl(ProcessKind::kHeadend, process.name),
            {.target = target, .headers = {{"authorization", "Bearer " + session_.GetToken()}}}, 2s);
      };
      const auto response = fetch_resource("/v1/status");
      if (!response || response->status != 200) return process.name + " gives no status";
      if (Blocker blocker = FindUnreadyGroup(Json::parse(AsText(response->body.span())))) return blocker;
      // After a loss of etcd, the groups can admit before the catalog is complete.
      const auto listing = fetch_resource("/v1/titles?limit=1");
      if (!listing || listing->status != 200) return process.name + " is restoring the catalog";
    }
    return std::nullopt;
  }

  static Blocker FindUnreadyGroup(const Json& status) {
    if (status.at("groups").empty()) return "the cluster has no group";
    for (const Json& group : status.at("groups")) {
      const uint32_t index = group.at("group");
      const std::string redundancy = group.at("redundancy");
      // No wait repairs a damaged group.
      if (redundancy != "full" && redundancy != "damaged") return fmt::format("group {} is {}", index, redundancy);
      if (group.at("has_stale_address") == true) return fmt::format("group {} has a node's old address", index);
      if (group.at("is_admitting") != true) return fmt::format("group {} admits no viewers yet", index);
    }
    return std::nullopt;
  }

  ClusterDirectory& directory_;
  ClientSession& session_;
  std::set<std::string> started_names_;
  std::set<std::string> new_node_names_;  // Never started before.
};

}  // namespace

void StartCluster(ClusterDirectory& directory, ClientSession& session) { ClusterStarter(directory, session).Run(); }

void StopCluster(const ClusterDirectory& directory) {
  // Head-ends stop before nodes, so that they record no failure.
  for (const auto kind : {ProcessKind::kWorker, ProcessKind::kGateway, ProcessKind::kHeadend, ProcessKind::kNode}) {
    StopProcesses(directory.ListProcesses(kind));
  }
  // A leader that stops together with its followers waits for a leadership transfer that cannot happen.
  for (const BackgroundProcess& member : directory.ListProcesses(ProcessKind::kEtcd)) StopProcesses({&member, 1});
}

}  // namespace stripecast
