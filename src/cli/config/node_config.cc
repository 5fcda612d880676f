#include "cli/config/node_config.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>

#include "base/exceptions.h"
#include "cli/config/files.h"
#include "protocol/address.h"

namespace stripecast {
namespace {

// The default ports of the listeners are this far apart.
constexpr size_t kMaxDiskCount = 100;
constexpr uint32_t kMaxPort = 65535;

// Passes the fields of `node` to `visit`, apart from `excluded_keys`.
void VisitFieldsExcept(NodeOptions& node, auto& visit, std::initializer_list<std::string_view> excluded_keys) {
  node.VisitFields([&](std::string_view key, auto& field, auto... bounds) {
    if (std::ranges::count(excluded_keys, key) == 0) visit(key, field, bounds...);
  });
}

// One table of [[disks]].
struct DiskKeys {
  NodeOptions node;

  void VisitFields(auto&& visit) {
    visit("name", node.disk);
    visit("node_name", node.name);
    VisitFieldsExcept(node, visit, {"name", "failure_domain", "link_mbit"});
  }
};

// The top level of a machine's file.
struct MachineKeys {
  MachineConfig config;
  NodeOptions defaults{.listen = "127.0.0.1:7500", .viewer_listen = "127.0.0.1:7600", .http_listen = "127.0.0.1:7700"};
  std::vector<DiskKeys> disks;

  void VisitFields(auto&& visit) {
    visit("name", defaults.machine);
    visit("runtime_directory", config.runtime_directory);
    visit("disks", disks);
    VisitFieldsExcept(defaults, visit, {"name", "data_directory"});
    config.daemon.VisitFields(visit);
  }
};

// Returns nullopt unless `address` ends with ":PORT".
std::optional<uint32_t> ParsePort(std::string_view address) {
  if (address.ends_with('/')) address.remove_suffix(1);
  uint32_t port = 0;
  return absl::SimpleAtoi(std::string(address.substr(address.rfind(':') + 1)), &port) ? std::optional(port)
                                                                                      : std::nullopt;
}

// Port 0 stays, since it selects any free port.
void AddToPort(std::string_view key, std::string& address, size_t offset) {
  if (address.empty() || offset == 0) return;
  const std::optional<uint32_t> port = ParsePort(address);
  if (!port || *port + offset > kMaxPort) {
    ThrowError("{} = \"{}\" needs a port of at most {}, because each further disk uses the next port", key, address,
               kMaxPort - offset);
  }
  if (*port != 0) address = fmt::format("{}:{}", GetAddressHost(address), *port + offset);
}

auto ListListeners(auto& node) {
  return std::array{std::pair("listen", &node.listen), std::pair("viewer_listen", &node.viewer_listen),
                    std::pair("http_listen", &node.http_listen), std::pair("unit_listen", &node.unit_listen)};
}

NodeOptions ReadDisk(const toml::table& table, NodeOptions defaults, size_t index) {
  for (const auto& [key, address] : ListListeners(defaults)) AddToPort(key, *address, index);
  if (!table.contains("public_url")) AddToPort("public_url", defaults.public_url, index);
  DiskKeys keys{std::move(defaults)};
  TableReader::ReadTable(table, keys, "disks.");
  NodeOptions& node = keys.node;
  if (const auto valid = ValidateServerName(node.disk); !valid) {
    ThrowError("{}:{}: disks.name: {}", *table.source().path, table.source().begin.line, valid.error().message);
  }
  if (node.name.empty()) node.name = node.machine + "-" + node.disk;
  if (node.data_directory.empty()) node.data_directory = "/var/lib/stripecast/" + node.disk;
  return std::move(node);
}

void CheckNodesAreDistinct(const std::vector<NodeOptions>& nodes) {
  std::map<std::string, std::string> users_by_resource;
  for (const NodeOptions& node : nodes) {
    const auto claim_resource = [&](std::string_view key, const std::string& resource) {
      const std::string user = fmt::format("{} of disk {}", key, node.disk);
      if (const auto [entry, is_new] = users_by_resource.emplace(resource, user); !is_new) {
        ThrowError("machine {}: {} and {} are both {}; change one", node.machine, entry->second, user, resource);
      }
    };
    claim_resource("name", "the disk " + node.disk);
    claim_resource("node_name", "the node " + node.name);
    claim_resource("data_directory",
                   "the directory " + (std::filesystem::path(node.data_directory) / "").lexically_normal().string());
    for (const auto& [key, address] : ListListeners(node)) {
      if (ParsePort(*address).value_or(0) != 0) claim_resource(key, "the address " + *address);
    }
  }
}

}  // namespace

MachineConfig ReadMachineConfig(const toml::table& table) {
  if (!table.contains("disks")) {
    DaemonConfig<NodeOptions> config;
    TableReader::ReadTable(table, config);
    return {.nodes = {std::move(config.server)}, .daemon = std::move(config.daemon)};
  }
  MachineKeys keys;
  TableReader::ReadTable(table, keys);
  NodeOptions& defaults = keys.defaults;
  if (const auto valid = ValidateServerName(defaults.machine); !valid) {
    ThrowError("{}: name: {}", *table.source().path, valid.error().message);
  }
  if (keys.disks.size() > kMaxDiskCount) {
    ThrowError("machine {} has {} disks, but at most {} are possible", defaults.machine, keys.disks.size(),
               kMaxDiskCount);
  }
  defaults.machine_link_mbit = defaults.link_mbit;
  defaults.link_mbit /= static_cast<double>(keys.disks.size());
  // The tables are read again, because their defaults are known only now.
  for (const toml::node& disk : *table["disks"].as_array()) {
    keys.config.nodes.push_back(ReadDisk(*disk.as_table(), defaults, keys.config.nodes.size()));
  }
  CheckNodesAreDistinct(keys.config.nodes);
  return std::move(keys.config);
}

const NodeOptions& SelectNode(const MachineConfig& config, const std::string& disk_name) {
  const auto node = std::ranges::find(config.nodes, disk_name, &NodeOptions::disk);
  if (node != config.nodes.end()) return *node;
  const std::string& machine = config.nodes.front().machine;
  if (machine.empty()) ThrowError("the configuration has no [[disks]]; add them, or omit --disk {}", disk_name);
  std::vector<std::string> names;
  for (const NodeOptions& other : config.nodes) names.push_back(other.disk);
  if (disk_name.empty())
    ThrowError("machine {} has the disks {}; select one with --disk", machine, fmt::join(names, ", "));
  ThrowError("machine {} has no disk {}; add it to [[disks]], or select one of {}", machine, disk_name,
             fmt::join(names, ", "));
}

std::atomic<int64_t>& MapLinkClock(const std::filesystem::path& runtime_directory, const std::string& machine) {
  using Clock = std::atomic<int64_t>;
  static_assert(Clock::is_always_lock_free, "a lock would not work between processes");
  if (access(runtime_directory.c_str(), W_OK) != 0) {
    ThrowSystemError("runtime_directory must be a directory that all nodes of the machine can write, but {} is not",
                     runtime_directory.string());
  }
  const std::filesystem::path path = runtime_directory / (machine + ".link");
  const FileDescriptor file(path, O_RDWR | O_CREAT, kSecretFileMode);
  // Unlike ftruncate, this reports a full file system now, and not as SIGBUS later. It keeps an existing value.
  errno = posix_fallocate(file.get(), 0, sizeof(Clock));
  void* const address =
      errno == 0 ? mmap(nullptr, sizeof(Clock), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  if (address == MAP_FAILED) ThrowSystemError("cannot map {}", path.string());
  return *static_cast<Clock*>(address);
}

}  // namespace stripecast
