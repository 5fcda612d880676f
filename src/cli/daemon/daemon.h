#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cli/config/config_file.h"
#include "cli/config/daemon_config.h"
#include "cli/config/exceptions.h"
#include "protocol/key_ring.h"

namespace stripecast {

// The process around a server: its runtime, its signals, and keys that follow the key file.
class Daemon {
 public:
  Daemon(const DaemonOptions& options, KeyScope key_scope);

  [[nodiscard]] SystemRuntime& GetSystem() { return *system_; }
  [[nodiscard]] Runtime GetRuntime() { return system_->GetRuntime(); }
  [[nodiscard]] const TlsOptions& GetTlsOptions() const { return tls_; }
  [[nodiscard]] const KeyRing& GetKeys() const { return keys_; }
  // Returns "http" or "https", as a client of `address` has to use.
  [[nodiscard]] std::string GetUrlScheme(std::string_view address) const;

  // Runs the event loop until SIGTERM or SIGINT, or until a fatal error, which it throws.
  void RunUntilStopped();
  [[nodiscard]] Callback<Error> MakeFatalErrorHandler();

 private:
  void ReloadKeyFile();
  void ApplyKeys(Result<KeyRing> keys);

  TlsOptions tls_;
  std::string key_file_;
  KeyRing keys_;
  bool is_key_file_valid_ = true;
  std::unique_ptr<SystemRuntime> system_;
  std::unique_ptr<Timer> reload_timer_;
  std::optional<Error> fatal_error_;
};

// For the daemons that send to viewers.
void WarnUnlessBbrIsAvailable();

// The main function of a daemon: parses the command line and calls `run` with the configuration file, whose directory
// becomes the working directory. Returns the exit status.
int RunDaemonMain(int argc, char** argv, const std::string& description,
                  const std::function<void(const toml::table& config, bool is_check_only)>& run);

// As above, with the file read into ServerOptions. `serve` starts the server and calls Daemon::RunUntilStopped.
template <typename ServerOptions>
int RunDaemonMain(int argc, char** argv, const std::string& description, void (*serve)(Daemon&, ServerOptions),
                  KeyScope key_scope = KeyScope::kCluster) {
  return RunDaemonMain(argc, argv, description, [serve, key_scope](const toml::table& table, bool is_check_only) {
    DaemonConfig<ServerOptions> config;
    if (key_scope == KeyScope::kGateway) config.daemon.key_file = "gateway-keys.json";
    TableReader::ReadTable(table, config);
    if (is_check_only) return;
    Daemon daemon(config.daemon, key_scope);
    serve(daemon, std::move(config.server));
  });
}

}  // namespace stripecast
