#include "cli/local_cluster/local_status.h"

#include "cli/config/files.h"

namespace stripecast {
namespace {

constexpr Duration kStatusTimeout = 5s;

Result<Json> FetchStatus(const ClusterDirectory& directory, ClientSession& session) {
  if (std::ranges::none_of(directory.ListProcesses(ProcessKind::kHeadend), &BackgroundProcess::IsRunning)) {
    return MakeError(ErrorCode::kUnavailable, "no head-end is running");
  }
  return session.TryCallApi({.target = "/v1/status", .timeout = kStatusTimeout});
}

// Returns the entry called `name`. A node that has replaced its disk has one for each disk; the one with a slot wins.
Json FindEntry(const Json& entries, const std::string& name) {
  Json found = Json::object();
  for (const Json& entry : entries) {
    if (entry.at("name") == name && found.value("slot", Json()).is_null()) found = entry;
  }
  return found;
}

Json DescribeProcesses(const ClusterDirectory& directory, ProcessKind kind, const Json& reported_entries) {
  Json entries = Json::array();
  for (const BackgroundProcess& process : directory.ListProcesses(kind)) {
    Json entry = FindEntry(reported_entries, process.name);
    entry["name"] = process.name;
    const auto process_id = process.FindProcessId();
    if (!process_id) {
      entry["state"] = "down";
    } else if (entry["pid"] != *process_id) {
      entry["state"] = "running";
    }
    entry["pid"] = process_id ? Json(*process_id) : Json();
    if (kind == ProcessKind::kNode) {
      entry["data_directory"] = directory.path() / "data" / process.name;
      entry.emplace("group", nullptr);
      entry.emplace("slot", nullptr);
    }
    if (kind != ProcessKind::kWorker) entry["url"] = directory.ReadUrl(kind, process.name);
    entries.push_back(std::move(entry));
  }
  return entries;
}

void SaveAssignments(const std::filesystem::path& file, const Json& nodes) {
  Json assignments = Json::array();
  for (const Json& node : nodes) {
    assignments.push_back({{"name", node.at("name")}, {"group", node.at("group")}, {"slot", node.at("slot")}});
  }
  const std::string text = assignments.dump();
  if (!std::filesystem::exists(file) || ReadSmallFile(file) != text) WriteFileAtomically(file, text);
}

}  // namespace

Json GetLocalStatus(const ClusterDirectory& directory, ClientSession& session) {
  const auto assignments_file = directory.path() / "run" / "assignments.json";
  Json status;
  if (auto reported = FetchStatus(directory, session)) {
    status = std::move(*reported);
    SaveAssignments(assignments_file, status.at("nodes"));
  } else {
    status = {{"headend_error", reported.error().message}, {"groups", Json::array()}};
    if (std::filesystem::exists(assignments_file)) status["nodes"] = Json::parse(ReadSmallFile(assignments_file));
  }
  status["metadata"] = DescribeProcesses(directory, ProcessKind::kEtcd, {});
  status["headends"] = DescribeProcesses(directory, ProcessKind::kHeadend, status["headends"]);
  status["nodes"] = DescribeProcesses(directory, ProcessKind::kNode, status["nodes"]);
  status["gateways"] = DescribeProcesses(directory, ProcessKind::kGateway, {});
  if (directory.topology().worker_count > 0) status["workers"] = DescribeProcesses(directory, ProcessKind::kWorker, {});
  return status;
}

}  // namespace stripecast
