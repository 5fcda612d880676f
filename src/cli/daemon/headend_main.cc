#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/daemon/daemon.h"
#include "erasure/group_layout.h"
#include "headend/headend.h"
#include "web/dashboard.h"

namespace stripecast {
namespace {

void CompleteHeadendOptions(HeadendOptions& options) {
  CheckRequiredKey("name", options.name.empty());
  CheckRequiredKey("etcd.endpoints", options.etcd.endpoints.empty());
  GetValueOrThrow(MakeErasureScheme(options.group_size, options.parity_count));
  if (options.advertise_host.empty() && IsWildcardAddress(options.http_listen)) {
    options.advertise_host = ChooseAdvertisedHost(options.http_listen, options.listen);
  }
  GetValueOrThrow(ValidateServerIdentity(options.name, AdvertiseAddress(options.listen, options.advertise_host)));
  if (!options.machine.empty()) GetValueOrThrow(ValidateServerName(options.machine));
}

void ServeHeadend(Daemon& daemon, HeadendOptions options) {
  options.process_id = getpid();
  options.url_scheme =
      daemon.GetUrlScheme(options.advertise_host.empty() ? options.http_listen : options.advertise_host);
  if (options.etcd.password.empty() && options.etcd.user == "root") {
    options.etcd.get_default_passwords = [&keys = daemon.GetKeys()] {
      return EtcdPasswords{keys.etcd_password, keys.previous_etcd_passwords, keys.ListNextEtcdPasswords()};
    };
  } else if (options.etcd.password.empty()) {
    spdlog::warn("etcd.password is empty, so etcd gets no credentials");
  }
  const auto store = GetValueOrThrow(CreateEtcdStore(daemon.GetRuntime(), options.etcd, daemon.GetKeys().cluster_id));
  const auto headend =
      GetValueOrThrow(Headend::Start(daemon.GetRuntime(), *store, daemon.GetKeys(), std::move(options)));
  AddWebAssetRoutes(headend->GetHttpServer(), "/", GetDashboardAssets());
  daemon.RunUntilStopped();
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  return stripecast::RunDaemonMain(argc, argv, "A Stripecast head-end: catalog, admission and dashboard.",
                                   stripecast::CompleteHeadendOptions, stripecast::ServeHeadend);
}
