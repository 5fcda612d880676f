#pragma once

#include <CLI/App.hpp>
#include <memory>
#include <optional>

#include "cli/local_cluster/cluster_directory.h"
#include "cli/session/client_session.h"

namespace stripecast {

// The options that all commands share, and the cluster that they select.
class CommandContext {
 public:
  // Adds the options to `app`. They are accepted before and after the command's name.
  explicit CommandContext(CLI::App& app);

  [[nodiscard]] bool is_json() const { return is_json_; }
  // Prints `value` under --json, and otherwise the line `text`, unless that is empty.
  void PrintResult(const Json& value, std::string_view text) const;

  // Ignores the connection options from now on.
  void SelectLocalCluster(const ClusterDirectory& directory);
  // Returns nullopt if the options select a remote cluster.
  [[nodiscard]] std::optional<ClusterDirectory> FindLocalCluster() const;
  // Returns the selected configuration file's settings, overridden by flags and the environment.
  [[nodiscard]] ClientConfig LoadConfig() const;
  // Call at most once. `role` is the least role that the command needs.
  ClientSession& OpenSession(Role role);
  // As above, also for a local cluster whose head-ends are not running.
  ClientSession& OpenSessionUnchecked(Role role);

  bool has_run_command = false;

 private:
  bool is_json_ = false;
  std::string cluster_directory_;
  std::string config_file_;
  ClientConfig overrides_{.tls = {.mode = ""}};
  std::unique_ptr<ClientSession> session_;
};

}  // namespace stripecast
