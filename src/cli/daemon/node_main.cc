#include <unistd.h>

#include "base/heap.h"
#include "cli/config/files.h"
#include "cli/daemon/daemon.h"
#include "node/node.h"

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
  options.data_directory = std::filesystem::weakly_canonical(std::filesystem::absolute(options.data_directory));
  options.process_id = getpid();
  const auto disk = GetValueOrThrow(daemon.GetSystem().OpenDisk(options.data_directory));
  options.mount_point = FindMountPoint(options.data_directory);
  daemon.GetSystem().SetLinkRate(options.link_mbit);
  ReserveHeapMemory(std::min(size_t{options.reserved_memory_mib} << 20,
                             static_cast<size_t>(options.link_mbit * 1e6 / 8 * kMaxReservedLinkSeconds)));
  const auto cpu_meter = daemon.GetSystem().CreateCpuMeter();
  Transport& unit_transport = CreateUnitTransport(daemon, options);
  const auto node = GetValueOrThrow(Node::Start(daemon.GetRuntime(), unit_transport, *disk, *cpu_meter,
                                                daemon.GetKeys(), std::move(options), daemon.MakeFatalErrorHandler()));
  WarnUnlessBbrIsAvailable();
  daemon.RunUntilStopped();
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  return stripecast::RunDaemonMain(argc, argv, "A Stripecast storage node, which serves one disk.",
                                   stripecast::CompleteNodeOptions, stripecast::ServeNode);
}
