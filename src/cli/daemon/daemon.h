#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "auth/key_ring.h"
#include "base/exceptions.h"
#include "cli/config/config_file.h"
#include "cli/config/daemon_config.h"
#include "protocol/address.h"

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

// Prefixes the relative paths of keys and certificates with `directory`. Unlike the working directory, it keeps its
// symbolic links, so each reload follows them again.
void ResolveReloadedPaths(const std::filesystem::path& directory, DaemonOptions& options);
void ResolveReloadedPath(const std::filesystem::path& directory, std::string& path);
void CheckRequiredKey(std::string_view key, bool is_empty);
// Returns the host of the listening `address`, or that of `main_address` if `address` is a wildcard.
std::string ChooseAdvertisedHost(const std::string& address, const std::string& main_address);

// Returns no host for a gateway, whose clients know it by any name and may trust other authorities.
std::vector<std::string> ListAdvertisedHosts(const auto& options) {
  std::vector<std::string> hosts;
  if constexpr (requires { options.advertise_host; }) {
    hosts.push_back(GetAddressHost(AdvertiseAddress(options.listen, options.advertise_host)));
  }
  if constexpr (requires { options.viewer_advertise_host; }) {
    const auto& host = options.viewer_advertise_host.empty() ? options.advertise_host : options.viewer_advertise_host;
    hosts.push_back(GetAddressHost(AdvertiseAddress(options.viewer_listen, host)));
  }
  return hosts;
}

using DaemonRunner =
    std::function<void(const toml::table& config, const std::filesystem::path& directory, bool is_check_only)>;

// The main function of a daemon: parses the command line and calls `run` with the configuration file, whose directory
// becomes the working directory. `disk_name`, unless it is null, receives the option --disk. Returns the exit status.
int RunDaemonMain(int argc, char** argv, const std::string& description, const DaemonRunner& run,
                  std::string* disk_name = nullptr);

// `complete_options` fills in the defaults that depend on other keys, and throws if the options are invalid together.
// `serve` starts the server and calls Daemon::RunUntilStopped.
template <typename ServerOptions>
void RunDaemon(DaemonConfig<ServerOptions> config, const std::filesystem::path& directory,
               void (*complete_options)(ServerOptions&), void (*serve)(Daemon&, ServerOptions), KeyScope key_scope) {
  ResolveReloadedPaths(directory, config.daemon);
  config.daemon.tls.advertised_hosts = ListAdvertisedHosts(config.server);
  Daemon daemon(config.daemon, key_scope);
  complete_options(config.server);
  serve(daemon, std::move(config.server));
}

// The main function of a daemon whose file is read into ServerOptions.
template <typename ServerOptions>
int RunDaemonMain(int argc, char** argv, const std::string& description, void (*complete_options)(ServerOptions&),
                  void (*serve)(Daemon&, ServerOptions), KeyScope key_scope = KeyScope::kCluster) {
  const auto run = [=](const toml::table& table, const std::filesystem::path& directory, bool is_check_only) {
    DaemonConfig<ServerOptions> config;
    if (key_scope == KeyScope::kGateway) config.daemon.key_file = "gateway-keys.json";
    TableReader::ReadTable(table, config);
    if (is_check_only) return complete_options(config.server);
    RunDaemon(std::move(config), directory, complete_options, serve, key_scope);
  };
  return RunDaemonMain(argc, argv, description, run);
}

}  // namespace stripecast
