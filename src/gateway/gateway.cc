#include "gateway/gateway.h"

#include <absl/strings/str_split.h>

#include <future>

#include "base/checksum.h"
#include "gateway/routes.h"
#include "gateway/status_reporter.h"
#include "protocol/address.h"
#include "web/loader.h"
#include "web/player.h"

namespace stripecast {
namespace {

// An account is one client, however many links it has.
ClientKey GetClientKey(const proto::LinkClaims& link) {
  return link.account().empty() ? link.link_id() : ComputeChecksum(AsBytes(link.account()));
}

std::optional<ClientKey> AuthenticatePlayer(const Shard& shard, const HttpRequest& request) {
  const std::vector<std::string> segments = absl::StrSplit(request.target, absl::MaxSplits('/', 3));
  if (segments.size() < 3) return std::nullopt;
  const WallTime now = shard.runtime.loop.GetWallTime();
  if (segments[1] == "links") {
    const auto link = VerifyLinkToken(shard.keys, segments[2], now);
    return link ? std::optional(GetClientKey(*link)) : std::nullopt;
  }
  const auto playback = VerifyPlaybackToken(shard.keys, segments[2], now);
  return playback ? std::optional(GetClientKey(playback->link())) : std::nullopt;
}

class GatewayImpl : public Gateway {
 public:
  GatewayImpl(Runtime runtime, const GatewayHost& host, const KeyRing& keys, const GatewayOptions& options,
              std::span<const Runtime> workers)
      : monitor_(runtime, host, options),
        pool_(runtime, keys, options, monitor_.capacity(), workers),
        response_budget_(options.max_playbacks_per_url),
        status_reporter_(runtime, keys, options, monitor_.capacity()) {}

  Result<> StartServers(const std::string& address, const GatewayOptions& options) {
    for (const Shard& shard : pool_.shards()) {
      auto server = HttpServer::Listen(shard.runtime, address);
      if (!server) return ForwardError(server);
      (*server)->SetAuthenticator(std::bind_front(AuthenticatePlayer, std::cref(shard)));
      (*server)->SetSoftConnectionLimit([this] { return monitor_.soft_connection_limit(); });
      const RouteContext context{shard.runtime, shard.keys, pool_, monitor_.capacity(), response_budget_};
      AddPlaybackRoutes(**server, context);
      AddCdnRoutes(**server, context, options);
      AddLinkRoutes(**server, context);
      AddWebAssetRoutes(**server, "/player/", GetPlayerAssets(), /*connect_sources=*/"*");
      AddWebAssetRoutes(**server, "/loader/", GetLoaderAssets());
      AddHealthRoute(**server, shard.runtime, [] { return true; });
      servers_.push_back(std::move(*server));
    }
    return {};
  }

  Result<> StartMetricsServer(Runtime runtime, const std::string& address) {
    auto server = HttpServer::Listen(runtime, address);
    if (!server) return ForwardError(server);
    AddMetricsRoute(**server, runtime);
    AddHealthRoute(**server, runtime, [] { return true; });
    metrics_server_ = std::move(*server);
    return {};
  }

  bool DrainResponses(Duration timeout) override {
    std::vector<std::future<void>> completions;
    for (auto server = servers_.begin(); const Shard& shard : pool_.shards()) {
      const auto drained = std::make_shared<std::promise<void>>();
      completions.push_back(drained->get_future());
      shard.runtime.loop.Post([server = server++, drained] { (*server)->Drain([drained] { drained->set_value(); }); });
    }
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    return std::ranges::all_of(completions, [deadline](const std::future<void>& completion) {
      return completion.wait_until(deadline) == std::future_status::ready;
    });
  }

 private:
  CapacityMonitor monitor_;
  ShardPool pool_;
  ResponseBudget response_budget_;
  StatusReporter status_reporter_;
  std::vector<std::unique_ptr<HttpServer>> servers_;  // One for each shard.
  std::unique_ptr<HttpServer> metrics_server_;
};

// The workers share their port, and would also share it with another gateway. `transport` binds it exclusively.
Result<std::string> ResolveFreeAddress(Transport& transport, const std::string& address) {
  const auto listener = transport.Listen(address, [](std::unique_ptr<Connection>) {});
  if (!listener) return ForwardError(listener);
  return (*listener)->GetAddress();
}

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::Start(Runtime runtime, const GatewayHost& host, const KeyRing& keys,
                                                const GatewayOptions& options, std::span<const Runtime> workers) {
  if (const auto valid = ValidateServerName(options.name); !valid) return ForwardError(valid);
  if (options.headends.empty()) return MakeError(ErrorCode::kInvalidArgument, "the setting \"headends\" is required");
  if (options.takeover_reserve_mbit >= options.link_mbit) {
    return MakeError(ErrorCode::kInvalidArgument, "takeover_reserve_mbit ({}) must be less than link_mbit ({})",
                     options.takeover_reserve_mbit, options.link_mbit);
  }
  const auto address = ResolveFreeAddress(runtime.transport, options.listen);
  if (!address) return ForwardError(address);
  auto gateway = std::make_unique<GatewayImpl>(runtime, host, keys, options, workers);
  if (const auto started = gateway->StartServers(*address, options); !started) return ForwardError(started);
  if (options.metrics_listen.empty()) return gateway;
  if (const auto started = gateway->StartMetricsServer(runtime, options.metrics_listen); !started)
    return ForwardError(started);
  return gateway;
}

}  // namespace stripecast
