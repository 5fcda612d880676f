#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cmath>
#include <thread>

#include "cli/daemon/daemon.h"
#include "gateway/gateway.h"
#include "io/cgroup.h"
#include "protocol/address.h"

namespace stripecast {
namespace {

// The default cache holds what the link carries in this time, within a share of the memory.
constexpr Duration kDefaultCacheDuration = 4s;
constexpr double kMaxDefaultCacheShare = 0.25;
constexpr uint32_t kMinDefaultCacheMib = 64;
// A paused player never reads the rest of its response. `stripecast cluster down` sends SIGKILL after 10 s.
constexpr Duration kDrainTimeout = 8s;

void CompleteGatewayOptions(GatewayOptions& options) {
  CheckRequiredKey("headends", options.headends.empty());
  if (options.name.empty()) {
    utsname host{};
    uname(&host);
    options.name = fmt::format("{}-{}", host.nodename, options.listen.substr(options.listen.rfind(':') + 1));
  }
  GetValueOrThrow(ValidateServerName(options.name));
  if (!options.machine.empty()) GetValueOrThrow(ValidateServerName(options.machine));
  if (options.cache_mib == 0) {
    const double link_bytes = options.link_mbit * 1e6 / 8 * ToSeconds(kDefaultCacheDuration);
    const double byte_count = std::min(link_bytes, kMaxDefaultCacheShare * static_cast<double>(ReadMemoryLimit()));
    options.cache_mib = std::max(static_cast<uint32_t>(byte_count / (1 << 20)), kMinDefaultCacheMib);
  }
}

void ServeGateway(Daemon& daemon, GatewayOptions options) {
  const std::unique_ptr<CpuMeter> cpu_meter = daemon.GetSystem().CreateCpuMeter();
  // Workers that share a core would only split the batches and the connections to the nodes.
  const auto core_count = static_cast<uint32_t>(std::ceil(cpu_meter->TakeSample().pool_core_count));
  options.worker_threads = std::clamp(core_count, 1U, options.worker_threads);
  std::vector<std::unique_ptr<SystemRuntime>> systems;
  std::vector<Runtime> workers;
  TlsOptions tls = daemon.GetTlsOptions();
  tls.accepts_tls_1_2 = true;
  while (workers.size() < options.worker_threads) {
    systems.push_back(GetValueOrThrow(SystemRuntime::Create(tls, /*shares_ports=*/true)));
    workers.push_back(systems.back()->GetRuntime());
  }
  const GatewayHost host{*cpu_meter, [] { return static_cast<uint64_t>(sysconf(_SC_OPEN_MAX)); }};
  const auto gateway = GetValueOrThrow(Gateway::Start(daemon.GetRuntime(), host, daemon.GetKeys(), options, workers));
  std::vector<std::jthread> threads;
  for (const auto& system : systems) {
    threads.emplace_back([&system](const std::stop_token& stop_token) {
      const std::stop_callback stop_loop(stop_token, [&system] { system->Stop(); });
      system->Run();
    });
  }
  WarnUnlessBbrIsAvailable();
  daemon.RunUntilStopped();
  if (!gateway->DrainResponses(kDrainTimeout))
    spdlog::warn("truncating the responses that players have not read within {} s", ToSeconds(kDrainTimeout));
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  return stripecast::RunDaemonMain(argc, argv, "A Stripecast gateway for HLS and DASH players.",
                                   stripecast::CompleteGatewayOptions, stripecast::ServeGateway,
                                   stripecast::KeyScope::kGateway);
}
