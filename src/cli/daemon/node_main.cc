#include <unistd.h>

#include "base/heap.h"
#include "cli/config/files.h"
#include "cli/config/node_config.h"
#include "cli/daemon/daemon.h"
#include "cli/daemon/json_log.h"
#include "node/node.h"
#include "protocol/machine.h"

// The options of jemalloc. All threads share one arena, which keeps its freed memory and splits it for allocations of
// any size, so that they all come from the memory of ReserveHeapMemory. See journal/buffer-allocation.md.
// NOLINTNEXTLINE(*-avoid-non-const-global-variables): jemalloc declares it.
extern "C" const char* malloc_conf;
const char* malloc_conf = "narenas:1,dirty_decay_ms:-1,oversize_threshold:0,lg_extent_max_active_fit:63";

namespace stripecast {
namespace {

constexpr double kMaxReservedLinkSeconds = 0.5;

void CompleteNodeOptions(NodeOptions& options) {
  CheckRequiredKey("name", options.name.empty());
  CheckRequiredKey("data_directory", options.data_directory.empty());
  CheckRequiredKey("headends", options.headends.empty());
  if (!options.unit_certificate_file.empty() || !options.unit_private_key_file.empty()) {
    CheckRequiredKey("unit_listen", options.unit_listen.empty());
    CheckRequiredKey("unit_certificate_file", options.unit_certificate_file.empty());
    CheckRequiredKey("unit_private_key_file", options.unit_private_key_file.empty());
  }
  if (!options.public_url.empty()) CheckRequiredKey("unit_listen", options.unit_listen.empty());
  if (options.public_url.ends_with('/')) options.public_url.pop_back();
  if (options.viewer_advertise_host.empty()) options.viewer_advertise_host = options.advertise_host;
  if (options.viewer_advertise_host.empty()) {
    options.viewer_advertise_host = ChooseAdvertisedHost(options.viewer_listen, options.listen);
  }
  if (options.advertise_host.empty() && IsWildcardAddress(options.http_listen)) {
    options.advertise_host = ChooseAdvertisedHost(options.http_listen, options.listen);
  }
  for (const std::string& address : {AdvertiseAddress(options.listen, options.advertise_host),
                                     AdvertiseAddress(options.viewer_listen, options.viewer_advertise_host)}) {
    GetValueOrThrow(ValidateServerIdentity(options.name, address));
  }
}

Transport& CreateUnitTransport(Daemon& daemon, const NodeOptions& options) {
  if (options.unit_listen.empty()) return daemon.GetRuntime().transport;
  TlsOptions tls = daemon.GetTlsOptions();
  if (!options.unit_certificate_file.empty()) {
    tls = {.mode = tls.mode,
           .certificate_file = options.unit_certificate_file,
           .private_key_file = options.unit_private_key_file};
  }
  tls.accepts_tls_1_2 = true;
  return *GetValueOrThrow(daemon.GetSystem().AddTransport("unit", tls));
}

void ServeNode(Daemon& daemon, NodeOptions options) {
  options.process_id = getpid();
  const auto disk = GetValueOrThrow(daemon.GetSystem().OpenDisk(options.data_directory));
  options.mount_point = FindMountPoint(options.data_directory);
  const double peak_link_mbit = std::max(options.link_mbit, options.machine_link_mbit);
  daemon.GetSystem().SetLinkRate(peak_link_mbit);
  ReserveHeapMemory(std::min(size_t{options.reserved_memory_mib} << 20,
                             static_cast<size_t>(peak_link_mbit * 1e6 / 8 * kMaxReservedLinkSeconds)));
  const auto cpu_meter = daemon.GetSystem().CreateCpuMeter();
  Transport& unit_transport = CreateUnitTransport(daemon, options);
  const auto node = GetValueOrThrow(Node::Start(daemon.GetRuntime(), unit_transport, *disk, *cpu_meter,
                                                daemon.GetKeys(), std::move(options), daemon.MakeFatalErrorHandler()));
  WarnUnlessBbrIsAvailable();
  daemon.RunUntilStopped();
}

void RunNode(const MachineConfig& machine, NodeOptions node, const std::filesystem::path& directory) {
  ResolveReloadedPath(directory, node.unit_certificate_file);
  ResolveReloadedPath(directory, node.unit_private_key_file);
  if (machine.nodes.size() > 1) node.machine_link_clock = &MapLinkClock(machine.runtime_directory, node.machine);
  RunDaemon<NodeOptions>({std::move(node), machine.daemon}, directory, CompleteNodeOptions, ServeNode,
                         KeyScope::kCluster);
}

// Names the machine and the disk of `node` in the error of `action`.
void RunForDisk(const NodeOptions& node, const std::function<void()>& action) {
  try {
    action();
  } catch (const std::exception& error) {
    if (node.machine.empty()) throw;
    ThrowError("cannot serve {}: {}", DescribeDisk(node.machine, node.disk, node.data_directory), error.what());
  }
}

int RunNodeMain(int argc, char** argv) {
  std::string disk_name;
  const auto run = [&](const toml::table& table, const std::filesystem::path& directory, bool is_check_only) {
    MachineConfig machine = ReadMachineConfig(table);
    if (is_check_only) {
      if (!disk_name.empty()) SelectNode(machine, disk_name);
      for (NodeOptions& node : machine.nodes) RunForDisk(node, [&] { CompleteNodeOptions(node); });
      return;
    }
    NodeOptions node = SelectNode(machine, disk_name);
    if (!node.data_directory.empty())
      node.data_directory = std::filesystem::weakly_canonical(std::filesystem::absolute(node.data_directory));
    if (!node.machine.empty()) SetLogMembers(fmt::format(R"("machine":"{}","disk":"{}",)", node.machine, node.disk));
    RunForDisk(node, [&] { RunNode(machine, node, directory); });
  };
  return RunDaemonMain(argc, argv, "A Stripecast storage node, which serves one disk.", run, &disk_name);
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) { return stripecast::RunNodeMain(argc, argv); }
