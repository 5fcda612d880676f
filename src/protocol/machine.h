#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/membership.pb.h"

namespace stripecast {

// A node without a machine's configuration file counts as a machine of its own.
inline const std::string& GetMachineName(const proto::NodeProperties& node) {
  return node.machine().empty() ? node.name() : node.machine();
}

// Returns how a message identifies a disk. `machine` and `disk` are empty for a node with its own configuration file.
inline std::string DescribeDisk(std::string_view machine, std::string_view disk, std::string_view data_directory) {
  if (machine.empty()) return fmt::format("the disk at {}", data_directory);
  return fmt::format("disk {} of machine {} ({})", disk, machine, data_directory);
}

constexpr std::string_view kFailedDiskRemedy = "replace the disk, mount the new one at that path and restart its node";

}  // namespace stripecast
