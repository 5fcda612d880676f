#include "cli/daemon/daemon.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/config/addresses.h"
#include "cli/config/files.h"
#include "cli/daemon/json_log.h"

namespace stripecast {
namespace {

constexpr Duration kKeyReloadInterval = 1s;

void EnableCrashStackTraces(const char* program_path) {
  absl::InitializeSymbolizer(program_path);
  absl::InstallFailureSignalHandler({.call_previous_handler = true});
  std::signal(SIGTERM, SIG_DFL);  // Abseil counts it as a crash.
}

}  // namespace

Daemon::Daemon(const DaemonOptions& options, KeyScope key_scope)
    : tls_(options.tls),
      key_file_(options.key_file),
      keys_(ReadKeyFile(key_file_, key_scope)),
      system_(GetValueOrThrow(SystemRuntime::Create(options.tls))),
      reload_timer_(GetRuntime().loop.CreateTimer([this] { ReloadKeyFile(); })) {
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  reload_timer_->StartAfter(kKeyReloadInterval);
  system_->HandleSignal(
      SIGHUP, [] { spdlog::info("SIGHUP has no effect: keys and certificates are reloaded when their files change"); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    system_->HandleSignal(signal_number, [this, signal_number] {
      spdlog::info("stopping on SIG{}", sigabbrev_np(signal_number));
      system_->Stop();
    });
  }
}

std::string Daemon::GetUrlScheme(std::string_view address) const {
  return tls_.mode == "off" || (tls_.mode == "auto" && IsLoopbackAddress(address)) ? "http" : "https";
}

void Daemon::RunUntilStopped() {
  spdlog::info("started version {} in cluster {}", STRIPECAST_VERSION, keys_.cluster_id);
  system_->Run();
  if (fatal_error_) ThrowError("{}", fatal_error_->message);
}

Callback<Error> Daemon::MakeFatalErrorHandler() {
  return [this](Error error) {
    fatal_error_ = std::move(error);
    system_->Stop();
  };
}

void Daemon::ReloadKeyFile() {
  auto keys = std::make_shared<Result<KeyRing>>();
  auto read_keys = [keys, path = key_file_, scope = keys_.scope] {
    *keys = CatchError([&] { return ReadKeyFile(path, scope); });
  };
  GetRuntime().loop.RunOnWorker(std::move(read_keys), [this, keys] {
    ApplyKeys(std::move(*keys));
    reload_timer_->StartAfter(kKeyReloadInterval);
  });
}

void Daemon::ApplyKeys(Result<KeyRing> keys) {
  if (keys && keys->cluster_id != keys_.cluster_id) {
    keys = MakeError(ErrorCode::kInvalidArgument, "{} belongs to cluster {}", key_file_, keys->cluster_id);
  }
  if (!keys && is_key_file_valid_) spdlog::error("keeping the previous keys: {}", keys.error().message);
  is_key_file_valid_ = keys.has_value();
  if (keys && keys->Serialize() != keys_.Serialize()) {
    keys_ = std::move(*keys);
    spdlog::info("reloaded the key file: {} keys, active key {}", keys_.keys.size(), keys_.active_key_id);
  }
}

void ResolveReloadedPaths(const std::filesystem::path& directory, DaemonOptions& options) {
  TlsOptions& tls = options.tls;
  for (std::string* path : {&options.key_file, &tls.ca_file, &tls.certificate_file, &tls.private_key_file}) {
    ResolveReloadedPath(directory, *path);
  }
}

void ResolveReloadedPath(const std::filesystem::path& directory, std::string& path) {
  if (!path.empty()) path = directory / path;
}

void CheckRequiredKey(std::string_view key, bool is_empty) {
  if (is_empty) ThrowError("the configuration lacks the required key {}", key);
}

std::string ChooseAdvertisedHost(const std::string& address, const std::string& main_address) {
  const std::string& source = IsWildcardAddress(address) ? main_address : address;
  return source.substr(0, source.rfind(':'));
}

void WarnUnlessBbrIsAvailable() {
  if (IsBbrAvailable()) return;
  spdlog::warn(
      "cannot select BBR, so packet loss slows distant viewers; load tcp_bbr and add bbr to "
      "net.ipv4.tcp_allowed_congestion_control");
}

int RunDaemonMain(int argc, char** argv, const std::string& description, const DaemonRunner& run,
                  std::string* disk_name) {
  ReserveStandardDescriptors();
  CLI::App app(description, program_invocation_short_name);
  std::string config_file;
  bool is_check_only = false;
  app.add_option("--config", config_file, "TOML configuration; its paths are relative to its directory")
      ->required()
      ->type_name("FILE");
  if (disk_name != nullptr)
    app.add_option("--disk", *disk_name, "The disk of a machine's file to serve")->type_name("NAME");
  app.add_flag("--check", is_check_only, "Check the file's keys and values, and exit");
  app.set_version_flag("--version", STRIPECAST_VERSION);
  CLI11_PARSE(app, argc, argv);

  InstallJsonLogger(app.get_name());
  EnableCrashStackTraces(argv[0]);
  std::signal(SIGPIPE, SIG_IGN);
  try {
    const toml::table config = ReadTomlFile(config_file);
    const std::filesystem::path directory = std::filesystem::absolute(config_file).parent_path();
    std::filesystem::current_path(directory);
    run(config, directory, is_check_only);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace stripecast
