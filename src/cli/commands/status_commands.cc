#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "cli/local_cluster/local_status.h"
#include "protocol/machine.h"

namespace stripecast {
namespace {

std::string FormatField(const Json& object, const char* key) {
  const Json value = object.value(key, Json());
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : fmt::format("{:.0f}", value.get<double>());
}

std::string DescribeActivity(const Json& node) {
  if (node.at("state") == "disk_failed") {
    const std::string disk = FormatField(node, "disk");
    const std::string machine = disk == "-" ? "" : FormatField(node, "machine");
    return fmt::format("{} has failed; {}", DescribeDisk(machine, disk, FormatField(node, "data_directory")),
                       kFailedDiskRemedy);
  }
  if (const Json rebuild = node.value("rebuild", Json()); !rebuild.is_null()) {
    if (rebuild.at("is_blocked") == true && rebuild.value("error", Json()).is_string())
      return "blocked: " + FormatField(rebuild, "error");
    if (rebuild.at("total_bytes") == 0) return "checking its data";
    const Json& remaining_s = rebuild.at("remaining_s");
    return fmt::format("rebuilt {} of {}, ETA {}", FormatBytes(rebuild.at("done_bytes")),
                       FormatBytes(rebuild.at("total_bytes")),
                       remaining_s.is_null() ? "-" : FormatDuration(remaining_s)) +
           (rebuild.at("is_blocked") == true ? ", blocked" : "");
  }
  const Json maintenance_s = node.value("maintenance_remaining_s", Json());
  return maintenance_s.is_null() ? "" : "maintenance for " + FormatDuration(maintenance_s);
}

std::string DescribeGroup(const Json& group) {
  std::vector<std::string> notes;
  if (const size_t count = group.value("damaged_replica_count", 0); count > 0)
    notes.push_back(fmt::format("replicas with lost units: {}", count));
  if (group.at("is_draining") == true) notes.emplace_back("draining");
  if (group.at("is_admitting") == false) notes.emplace_back("not admitting");
  if (group.value("has_shared_failure_domain", false)) notes.emplace_back("slots share a failure domain");
  if (!group.value("node_without_public_url", Json()).is_null()) {
    notes.push_back(
        fmt::format("players use gateways: {} has no public_url", FormatField(group, "node_without_public_url")));
  }
  for (const int slot : group.value("irreplaceable_slots", std::vector<int>()))
    notes.push_back(fmt::format("restored nodes need slot {}: start its node, or use nodes replace --force", slot));
  return fmt::format("{}", fmt::join(notes, ", "));
}

std::string FormatDamagedTitles(const Json& status) {
  const size_t title_count = status.value("damaged_title_count", 0);
  if (title_count == 0) return "";
  std::vector<std::string> names;
  for (const Json& name : status.at("damaged_titles")) names.push_back(QuoteText(name.get<std::string>()));
  if (names.size() < title_count) names.emplace_back("and others (stripecast titles --damaged)");
  return fmt::format(
      "\n\nDamaged titles ({}): {}\nBring back any missing node with its disk, or ingest their sources again.",
      title_count, fmt::join(names, ", "));
}

std::string FormatGroups(const Json& status) {
  if (status.contains("headend_error")) {
    return "Groups and slots are the last known ones: " + FormatField(status, "headend_error");
  }
  Table table = {{"GROUP", "REDUNDANCY", "LAYOUT", "SURVIVES", "OWNER", "VIEWERS", "CAPACITY", ""}};
  for (const Json& group : status.at("groups")) {
    const int parity_count = group.at("parity_count");
    const int fault_count = group.at("tolerable_faults");
    table.push_back({FormatField(group, "group"), FormatField(group, "redundancy"),
                     fmt::format("{}+{}", group.at("size").get<int>() - parity_count, parity_count),
                     fmt::format("{} more fault{}", fault_count, fault_count == 1 ? "" : "s"),
                     FormatField(group, "owner"), FormatField(group, "admitted_viewers"),
                     FormatField(group, "capacity_viewers"), DescribeGroup(group)});
  }
  for (const Json& group : status.value("unrestored_groups", Json::array())) {
    table.push_back(
        {group.dump(), "unavailable", "-", "-", "-", "-", "-", "no majority has answered since the loss of etcd"});
  }
  const char* warning = status.at("is_metadata_available") == true
                            ? ""
                            : "etcd is unavailable to this head-end: no owner, spare or title can change\n\n";
  return warning + FormatTable(std::move(table)) + FormatDamagedTitles(status);
}

std::string FormatNodes(const Json& status) {
  Table table = {{"NODE", "GROUP", "SLOT", "STATE", "PID", "MBIT/S", "STORED", ""}};
  for (const Json& node : status.at("nodes")) {
    const Json stored_bytes = node.value("stored_bytes", Json());
    table.push_back({FormatField(node, "name"), FormatField(node, "group"), FormatField(node, "slot"),
                     FormatField(node, "state"), FormatField(node, "pid"), FormatField(node, "egress_mbit"),
                     stored_bytes.is_null() ? "-" : FormatBytes(stored_bytes), DescribeActivity(node)});
  }
  return FormatTable(std::move(table));
}

// Returns nothing if each node has its own configuration file, since the table would repeat that of the nodes.
std::string FormatMachines(const Json& status) {
  const auto has_disk_name = [](const Json& node) { return !node.value("disk", Json()).is_null(); };
  if (std::ranges::none_of(status.at("nodes"), has_disk_name)) return "";
  Table table = {{"MACHINE", "STATE", "DISKS", "MBIT/S", "LINK", ""}};
  for (const Json& machine : status.at("machines")) {
    table.push_back({FormatField(machine, "name"), FormatField(machine, "state"), FormatField(machine, "node_count"),
                     FormatField(machine, "egress_mbit"), FormatField(machine, "link_mbit"),
                     DescribeActivity(machine)});
  }
  return FormatTable(std::move(table)) + "\n\n";
}

std::string FormatServers(const Json& status) {
  Table table = {{"SERVER", "STATE", "PID", "URL"}};
  for (const char* key : {"headends", "gateways", "workers", "metadata"}) {
    for (const Json& server : status.value(key, Json::array())) {
      table.push_back({FormatField(server, "name"), FormatField(server, "state"), FormatField(server, "pid"),
                       FormatField(server, "url")});
    }
  }
  return FormatTable(std::move(table));
}

struct StatusCommand {
  static void Run(CommandContext& context) {
    const auto directory = context.FindLocalCluster();
    ClientSession& session = context.OpenSessionUnchecked(Role::kAdmin);
    const Json status = directory ? GetLocalStatus(*directory, session) : session.CallApi({.target = "/v1/status"});
    context.PrintResult(status, fmt::format("{}\n\n{}{}\n\n{}", FormatGroups(status), FormatMachines(status),
                                            FormatNodes(status), FormatServers(status)));
  }
};

struct DashboardCommand {
  static void Run(CommandContext& context) {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const ClientConfig config = context.LoadConfig();
    for (const std::string& headend : config.headends) {
      if (!session.SendHttpRequest(headend, {.target = "/healthz"}, 2s)) continue;
      // A browser does not send the fragment, so the token stays out of access logs.
      const std::string url = JoinUrl(headend, "/#token=" + session.GetToken());
      return context.PrintResult({{"url", url}}, url);
    }
    ThrowError("no head-end answers at {}", fmt::join(config.headends, ", "));
  }
};

}  // namespace

void AddStatusCommands(CLI::App& app, CommandContext& context) {
  AddCommand<StatusCommand>(app, context, "status", "Show the groups, nodes and head-ends");
  AddCommand<DashboardCommand>(app, context, "dashboard", "Print the dashboard's URL, with the administrator token");
}

}  // namespace stripecast
