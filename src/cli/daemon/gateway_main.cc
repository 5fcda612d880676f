#include <sys/utsname.h>

#include <thread>

#include "cli/daemon/daemon.h"
#include "gateway/gateway.h"
#include "protocol/address.h"

namespace stripecast {
namespace {

void CompleteGatewayOptions(GatewayOptions& options) {
  CheckRequiredKey("headends", options.headends.empty());
  if (options.name.empty()) {
    utsname host{};
    uname(&host);
    options.name = fmt::format("{}-{}", host.nodename, options.listen.substr(options.listen.rfind(':') + 1));
  }
  GetValueOrThrow(ValidateServerName(options.name));
}

void ServeGateway(Daemon& daemon, GatewayOptions options) {
  std::vector<std::unique_ptr<SystemRuntime>> systems;
  std::vector<Runtime> workers;
  TlsOptions tls = daemon.GetTlsOptions();
  tls.accepts_tls_1_2 = true;
  while (workers.size() < options.worker_threads) {
    systems.push_back(GetValueOrThrow(SystemRuntime::Create(tls, /*shares_ports=*/true)));
    workers.push_back(systems.back()->GetRuntime());
  }
  const auto gateway = GetValueOrThrow(Gateway::Start(daemon.GetRuntime(), daemon.GetKeys(), options, workers));
  std::vector<std::jthread> threads;
  for (const auto& system : systems) {
    threads.emplace_back([&system](const std::stop_token& stop_token) {
      const std::stop_callback stop_loop(stop_token, [&system] { system->Stop(); });
      system->Run();
    });
  }
  WarnUnlessBbrIsAvailable();
  daemon.RunUntilStopped();
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  return stripecast::RunDaemonMain(argc, argv, "A Stripecast gateway for HLS and DASH players.",
                                   stripecast::CompleteGatewayOptions, stripecast::ServeGateway,
                                   stripecast::KeyScope::kGateway);
}
