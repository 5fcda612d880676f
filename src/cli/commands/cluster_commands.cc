#include "cli/commands/commands.h"
#include "cli/config/files.h"
#include "cli/local_cluster/lifecycle.h"
#include "cli/local_cluster/provisioning.h"
#include "cli/worker/worker.h"
#include "erasure/stripe_map.h"

namespace stripecast {
namespace {

// Flags that are absent keep the value of an existing cluster.
class UpCommand {
 public:
  void AddOptions(CLI::App& app) {
    app.add_option("DIRECTORY", path_, "Holds the data, secrets, configuration and logs")->required();
    AddCount(app, "--groups", &ClusterTopology::group_count, 1, 200, "Stripe groups");
    AddCount(app, "--group-size", &ClusterTopology::group_size, kMinGroupSize, kMaxGroupSize,
             "Nodes in each new group");
    AddCount(app, "--parity-count", &ClusterTopology::parity_count, 1, kMaxParityCount,
             "The faulty nodes that each new group survives");
    AddCount(app, "--spares", &ClusterTopology::spare_count, 0, 200, "Nodes that replace failed ones");
    AddCount(app, "--disks-per-machine", &ClusterTopology::disks_per_machine, 1, 100,
             "Nodes that share one machine's configuration file and link");
    AddCount(app, "--headends", &ClusterTopology::headend_count, 1, 16, "Head-ends");
    AddCount(app, "--gateways", &ClusterTopology::gateway_count, 0, 16, "HLS and DASH gateways");
    AddCount(app, "--workers", &ClusterTopology::worker_count, 0, 16, "Workers for ingest jobs");
    AddCount(app, "--metadata-members", &ClusterTopology::etcd_member_count, 1, 7, "etcd members");
    app.add_option("--link-mbit", link_mbit_, "The link rate of each machine, for admission and pacing [1000]")
        ->check(MakeRangeValidator(1, 1e6));
    app.add_option("--set", settings_,
                   "A TOML setting for each node, headend, gateway or worker, such as node.cache_mib=64")
        ->type_name("KIND.KEY=VALUE")
        ->allow_extra_args(false);
    app.add_flag("--with-tls", has_tls_, "Use TLS on loopback too, with a generated authority");
    app.add_flag("--detach", is_detached_, "Return when the cluster is ready, instead of running until Ctrl-C");
  }

  void Run(CommandContext& context) {
    std::error_code error;
    std::filesystem::create_directories(path_, error);
    if (error) ThrowError("cannot create the directory {}: {}", path_, error.message());
    std::optional<DirectoryLock> lock(path_);
    ClusterDirectory directory(path_);
    ProvisionCluster(directory, ApplyFlags(directory.topology()));
    context.SelectLocalCluster(directory);
    ClientSession& session = context.OpenSessionUnchecked(Role::kAdmin);
    try {
      StartCluster(directory, session);
    } catch (const std::exception&) {
      // A cluster with data keeps serving from the processes that did start.
      if (directory.topology().formed_group_count == 0) StopCluster(directory);
      throw;
    }
    lock.reset();
    PrintSummary(context, directory);
    if (!is_detached_) RunUntilStopped(directory, session);
  }

 private:
  using CountField = uint32_t ClusterTopology::*;

  void AddCount(CLI::App& app, const char* name, CountField field, uint32_t minimum, uint32_t maximum,
                const char* description) {
    const auto store_count = [this, field](uint32_t count) { counts_.emplace_back(field, count); };
    app.add_option_function<uint32_t>(name, store_count, fmt::format("{} [{}]", description, ClusterTopology().*field))
        ->check(MakeRangeValidator(minimum, maximum));
  }

  ClusterTopology ApplyFlags(ClusterTopology topology) {
    for (const auto& [field, count] : counts_) topology.*field = count;
    topology.has_tls |= has_tls_;
    if (link_mbit_ > 0) settings_.push_back(fmt::format("node.link_mbit={}", link_mbit_));
    for (const std::string& setting : settings_) {
      std::erase(topology.settings, setting);
      topology.settings.push_back(setting);
    }
    return topology;
  }

  void PrintSummary(const CommandContext& context, const ClusterDirectory& directory) const {
    const ClientConfig config = context.LoadConfig();
    const ClusterTopology& topology = directory.topology();
    const std::string earlier_nodes = topology.earlier_node_count == 0
                                          ? ""
                                          : fmt::format("{} nodes of earlier groups, ", topology.earlier_node_count);
    context.PrintResult(
        {{"directory", directory.path()}, {"headends", config.headends}, {"gateway", config.gateway}},
        fmt::format("The cluster is ready: {}{} x {} nodes and {} spare; head-end {}\n"
                    "  export STRIPECAST_CLUSTER={}\n"
                    "  stripecast ingest FILE               saves a title\n"
                    "  stripecast url --page --all-titles   prints the URL of the player\n"
                    "  stripecast dashboard                 prints the URL of the dashboard\n{}",
                    earlier_nodes, topology.group_count - topology.earlier_group_count, topology.group_size,
                    topology.spare_count, config.headends.front(), directory.path().string(),
                    is_detached_ ? "Stop it with `stripecast cluster down " + path_ + "`." : "Stop it with Ctrl-C."));
  }

  // Also returns after a `cluster down`.
  static void RunUntilStopped(const ClusterDirectory& directory, ClientSession& session) {
    try {
      while (directory.IsAnyRunning()) session.Sleep(500ms);
    } catch (const InterruptedError&) {
      StopCluster(ClusterDirectory(directory.path()));  // The cluster may have grown.
    }
  }

  std::string path_;
  std::vector<std::pair<CountField, uint32_t>> counts_;
  double link_mbit_ = 0;
  std::vector<std::string> settings_;
  bool has_tls_ = false;
  bool is_detached_ = false;
};

struct DownCommand {
  void AddOptions(CLI::App& app) { app.add_option("DIRECTORY", path, "The cluster's directory")->required(); }

  void Run(CommandContext& context) const {
    const ClusterDirectory directory = ClusterDirectory::Open(path);
    const DirectoryLock lock(path);
    StopCluster(directory);
    context.PrintResult({{"directory", directory.path()}}, "The cluster is stopped; its data stays in " + path);
  }

  std::string path;
};

struct WorkerCommand {
  void AddOptions(CLI::App& app) { app.add_option("FILE", path, "The worker's configuration")->required(); }
  void Run(CommandContext& /*context*/) const { RunWorker(WorkerConfig::ReadFile(path)); }

  std::string path;
};

}  // namespace

void AddClusterCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "cluster", "Start or stop a cluster on this machine");
  AddCommand<UpCommand>(group, context, "up", "Create a local cluster, or start whatever is not running in one");
  AddCommand<DownCommand>(group, context, "down", "Stop the processes of a local cluster and keep its data");
  AddCommand<WorkerCommand>(app, context, "worker", "Run the ingest jobs of POST /v1/jobs, one at a time");
}

}  // namespace stripecast
