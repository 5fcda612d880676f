#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/local_cluster/process.h"

namespace stripecast {

// The contents of cluster.toml.
struct ClusterTopology {
  uint32_t group_count = 1;
  uint32_t group_size = 8;  // Both are for new groups.
  uint32_t parity_count = 1;
  // The groups from before the last change of those two, which group_count includes, and their nodes.
  uint32_t earlier_group_count = 0;
  uint32_t earlier_node_count = 0;
  uint32_t spare_count = 1;
  uint32_t disks_per_machine = 1;  // With 1, each node has its own configuration file.
  uint32_t headend_count = 1;
  uint32_t gateway_count = 1;
  uint32_t worker_count = 0;
  uint32_t etcd_member_count = 1;
  bool has_tls = false;
  uint32_t formed_group_count = 0;    // Keeps a restart from forming again a group that an operator has removed.
  std::vector<std::string> settings;  // "KIND.KEY=VALUE"; a later one overrides an earlier one.

  [[nodiscard]] uint32_t CountSlots() const {
    return earlier_node_count + ((group_count - earlier_group_count) * group_size);
  }

  void VisitFields(auto&& visit) {
    visit("groups", group_count);
    visit("group_size", group_size);
    visit("parity_count", parity_count);
    visit("earlier_groups", earlier_group_count);
    visit("earlier_nodes", earlier_node_count);
    visit("spares", spare_count);
    visit("disks_per_machine", disks_per_machine, 1);
    visit("headends", headend_count);
    visit("gateways", gateway_count);
    visit("workers", worker_count);
    visit("metadata_members", etcd_member_count);
    visit("tls", has_tls);
    visit("formed_groups", formed_group_count);
    visit("settings", settings);
  }
};

enum class ProcessKind : uint8_t { kEtcd, kHeadend, kNode, kGateway, kWorker };

std::string GetKindName(ProcessKind kind);

// The table of a node in its machine's configuration file.
struct DiskLocation {
  std::string machine;
  std::string disk;
  size_t index = 0;
};

// The files of a cluster on one machine; docs/cli.md lists them.
class ClusterDirectory {
 public:
  // Throws unless `path` holds a cluster.
  static ClusterDirectory Open(const std::filesystem::path& path);
  // Has the default topology unless `path` holds a cluster.
  explicit ClusterDirectory(const std::filesystem::path& path);

  [[nodiscard]] bool HasCluster() const { return std::filesystem::exists(GetTopologyFile()); }
  void SaveTopology(ClusterTopology topology);
  [[nodiscard]] std::vector<BackgroundProcess> ListProcesses(ProcessKind kind) const;
  [[nodiscard]] bool IsAnyRunning() const;

  [[nodiscard]] const ClusterTopology& topology() const { return topology_; }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path GetTopologyFile() const { return path_ / "cluster.toml"; }
  [[nodiscard]] std::filesystem::path GetClientConfigFile() const { return path_ / "config" / "client.toml"; }
  // Nodes share the file of their machine, if they have one.
  [[nodiscard]] std::filesystem::path GetConfigFile(ProcessKind kind, const std::string& name) const;
  // Returns nullopt for a process with its own configuration file.
  [[nodiscard]] std::optional<DiskLocation> LocateDisk(ProcessKind kind, const std::string& name) const;
  // Returns the URL of the HTTP server of a configured process.
  [[nodiscard]] std::string ReadUrl(ProcessKind kind, const std::string& name) const;
  [[nodiscard]] std::string MakeUrl(const std::string& address) const;

 private:
  std::filesystem::path path_;
  ClusterTopology topology_;
};

}  // namespace stripecast
