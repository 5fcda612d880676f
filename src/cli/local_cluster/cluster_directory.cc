#include "cli/local_cluster/cluster_directory.h"

#include <nlohmann/json.hpp>

#include "base/exceptions.h"
#include "cli/config/config_file.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

uint32_t CountProcesses(const ClusterTopology& topology, ProcessKind kind) {
  const uint32_t node_count = topology.CountSlots() + topology.spare_count;
  const std::array counts = {topology.etcd_member_count, topology.headend_count, node_count, topology.gateway_count,
                             topology.worker_count};
  return counts[std::to_underlying(kind)];
}

std::vector<std::string> MakeCommand(ProcessKind kind, const std::string& config_file) {
  if (kind == ProcessKind::kEtcd) return {"etcd", "--config-file", config_file};
  const auto program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  if (kind == ProcessKind::kWorker) return {program_directory / "stripecast", "worker", config_file};
  return {program_directory / ("stripecast-" + GetKindName(kind)), "--config", config_file};
}

}  // namespace

std::string GetKindName(ProcessKind kind) {
  return std::array{"etcd", "headend", "node", "gateway", "worker"}[std::to_underlying(kind)];
}

ClusterDirectory ClusterDirectory::Open(const std::filesystem::path& path) {
  ClusterDirectory directory(path);
  if (!directory.HasCluster()) {
    ThrowError("{0} is not a cluster directory; create one with `stripecast cluster up {0}`", path.string());
  }
  return directory;
}

ClusterDirectory::ClusterDirectory(const std::filesystem::path& path)
    : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))) {
  if (HasCluster()) topology_ = ReadConfigFile<ClusterTopology>(GetTopologyFile());
}

void ClusterDirectory::SaveTopology(ClusterTopology topology) {
  toml::table table;
  topology.VisitFields([&]<typename Field>(std::string_view key, const Field& field, auto... /*bounds*/) {
    if constexpr (std::is_arithmetic_v<Field>) {
      table.insert(key, field);
    } else {
      toml::array array;
      array.insert(array.end(), field.begin(), field.end());
      table.insert(key, std::move(array));
    }
  });
  WriteTomlFile(GetTopologyFile(), table);
  topology_ = std::move(topology);
}

std::vector<BackgroundProcess> ClusterDirectory::ListProcesses(ProcessKind kind) const {
  std::vector<BackgroundProcess> processes;
  for (uint32_t index = 0; index < CountProcesses(topology_, kind); ++index) {
    const std::string name = fmt::format("{}-{}", GetKindName(kind), index);
    processes.push_back({.name = name,
                         .command = MakeCommand(kind, GetConfigFile(kind, name)),
                         .lock_file = path_ / "run" / (name + ".lock"),
                         .log_file = path_ / "logs" / (name + ".log")});
    if (const auto location = LocateDisk(kind, name)) processes.back().command.push_back("--disk=" + location->disk);
  }
  return processes;
}

bool ClusterDirectory::IsAnyRunning() const {
  const auto kinds = {ProcessKind::kEtcd, ProcessKind::kHeadend, ProcessKind::kNode, ProcessKind::kGateway,
                      ProcessKind::kWorker};
  return std::ranges::any_of(
      kinds, [&](ProcessKind kind) { return std::ranges::any_of(ListProcesses(kind), &BackgroundProcess::IsRunning); });
}

std::filesystem::path ClusterDirectory::GetConfigFile(ProcessKind kind, const std::string& name) const {
  const auto location = LocateDisk(kind, name);
  return path_ / "config" / ((location ? location->machine : name) + (kind == ProcessKind::kEtcd ? ".json" : ".toml"));
}

std::optional<DiskLocation> ClusterDirectory::LocateDisk(ProcessKind kind, const std::string& name) const {
  if (kind != ProcessKind::kNode || topology_.disks_per_machine == 1) return std::nullopt;
  const size_t node_index = std::stoul(name.substr(name.rfind('-') + 1));
  const size_t disk_index = node_index % topology_.disks_per_machine;
  return DiskLocation{fmt::format("machine-{}", node_index / topology_.disks_per_machine),
                      fmt::format("disk{}", disk_index), disk_index};
}

std::string ClusterDirectory::ReadUrl(ProcessKind kind, const std::string& name) const {
  const auto config_file = GetConfigFile(kind, name);
  if (kind == ProcessKind::kEtcd) return nlohmann::json::parse(ReadSmallFile(config_file)).at("listen-client-urls");
  const toml::table config = ReadTomlFile(config_file);
  if (const auto location = LocateDisk(kind, name))
    return MakeUrl(config["disks"][location->index]["http_listen"].value_or(""));
  return MakeUrl(config[kind == ProcessKind::kGateway ? "listen" : "http_listen"].value_or(""));
}

std::string ClusterDirectory::MakeUrl(const std::string& address) const {
  return (topology_.has_tls ? "https://" : "http://") + address;
}

}  // namespace stripecast
