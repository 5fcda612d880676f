#pragma once

#include <atomic>
#include <vector>

#include "cli/config/config_file.h"
#include "cli/config/daemon_config.h"
#include "node/node_options.h"

namespace stripecast {

// The contents of a machine's configuration file, or of the file of a single node.
struct MachineConfig {
  std::vector<NodeOptions> nodes;  // One for each disk, in the file's order.
  DaemonOptions daemon;
  std::string runtime_directory = "/run/stripecast";
};

// Reads a file with [[disks]] as a machine's, and any other as that of one node. Throws if it is invalid.
MachineConfig ReadMachineConfig(const toml::table& table);

// Returns the node of the disk `disk_name`, which is empty for the file of a single node. Throws if there is none.
const NodeOptions& SelectNode(const MachineConfig& config, const std::string& disk_name);

// Maps the clock of MachineLink from a file in `runtime_directory`, for the rest of the process.
std::atomic<int64_t>& MapLinkClock(const std::filesystem::path& runtime_directory, const std::string& machine);

}  // namespace stripecast
