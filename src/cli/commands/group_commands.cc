#include "base/task_completion.h"
#include "cli/commands/commands.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/text_format.h"
#include "client/api/catalog_api.h"
#include "headend/streams/position_exporter.h"
#include "protocol/group_probe.h"

namespace stripecast {
namespace {

constexpr Duration kPollInterval = 500ms;
// Outlasts the assignment of a spare.
constexpr Duration kBlockedTimeout = 30s;
// Outlasts the delay with which another head-end learns of a drain.
constexpr Duration kDrainFlagTimeout = 10s;

proto::CatalogSummary FetchSummary(ClientSession& session) {
  return session.Await<proto::CatalogSummary>(
      [&](auto done) { CatalogApi(session.GetHeadends()).GetSummary(std::move(done)); });
}

struct AddGroupsCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("--count", count, "The number of new groups [1]")->check(MakeRangeValidator(1, 10'000));
    const auto add_field = [&](const char* name, const char* key, uint32_t minimum, uint32_t maximum,
                               const char* text) {
      app.add_option_function<uint32_t>(
             name, [this, key](uint32_t value) { layout[key] = value; },
             fmt::format("{} [the head-end's {}]", text, key))
          ->check(MakeRangeValidator(minimum, maximum));
    };
    add_field("--group-size", "group_size", kMinGroupSize, kMaxGroupSize, "Nodes in each new group");
    add_field("--parity-count", "parity_count", 1, kMaxParityCount, "The faulty nodes that each new group survives");
  }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    // The request names the total, so that a retry forms no extra group.
    const size_t total_count = session.CallApi({.target = "/v1/status?current=true"}).at("groups").size() + count;
    ApiRequest request{.method = "POST", .target = "/v1/groups", .body = layout, .is_command = true};
    request.body["count"] = total_count;
    context.PrintResult(session.CallApi(request),
                        fmt::format("The cluster has {} group{}", total_count, total_count == 1 ? "" : "s"));
  }

  uint32_t count = 1;
  Json layout = Json::object();
};

struct DrainCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("GROUP", group, "The group's index")->required();
    auto* wait = app.add_flag("--wait", is_waiting, "Return when the group is empty");
    app.add_flag("--cancel", is_cancelling, "End the drain; titles that have moved stay there")->excludes(wait);
  }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    session.Await(
        [&](auto done) { CatalogApi(session.GetHeadends()).SetGroupDraining(group, !is_cancelling, std::move(done)); });
    if (is_waiting) WaitUntilEmpty(session);
    const char* state = is_cancelling ? "active" : is_waiting ? "empty" : "draining";
    context.PrintResult({{"group", group}, {"state", state}}, fmt::format("Group {} is {}", group, state));
  }

  void WaitUntilEmpty(ClientSession& session) const {
    ProgressBar progress_bar("Draining");
    TimePoint draining_time = session.GetRuntime().loop.Now();
    TimePoint progress_time = draining_time;
    for (uint64_t total_bytes = 0;; session.Sleep(kPollInterval)) {
      const proto::CatalogSummary summary = FetchSummary(session);
      const auto storage = std::ranges::find(summary.groups(), group, &proto::GroupStorage::group);
      if (storage == summary.groups().end() || storage->replica_count() == 0) return;
      const TimePoint now = session.GetRuntime().loop.Now();
      if (storage->is_draining()) draining_time = now;
      if (now - draining_time > kDrainFlagTimeout) ThrowError("the drain of group {} was cancelled", group);
      if (storage->drain_obstacle().empty()) progress_time = now;
      if (now - progress_time > kBlockedTimeout) {
        ThrowError("the drain of group {} continues, but cannot finish yet: {}", group, storage->drain_obstacle());
      }
      total_bytes = std::max(total_bytes, storage->stored_bytes());
      progress_bar.Update(total_bytes - storage->stored_bytes(), total_bytes);
    }
  }

  GroupIndex group = 0;
  bool is_waiting = false;
  bool is_cancelling = false;
};

struct RebalanceCommand {
  void AddOptions(CLI::App& app) { app.add_flag("--wait", is_waiting, "Return when the groups are balanced"); }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    session.Await([&](auto done) { CatalogApi(session.GetHeadends()).StartRebalance(std::move(done)); });
    if (is_waiting) WaitUntilBalanced(session);
    context.PrintResult({{"is_rebalancing", !is_waiting}},
                        is_waiting ? "The groups are balanced as far as their disks accept titles"
                                   : "Rebalancing; see `stripecast catalog summary`");
  }

  static void WaitUntilBalanced(ClientSession& session) {
    TimePoint progress_time = session.GetRuntime().loop.Now();
    for (std::vector<uint64_t> previous_bytes;; session.Sleep(kPollInterval)) {
      const proto::CatalogSummary summary = FetchSummary(session);
      if (!summary.is_rebalancing()) return;
      std::vector<uint64_t> stored_bytes;
      std::vector<std::string> down_nodes;
      for (const proto::GroupStorage& group : summary.groups()) {
        stored_bytes.push_back(group.stored_bytes());
        std::ranges::copy(group.down_nodes(), std::back_inserter(down_nodes));
      }
      const TimePoint now = session.GetRuntime().loop.Now();
      if (down_nodes.empty() || stored_bytes != previous_bytes) progress_time = now;
      previous_bytes = std::move(stored_bytes);
      if (now - progress_time < kBlockedTimeout) continue;
      ThrowError("the rebalance continues, but cannot finish while these nodes are down: {}; start them or add spares",
                 fmt::join(down_nodes, ", "));
    }
  }

  bool is_waiting = false;
};

struct RemoveCommand {
  void AddOptions(CLI::App& app) { app.add_option("GROUP", group, "The group's index")->required(); }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const ApiRequest request{.method = "DELETE", .target = fmt::format("/v1/groups/{}", group), .is_command = true};
    Result<Json> result = session.TryCallApi(request);
    while (!result && result.error().message.contains(kPositionCopyPhrase)) {
      if (!context.is_json()) PrintDiagnostic(fmt::format("Copying the positions of group {}", group));
      result = session.TryCallApi(request);
    }
    GetValueOrThrow(std::move(result));
    context.PrintResult({{"group", group}}, fmt::format("Removed group {}", group));
  }

  GroupIndex group = 0;
};

struct AbandonCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("GROUP", group, "The group's index")->required();
    app.add_flag("--accept-data-loss", is_confirmed, "Confirm that the titles and positions on its disks are given up")
        ->required();
  }

  void Run(CommandContext& context) const {
    if (!is_confirmed) throw CLI::ValidationError("--accept-data-loss", "it is false, so no group is abandoned");
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const Json response = session.CallApi({.method = "POST",
                                           .target = fmt::format("/v1/groups/{}/abandon", group),
                                           .body = {{"readable_slots", ProbeNodes(session)}},
                                           .is_command = true});
    context.PrintResult({{"group", group}}, fmt::format("Abandoned group {}", group));
    if (response.contains("warning")) PrintDiagnostic("warning: " + response.at("warning").get<std::string>());
  }

  // Returns the slots whose holders report the group as readable. This machine may reach nodes that no head-end does.
  [[nodiscard]] SlotMask ProbeNodes(ClientSession& session) const {
    const Json status = session.CallApi({.target = "/v1/status"});
    const auto client = RpcClient::Create(session.GetRuntime(), [&session] { return session.GetToken(); });
    proto::GroupConfig config;
    config.set_group(group);
    for (const Json& node : status.at("nodes")) {
      if (node.at("group") != group) continue;
      const int slot = node.at("slot");
      while (config.slots_size() <= slot) config.add_slots();
      config.mutable_slots(slot)->set_internal_address(node.at("internal_address"));
    }
    TaskGroup probes;
    const auto readable = session.Await<proto::ReadableSlots>(
        [&](auto done) { probes.AddTask(ReportCompletion(ProbeGroupHealth(*client, config), std::move(done))); });
    return readable.slots();
  }

  GroupIndex group = 0;
  bool is_confirmed = false;
};

}  // namespace

void AddGroupCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "groups", "Add, drain, rebalance or remove stripe groups");
  AddCommand<AddGroupsCommand>(group, context, "add", "Form groups from spares in distinct failure domains");
  AddCommand<DrainCommand>(group, context, "drain", "Move a group's titles and positions to the other groups");
  AddCommand<RebalanceCommand>(group, context, "rebalance", "Move titles until the groups store equal amounts");
  AddCommand<RemoveCommand>(group, context, "remove", "Remove a drained group; its nodes become spares");
  AddCommand<AbandonCommand>(group, context, "abandon", "Remove a group whose disks are lost, with its titles");
}

}  // namespace stripecast
