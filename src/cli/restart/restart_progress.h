#pragma once

#include <filesystem>

#include "cli/restart/restart_plan.h"

namespace stripecast {

// What a rolling restart stores after each step, so that a later run can continue it. Both methods throw.
struct RestartProgress {
  static RestartProgress ReadFile(const std::filesystem::path& path);
  void WriteFile(const std::filesystem::path& path) const;

  std::set<std::string> headends;  // The client's addresses of the cluster.
  std::set<std::string> completed_machines;
  std::string current_machine;  // Its command may have run. Empty between two machines.
  InstanceIds previous_ids;     // Of that machine's processes.
};

}  // namespace stripecast
