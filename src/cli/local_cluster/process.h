#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace stripecast {

// A background process that outlives the CLI. It holds a POSIX lock on its lock file for as long as it runs, so a
// zombie or a reused process id is never mistaken for it.
struct BackgroundProcess {
  // Returns after the exec.
  void Start() const;
  // Returns nullopt if the process is not running.
  [[nodiscard]] std::optional<pid_t> FindProcessId() const;
  [[nodiscard]] bool IsRunning() const { return FindProcessId().has_value(); }
  [[nodiscard]] std::string ReadLastLogLine() const;

  std::string name;
  std::vector<std::string> command;
  std::filesystem::path lock_file;  // Its directory is the working directory.
  std::filesystem::path log_file;
};

// Sends SIGTERM, and SIGKILL after 10 s. Returns when all `processes` have ended.
void StopProcesses(std::span<const BackgroundProcess> processes);

}  // namespace stripecast
