#include "cli/commands/command_context.h"

#include "cli/commands/text_format.h"
#include "cli/config/addresses.h"

namespace stripecast {
namespace {

constexpr const char* kDefaultConfigFile = "/etc/stripecast/client.toml";

std::string GetEnvironmentVariable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

}  // namespace

CommandContext::CommandContext(CLI::App& app) {
  const auto add_option = [&](const char* name, auto& variable, const char* type_name, const char* description) {
    return app.add_option(name, variable, description)->type_name(type_name)->group("Connection options");
  };
  app.add_flag("--json", is_json_, "Print JSON instead of text");
  auto* cluster = add_option("--cluster", cluster_directory_, "DIRECTORY", "A local cluster [$STRIPECAST_CLUSTER]");
  add_option("--config", config_file_, "FILE", "A client configuration [/etc/stripecast/client.toml]")
      ->excludes(cluster);
  add_option("--headend", overrides_.headends, "URL", "A head-end; repeat for failover")->allow_extra_args(false);
  add_option("--gateway", overrides_.gateway, "URL", "The gateway, for `url`");
  add_option("--token-file", overrides_.token_file, "FILE", "A file with a role token [$STRIPECAST_TOKEN]");
  add_option("--key-file", overrides_.key_file, "FILE", "The cluster's key file");
  add_option("--ca-file", overrides_.tls.ca_file, "FILE", "The authority that signed the servers' certificates");
  add_option("--tls", overrides_.tls.mode, "MODE", "`auto` uses TLS except on loopback")
      ->check(CLI::IsMember({"auto", "always", "off"}));
  overrides_.token = GetEnvironmentVariable("STRIPECAST_TOKEN");
}

void CommandContext::PrintResult(const Json& value, std::string_view text) const {
  if (is_json_) {
    PrintLine(value.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
  } else if (!text.empty()) {
    PrintLine(text);
  }
}

void CommandContext::SelectLocalCluster(const ClusterDirectory& directory) {
  cluster_directory_ = directory.path();
  overrides_ = {.tls = {.mode = ""}};
}

std::optional<ClusterDirectory> CommandContext::FindLocalCluster() const {
  std::string path = cluster_directory_;
  if (path.empty() && config_file_.empty() && overrides_.headends.empty()) {
    path = GetEnvironmentVariable("STRIPECAST_CLUSTER");
  }
  return path.empty() ? std::nullopt : std::optional(ClusterDirectory::Open(path));
}

ClientConfig CommandContext::LoadConfig() const {
  ClientConfig config;
  if (const auto directory = FindLocalCluster()) {
    config = ClientConfig::ReadFile(directory->GetClientConfigFile());
  } else if (!config_file_.empty()) {
    config = ClientConfig::ReadFile(config_file_);
  } else if (overrides_.headends.empty() && access(kDefaultConfigFile, F_OK) == 0) {
    config = ClientConfig::ReadFile(kDefaultConfigFile);
  }
  const auto apply_override = [](auto& field, const auto& value) {
    if (!value.empty()) field = value;
  };
  apply_override(config.headends, overrides_.headends);
  apply_override(config.gateway, overrides_.gateway);
  apply_override(config.token_file, overrides_.token_file);
  apply_override(config.key_file, overrides_.key_file);
  apply_override(config.tls.ca_file, overrides_.tls.ca_file);
  // "auto" would connect to such a URL without TLS.
  const auto is_loopback_https = [](const auto& url) { return url.starts_with("https://") && IsLoopbackAddress(url); };
  if (config.tls.mode == "auto" && std::ranges::any_of(config.headends, is_loopback_https)) config.tls.mode = "always";
  apply_override(config.tls.mode, overrides_.tls.mode);
  if (overrides_.token_file.empty()) config.token = overrides_.token;
  return config;
}

ClientSession& CommandContext::OpenSession(Role role) {
  const auto directory = FindLocalCluster();
  if (directory && !directory->IsAnyRunning()) {
    ThrowError("the cluster is not running; start it with `stripecast cluster up {}`", directory->path().string());
  }
  return OpenSessionUnchecked(role);
}

ClientSession& CommandContext::OpenSessionUnchecked(Role role) {
  const ClientConfig config = LoadConfig();
  if (config.headends.empty()) {
    ThrowError(
        "no cluster is selected: pass --cluster DIRECTORY, --config FILE or --headend URL, or set STRIPECAST_CLUSTER");
  }
  session_.reset();  // Only one event loop at a time can handle a signal.
  session_ = std::make_unique<ClientSession>(config, role);
  return *session_;
}

}  // namespace stripecast
