#include "cli/daemon/daemon.h"
#include "gateway/gateway.h"

namespace stripecast {
namespace {

void ServeGateway(Daemon& daemon, GatewayOptions options) {
  const auto gateway = GetValueOrThrow(Gateway::Start(daemon.GetRuntime(), daemon.GetKeys(), std::move(options)));
  daemon.RunUntilStopped();
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  return stripecast::RunDaemonMain(argc, argv, "A Stripecast gateway for HLS and DASH players.",
                                   stripecast::ServeGateway);
}
