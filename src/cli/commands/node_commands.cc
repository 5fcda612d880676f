#include "cli/commands/commands.h"
#include "cli/commands/machine_maintenance.h"
#include "cli/commands/text_format.h"

namespace stripecast {
namespace {

struct NodeCommand {
  void AddOptions(CLI::App& app) { app.add_option("NODE", name, "The node's name")->required(); }

  // `request.target` is relative to the node's resource.
  void SendRequest(CommandContext& context, ApiRequest request, const std::string& outcome) const {
    request.is_command = true;
    request.target = "/v1/nodes/" + EncodeUrlComponent(name) + request.target;
    context.PrintResult(context.OpenSession(Role::kAdmin).CallApi(std::move(request)),
                        fmt::format("Node {} {}", QuoteText(name), outcome));
  }

  std::string name;
};

struct MaintenancePeriod {
  void AddOptions(CLI::App& app) {
    auto* duration = app.add_option("--duration", duration_s, "How long no spare replaces it [900]")
                         ->type_name("SECONDS")
                         ->check(MakeRangeValidator(1, 1e6));
    app.add_flag("--end", is_ending, "End the maintenance period")->excludes(duration);
  }

  [[nodiscard]] std::string DescribeOutcome() const {
    return is_ending ? "is out of maintenance"
                     : fmt::format("is in maintenance for {} s and may be stopped", duration_s);
  }

  uint32_t duration_s = 900;
  bool is_ending = false;
};

struct MaintenanceCommand : NodeCommand {
  void AddOptions(CLI::App& app) {
    NodeCommand::AddOptions(app);
    period.AddOptions(app);
  }

  void Run(CommandContext& context) const {
    ApiRequest request{.method = period.is_ending ? "DELETE" : "PUT", .target = "/maintenance"};
    if (!period.is_ending) request.body = {{"duration_s", period.duration_s}};
    SendRequest(context, std::move(request), period.DescribeOutcome());
  }

  MaintenancePeriod period;
};

struct MachineMaintenanceCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("MACHINE", name, "The machine's name")->required();
    period.AddOptions(app);
  }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    period.is_ending ? EndMachineMaintenance(session, name) : StartMachineMaintenance(session, name, period.duration_s);
    const std::string message = fmt::format("Machine {} {}", QuoteText(name), period.DescribeOutcome());
    context.PrintResult({{"message", message}}, message);
  }

  std::string name;
  MaintenancePeriod period;
};

struct ReplaceCommand : NodeCommand {
  void AddOptions(CLI::App& app) {
    NodeCommand::AddOptions(app);
    app.add_flag("--force", is_forced, "Also while another slot of the group is faulty; titles can lose units");
  }

  void Run(CommandContext& context) const {
    SendRequest(context, {.method = "POST", .target = "/replace", .body = {{"force", is_forced}}},
                "is replaced; `stripecast status` shows the rebuild");
  }

  bool is_forced = false;
};

struct RetireCommand : NodeCommand {
  void Run(CommandContext& context) const { SendRequest(context, {.method = "DELETE"}, "is retired"); }
};

// `kind` is the server's kind as a path spells it, and `label` as a message does.
void RetireServer(CommandContext& context, std::string_view kind, std::string_view label, const std::string& name) {
  const ApiRequest request{.method = "DELETE", .target = fmt::format("/v1/{}/{}", kind, EncodeUrlComponent(name))};
  context.PrintResult(context.OpenSession(Role::kAdmin).CallApi(request),
                      fmt::format("{} {} is retired", label, QuoteText(name)));
}

struct RetireHeadendCommand {
  void AddOptions(CLI::App& app) { app.add_option("HEADEND", name, "The head-end's name")->required(); }
  void Run(CommandContext& context) const { RetireServer(context, "headends", "Head-end", name); }

  std::string name;
};

struct RetireGatewayCommand {
  void AddOptions(CLI::App& app) { app.add_option("GATEWAY", name, "The gateway's name")->required(); }
  void Run(CommandContext& context) const { RetireServer(context, "gateways", "Gateway", name); }

  std::string name;
};

}  // namespace

void AddNodeCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "nodes", "Maintain, replace or retire a node");
  AddCommand<MaintenanceCommand>(group, context, "maintenance",
                                 "Allow a restart without a rebuild; refused while the node's group is degraded");
  AddCommand<ReplaceCommand>(group, context, "replace",
                             "Rebuild the node's slot on a spare; refused while another slot is faulty");
  AddCommand<RetireCommand>(group, context, "retire", "Remove a node that holds no slot from the cluster");
  CLI::App& machines =
      AddCommandGroup(app, "machines", "Maintain a machine with all of its nodes, or restart all machines");
  AddCommand<MachineMaintenanceCommand>(
      machines, context, "maintenance",
      "Allow a reboot without a rebuild; refused while one of its groups is degraded");
  AddRestartCommand(machines, context);
  AddCommand<RetireHeadendCommand>(AddCommandGroup(app, "headends", "Retire a head-end"), context, "retire",
                                   "Remove a stopped head-end from the cluster");
  AddCommand<RetireGatewayCommand>(AddCommandGroup(app, "gateways", "Retire a gateway"), context, "retire",
                                   "Remove a stopped gateway from the status");
}

}  // namespace stripecast
