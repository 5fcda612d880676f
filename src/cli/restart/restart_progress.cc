#include "cli/restart/restart_progress.h"

#include "base/exceptions.h"
#include "cli/config/files.h"

namespace stripecast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestartProgress, headends, completed_machines, current_machine, previous_ids)

RestartProgress RestartProgress::ReadFile(const std::filesystem::path& path) {
  try {
    return nlohmann::json::parse(ReadSmallFile(path));
  } catch (const nlohmann::json::exception& error) {
    ThrowError("{} is not the state file of a restart: {}", path.string(), error.what());
  }
}

void RestartProgress::WriteFile(const std::filesystem::path& path) const {
  WriteFileAtomically(path, nlohmann::json(*this).dump(1) + "\n");
}

}  // namespace stripecast
