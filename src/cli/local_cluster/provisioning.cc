#include "cli/local_cluster/provisioning.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/exceptions.h"
#include "base/sha256.h"
#include "cli/config/certificates.h"
#include "cli/config/config_file.h"
#include "cli/config/daemon_config.h"
#include "cli/config/files.h"
#include "cli/local_cluster/port_registry.h"
#include "cli/session/worker_config.h"
#include "erasure/group_layout.h"
#include "gateway/gateway.h"
#include "headend/headend_options.h"
#include "node/node_options.h"

namespace stripecast {
namespace {

// Paths start in config/ or run/, so that the cluster directory can be moved.
constexpr const char* kKeyFile = "../secrets/keys.json";
constexpr const char* kGatewayKeyFile = "../secrets/gateway-keys.json";
constexpr const char* kAuthorityFile = "../secrets/ca.crt";
constexpr const char* kCertificateFile = "../secrets/localhost.crt";
constexpr const char* kPrivateKeyFile = "../secrets/localhost.key";
constexpr int kCertificateValidityDays = 10 * 365;

// The keys that a setting may name.
struct SettingsSchema {
  DaemonConfig<HeadendOptions> headend;
  DaemonConfig<NodeOptions> node;
  DaemonConfig<GatewayOptions> gateway;
  WorkerConfig worker;

  void VisitFields(auto&& visit) {
    visit("headend", headend);
    visit("node", node);
    visit("gateway", gateway);
    visit("worker", worker);
  }
};

void MergeTable(toml::table& target, const toml::table& source) {
  for (const auto& [key, value] : source) {
    if (value.is_table() && target[key].is_table()) {
      MergeTable(*target[key].as_table(), *value.as_table());
    } else {
      target.insert_or_assign(key, value);
    }
  }
}

toml::table ParseSettings(const std::vector<std::string>& settings) {
  toml::table merged;
  for (const std::string& setting : settings) {
    const toml::table table = ParseToml(setting, "--set " + setting);
    SettingsSchema schema;
    TableReader::ReadTable(table, schema);
    MergeTable(merged, table);
  }
  return merged;
}

void CheckGrowth(const ClusterDirectory& directory, const ClusterTopology& requested) {
  const ClusterTopology& current = directory.topology();
  const auto check_field = [&]<typename Field>(std::string_view flag, Field ClusterTopology::* field, auto is_allowed) {
    if (!is_allowed(requested.*field, current.*field)) {
      ThrowError("cannot change {} of the existing cluster {} from {} to {}", flag, directory.path().string(),
                 current.*field, requested.*field);
    }
  };
  check_field("--groups", &ClusterTopology::group_count, std::greater_equal());
  check_field("--spares", &ClusterTopology::spare_count, std::greater_equal());
  check_field("--headends", &ClusterTopology::headend_count, std::equal_to());
  check_field("--gateways", &ClusterTopology::gateway_count, std::greater_equal());
  check_field("--workers", &ClusterTopology::worker_count, std::greater_equal());
  if (requested.group_count == current.group_count) {
    check_field("--group-size, without more --groups,", &ClusterTopology::group_size, std::equal_to());
    check_field("--parity-count, without more --groups,", &ClusterTopology::parity_count, std::equal_to());
  }
  check_field("--disks-per-machine", &ClusterTopology::disks_per_machine, std::equal_to());
  check_field("--metadata-members", &ClusterTopology::etcd_member_count, std::equal_to());
  check_field("--with-tls", &ClusterTopology::has_tls, std::equal_to());
}

void CheckMachineCount(const ClusterTopology& topology) {
  const uint32_t new_group_count = topology.group_count - topology.formed_group_count;
  if (new_group_count == 0 || new_group_count >= topology.disks_per_machine) return;
  ThrowError("--disks-per-machine {} needs --groups {} or more, because a group has at most one slot on each machine",
             topology.disks_per_machine, topology.formed_group_count + topology.disks_per_machine);
}

// Existing groups keep their layout. The head-ends get the new one for later uses of `groups add`.
void RecordLayoutChange(const ClusterTopology& current, ClusterTopology& requested) {
  if (requested.group_size == current.group_size && requested.parity_count == current.parity_count) return;
  requested.earlier_group_count = current.group_count;
  requested.earlier_node_count = current.CountSlots();
  requested.settings.push_back(fmt::format("headend.group_size={}", requested.group_size));
  requested.settings.push_back(fmt::format("headend.parity_count={}", requested.parity_count));
}

class ConfigWriter {
 public:
  ConfigWriter(const ClusterDirectory& directory, toml::table settings)
      : directory_(directory), topology_(directory.topology()), settings_(std::move(settings)) {}

  void WriteSecrets() const {
    if (!std::filesystem::exists(secrets_ / "keys.json")) {
      if (topology_.formed_group_count > 0) {
        ThrowError("{}/keys.json is missing; restore it from a backup", secrets_.string());
      }
      CreateSecretFile(secrets_ / "keys.json", KeyRing::Generate().Serialize());
    }
    WriteGatewayKeyFile(secrets_ / "keys.json");
    if (!std::filesystem::exists(secrets_ / "etcd-password")) {
      CreateSecretFile(secrets_ / "etcd-password", ComputeSha256(AsBytes(KeyRing::Generate().Serialize())));
    }
    if (!topology_.has_tls || std::filesystem::exists(secrets_ / "localhost.crt")) return;
    CreateCertificateAuthority(secrets_);
    IssueCertificate(secrets_, "localhost", {"127.0.0.1", "localhost"}, kCertificateValidityDays);
  }

  // Members reach each other through Unix sockets in run/, since etcd's peer protocol has no password.
  void WriteEtcdConfigs() const {
    const auto members = directory_.ListProcesses(ProcessKind::kEtcd);
    std::vector<std::string> peers;
    for (const BackgroundProcess& member : members) peers.push_back(fmt::format("{0}=unix://{0}:0", member.name));
    const int election_timeout_ms = members.size() == 1 ? 100 : 1000;  // It delays the start of a sole member too.
    for (const BackgroundProcess& member : members) {
      const auto config_file = directory_.GetConfigFile(ProcessKind::kEtcd, member.name);
      if (std::filesystem::exists(config_file)) continue;
      const std::string client_url = directory_.MakeUrl(ReserveAddress());
      const std::string peer_url = fmt::format("unix://{}:0", member.name);
      nlohmann::json config{{"name", member.name},
                            {"data-dir", "../data/" + member.name},
                            {"listen-client-urls", client_url},
                            {"advertise-client-urls", client_url},
                            {"listen-peer-urls", peer_url},
                            {"initial-advertise-peer-urls", peer_url},
                            {"initial-cluster", fmt::to_string(fmt::join(peers, ","))},
                            {"election-timeout", election_timeout_ms},
                            {"heartbeat-interval", election_timeout_ms / 5},
                            {"enable-grpc-gateway", true},
                            {"bcrypt-cost", 4},        // The password is 256 random bits.
                            {"snapshot-count", 1000},  // Bounds the Raft log in memory.
                            {"logger", "zap"}};
      if (topology_.has_tls) {
        config["client-transport-security"] = {{"cert-file", kCertificateFile}, {"key-file", kPrivateKeyFile}};
      }
      WriteFileAtomically(config_file, config.dump(2) + "\n");
    }
  }

  void WriteDaemonConfigs(ProcessKind kind) const {
    for (const BackgroundProcess& process : directory_.ListProcesses(kind)) {
      const auto config_file = directory_.GetConfigFile(kind, process.name);
      const toml::table previous = std::filesystem::exists(config_file) ? ReadTomlFile(config_file) : toml::table();
      toml::table config = previous.empty() ? MakeDaemonConfig(kind, process.name) : previous;
      toml::table& own_keys = GetOwnKeys(config, kind, process.name);
      if (const toml::table* settings = settings_[GetKindName(kind)].as_table()) MergeTable(config, *settings);
      // Also for the processes of a cluster that an earlier release has created.
      if (kind == ProcessKind::kGateway && !config.contains("metrics_listen"))
        config.insert("metrics_listen", ReserveAddress());
      if (kind == ProcessKind::kNode && !config.contains("unit_listen") && !own_keys.contains("unit_listen")) {
        const std::string address = ReserveAddress();
        own_keys.insert("unit_listen", address);
        if (!config.contains("public_url")) own_keys.insert("public_url", directory_.MakeUrl(address));
      }
      if (config == previous) continue;
      WriteTomlFile(config_file, config);
      if (process.IsRunning()) spdlog::warn("{} is running; its new settings apply at its next start", process.name);
    }
  }

  // Requires the configurations of all gateways. A running gateway lists an added one after its next start.
  void WriteFailoverUrls() const {
    if (topology_.gateway_count < 2 || settings_["gateway"]["failover_urls"]) return;
    for (const BackgroundProcess& gateway : directory_.ListProcesses(ProcessKind::kGateway)) {
      const auto config_file = directory_.GetConfigFile(ProcessKind::kGateway, gateway.name);
      toml::table config = ReadTomlFile(config_file);
      config.insert_or_assign("failover_urls", ListUrls(ProcessKind::kGateway));
      WriteTomlFile(config_file, config);
    }
  }

  void WriteClientConfig() const {
    toml::table config = MakeClientConfig();
    if (topology_.gateway_count > 0) config.insert("gateway", ListUrls(ProcessKind::kGateway).front());
    WriteTomlFile(directory_.GetClientConfigFile(), config);
  }

 private:
  [[nodiscard]] toml::table MakeClientConfig() const {
    toml::table config{{"headends", ListUrls(ProcessKind::kHeadend)}, {"key_file", kKeyFile}};
    if (topology_.has_tls) config.insert("tls", toml::table{{"mode", "always"}, {"ca_file", kAuthorityFile}});
    return config;
  }

  // Returns `config` itself, or for a node of a machine its table in [[disks]], which is added if it is missing.
  toml::table& GetOwnKeys(toml::table& config, ProcessKind kind, const std::string& name) const {
    const auto location = directory_.LocateDisk(kind, name);
    if (!location) return config;
    if (toml::array* disks = config["disks"].as_array(); disks != nullptr && disks->size() == location->index) {
      toml::table disk = MakeDiskConfig(name);
      MergeTable(disk, toml::table{{"name", location->disk}, {"node_name", name}, {"listen", ReserveAddress()}});
      disks->push_back(std::move(disk));
    }
    toml::table* disk = config["disks"][location->index].as_table();
    if (disk == nullptr)
      ThrowError("{} lacks the table of {} in [[disks]]; restore it", directory_.GetConfigFile(kind, name).string(),
                 name);
    return *disk;
  }

  [[nodiscard]] toml::table MakeDaemonConfig(ProcessKind kind, const std::string& name) const {
    if (kind == ProcessKind::kWorker) return MakeClientConfig();
    toml::table config{{"key_file", kind == ProcessKind::kGateway ? kGatewayKeyFile : kKeyFile}};
    if (!directory_.LocateDisk(kind, name)) config.insert("listen", ReserveAddress());
    if (topology_.has_tls) {
      config.insert("tls", toml::table{{"mode", "always"},
                                       {"ca_file", kAuthorityFile},
                                       {"certificate_file", kCertificateFile},
                                       {"private_key_file", kPrivateKeyFile}});
    }
    if (kind == ProcessKind::kHeadend) MergeTable(config, MakeHeadendConfig(name));
    if (kind == ProcessKind::kNode) MergeTable(config, MakeNodeConfig(name));
    if (kind == ProcessKind::kGateway)
      MergeTable(config, toml::table{{"name", name}, {"headends", ListUrls(ProcessKind::kHeadend)}});
    return config;
  }

  [[nodiscard]] toml::table MakeHeadendConfig(const std::string& name) const {
    const toml::table etcd{{"endpoints", ListUrls(ProcessKind::kEtcd)},
                           {"password", ReadSmallFile(secrets_ / "etcd-password")}};
    return toml::table{{"name", name},
                       {"http_listen", ReserveAddress()},
                       {"group_size", topology_.group_size},
                       {"parity_count", topology_.parity_count},
                       {"etcd", etcd}};
  }

  [[nodiscard]] toml::table MakeNodeConfig(const std::string& name) const {
    toml::array headends;
    for (const BackgroundProcess& headend : directory_.ListProcesses(ProcessKind::kHeadend)) {
      headends.push_back(ReadTomlFile(directory_.GetConfigFile(ProcessKind::kHeadend, headend.name)).at("listen"));
    }
    toml::table config{{"reserved_memory_mib", 0}, {"headends", headends}};
    if (const auto location = directory_.LocateDisk(ProcessKind::kNode, name)) {
      MergeTable(config,
                 toml::table{{"name", location->machine}, {"runtime_directory", "../run"}, {"disks", toml::array()}});
    } else {
      MergeTable(config, toml::table{{"name", name}, {"failure_domain", "local-" + name}});
      MergeTable(config, MakeDiskConfig(name));
    }
    return config;
  }

  [[nodiscard]] toml::table MakeDiskConfig(const std::string& name) const {
    return toml::table{
        {"data_directory", "../data/" + name}, {"viewer_listen", ReserveAddress()}, {"http_listen", ReserveAddress()}};
  }

  [[nodiscard]] toml::array ListUrls(ProcessKind kind) const {
    toml::array urls;
    for (const BackgroundProcess& process : directory_.ListProcesses(kind)) {
      urls.push_back(directory_.ReadUrl(kind, process.name));
    }
    return urls;
  }

  [[nodiscard]] std::string ReserveAddress() const { return ReserveLoopbackAddress(directory_.GetTopologyFile()); }

  const ClusterDirectory& directory_;
  const ClusterTopology& topology_;
  const std::filesystem::path secrets_ = directory_.path() / "secrets";
  const toml::table settings_;
};

}  // namespace

void ProvisionCluster(ClusterDirectory& directory, ClusterTopology topology) {
  GetValueOrThrow(MakeErasureScheme(topology.group_size, topology.parity_count));
  if (directory.HasCluster()) {
    CheckGrowth(directory, topology);
    RecordLayoutChange(directory.topology(), topology);
  }
  CheckMachineCount(topology);
  toml::table settings = ParseSettings(topology.settings);
  directory.SaveTopology(topology);
  for (const char* name : {"config", "data", "logs", "run", "secrets"}) {
    const auto path = directory.path() / name;
    if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) ThrowSystemError("cannot create {}", path.string());
  }
  const ConfigWriter writer(directory, std::move(settings));
  writer.WriteSecrets();
  writer.WriteEtcdConfigs();
  for (const auto kind : {ProcessKind::kHeadend, ProcessKind::kNode, ProcessKind::kGateway, ProcessKind::kWorker}) {
    writer.WriteDaemonConfigs(kind);
  }
  for (const BackgroundProcess& worker : directory.ListProcesses(ProcessKind::kWorker))
    WorkerConfig::ReadFile(directory.GetConfigFile(ProcessKind::kWorker, worker.name));  // Throws if it is invalid.
  writer.WriteFailoverUrls();
  writer.WriteClientConfig();
}

}  // namespace stripecast
