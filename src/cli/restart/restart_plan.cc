#include "cli/restart/restart_plan.h"

#include <algorithm>

#include "base/exceptions.h"
#include "base/quote.h"
#include "protocol/address.h"

namespace stripecast {
namespace {

using nlohmann::json;

std::string GetText(const json& entry, const char* key) {
  return entry.contains(key) && entry.at(key).is_string() ? entry.at(key).get<std::string>() : "";
}

// Servers choose these names. The operator's command may pass them to a remote shell, or to a program with options.
void CheckName(const std::string& name, const std::string& kind) {
  if (ValidateServerName(name) && !name.starts_with('-')) return;
  ThrowError(
      "cannot pass {}, the name or machine of a {}, to a command: expected letters, digits and non-leading '-', "
      "'_' or '.'; correct its configuration",
      QuoteText(name), kind);
}

ServerProcess ParseProcess(const std::string& kind, const json& entry) {
  ServerProcess process{kind, GetText(entry, "name"), GetText(entry, "machine"), GetText(entry, "instance_id"),
                        GetText(entry, "state")};
  if (process.machine.empty()) process.machine = process.name;
  if (process.state == "down") process.instance_id.clear();
  if (kind == "node" && !entry.at("group").is_null()) process.group = entry.at("group").get<uint32_t>();
  CheckName(process.name, kind);
  CheckName(process.machine, kind);
  return process;
}

// A node without a slot may stay down, as after its replacement.
bool IsNeeded(const ServerProcess& process) { return process.kind != "node" || process.group; }

std::string DescribeFault(const ServerProcess& process) {
  if (process.group && process.state != "active") {
    return fmt::format("group {} lacks full redundancy, because node {} on machine {} is {}", *process.group,
                       process.name, process.machine, process.state);
  }
  if (!IsNeeded(process) || !process.instance_id.empty()) return "";
  return fmt::format("{} is {}", process.GetLabel(), process.state == "down" ? "down" : "starting");
}

std::string FindClusterBlocker(const json& status) {
  if (!status.at("is_metadata_available")) return "etcd is unavailable";
  if (!status.at("unrestored_groups").empty())
    return fmt::format("group {} is not restored", status.at("unrestored_groups").front().dump());
  for (const json& group : status.at("groups")) {
    if (!group.at("is_admitting")) return fmt::format("group {} admits no viewers", group.at("group").dump());
    if (group.at("has_stale_address"))
      return fmt::format("group {} lacks the new address of a node", group.at("group").dump());
  }
  return "";
}

int GetRank(const RestartStep& step) {
  if (!step.JoinNames("head-end").empty()) return 0;
  if (step.JoinNames("node").empty()) return 3;
  return step.HasSlots() ? 2 : 1;
}

void CheckSlotsAreInDistinctGroups(const RestartStep& step) {
  std::set<uint32_t> groups;
  for (const ServerProcess& process : step.processes) {
    if (!process.group || groups.insert(*process.group).second) continue;
    ThrowError("cannot restart machine {}: it holds two slots of group {}; run `stripecast nodes replace {}` first",
               step.machine, *process.group, process.name);
  }
}

}  // namespace

std::string RestartStep::JoinNames(std::string_view kind) const {
  std::string names;
  for (const ServerProcess& process : processes) {
    if (process.kind == kind) names += (names.empty() ? "" : " ") + process.name;
  }
  return names;
}

bool RestartStep::HasSlots() const {
  return std::ranges::any_of(processes, [](const ServerProcess& process) { return process.group.has_value(); });
}

RestartPlan::RestartPlan(const json& status, std::string interrupted_machine, InstanceIds interrupted_ids)
    : interrupted_machine_(std::move(interrupted_machine)),
      interrupted_ids_(std::move(interrupted_ids)),
      cluster_blocker_(FindClusterBlocker(status)) {
  for (const auto& [kind, key] : {std::pair{"head-end", "headends"}, {"node", "nodes"}, {"gateway", "gateways"}}) {
    for (const json& entry : status.at(key)) {
      ServerProcess& process = processes_.emplace_back(ParseProcess(kind, entry));
      // A head-end that has started since a gateway's last heartbeat does not know that gateway's machine.
      if (interrupted_ids_.contains(process.GetLabel())) process.machine = interrupted_machine_;
    }
  }
}

std::vector<RestartStep> RestartPlan::ListSteps(const std::set<std::string>& completed_machines) const {
  std::map<std::string, std::vector<ServerProcess>> machines;
  for (const ServerProcess& process : processes_) machines[process.machine].push_back(process);
  std::vector<RestartStep> steps;
  for (auto& [machine, processes] : machines) {
    RestartStep step{machine, std::move(processes)};
    if (completed_machines.contains(machine) || GetExpectedIds(step).empty()) continue;
    CheckSlotsAreInDistinctGroups(step);
    steps.push_back(std::move(step));
  }
  std::ranges::stable_sort(
      steps, {}, [this](const RestartStep& step) { return step.machine == interrupted_machine_ ? -1 : GetRank(step); });
  return steps;
}

std::string RestartPlan::FindBlocker() const {
  for (const ServerProcess& process : processes_) {
    if (process.machine == interrupted_machine_) continue;
    if (std::string fault = DescribeFault(process); !fault.empty()) return fault;
  }
  return cluster_blocker_;
}

InstanceIds RestartPlan::GetExpectedIds(const RestartStep& step) const {
  InstanceIds ids;
  for (const ServerProcess& process : step.processes) {
    const std::string label = process.GetLabel();
    // A process that does not answer may only be cut off, and then returns with its earlier id.
    if (process.instance_id.empty() && interrupted_ids_.contains(label)) {
      ids[label] = interrupted_ids_.at(label);
    } else if (!process.instance_id.empty() || IsNeeded(process)) {
      ids[label] = process.instance_id;
    }
  }
  return ids;
}

InstanceIds RestartPlan::GetRunningIds() const {
  InstanceIds ids;
  for (const ServerProcess& process : processes_) {
    if (!process.instance_id.empty()) ids[process.GetLabel()] = process.instance_id;
  }
  return ids;
}

std::string RestartPlan::FindPendingProcess(const InstanceIds& previous_ids) const {
  for (const ServerProcess& process : processes_) {
    const auto previous = previous_ids.find(process.GetLabel());
    if (previous == previous_ids.end()) continue;
    if (process.instance_id.empty()) return process.GetLabel() + " is down";
    if (process.instance_id == previous->second) return process.GetLabel() + " has not restarted";
  }
  return "";
}

}  // namespace stripecast
