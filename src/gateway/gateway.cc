#include "gateway/gateway.h"

#include "client/api/catalog_api.h"
#include "gateway/routes.h"
#include "gateway/signed_url.h"
#include "headend/api/json_api.h"
#include "web/player.h"

namespace stripecast {
namespace {

constexpr Duration kDefaultUrlLifetime = 24h;
constexpr Duration kMaxUrlLifetime = std::chrono::days(30);

class GatewayImpl : public Gateway {
 public:
  GatewayImpl(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, std::span<const Runtime> workers,
              std::unique_ptr<HttpServer> server)
      : loop_(runtime.loop),
        keys_(keys),
        server_(std::move(server)),
        api_(runtime, *server_, keys),
        shards_(runtime, keys, options, workers) {
    AddPlaybackRoutes(*server_, {runtime, keys, shards_});
    AddLinkRoutes(*server_, {runtime, keys, shards_});
    api_.AddRoute("POST", "/v1/urls", Role::kBackend, std::bind_front(&GatewayImpl::IssueUrls, this));
    AddWebAssetRoutes(*server_, "/player/", GetPlayerAssets());
    AddMonitoringRoutes(*server_, runtime, [] { return true; });
  }

  [[nodiscard]] std::string GetAddress() const override { return server_->GetAddress(); }

 private:
  Result<proto::LinkClaims> ParseLinkRequest(const ApiCall& call) {
    const auto title = call.GetField<std::string>("title", "");
    if (!title) return ForwardError(title);
    if (title->empty() && call.body().contains("title")) {
      return MakeError(ErrorCode::kInvalidArgument, "the field \"title\" is empty; omit it to permit every title");
    }
    const auto account = call.GetField<std::string>("account", "");
    if (!account) return ForwardError(account);
    const auto lifetime_s = call.GetField<double>("expires_in_s", ToSeconds(kDefaultUrlLifetime));
    if (!lifetime_s || *lifetime_s <= 0 || *lifetime_s > ToSeconds(kMaxUrlLifetime)) {
      return MakeError(ErrorCode::kInvalidArgument, "the field \"expires_in_s\" must be a number above 0 and up to {}",
                       ToSeconds(kMaxUrlLifetime));
    }
    const WallTime expiry_time = loop_.GetWallTime() + FromSeconds(*lifetime_s);
    proto::LinkClaims link;
    link.set_link_id(loop_.GenerateRandom());
    link.set_expiry_unix_s(std::chrono::ceil<std::chrono::seconds>(expiry_time.time_since_epoch()).count());
    link.set_account(*account);
    link.set_title(*title);
    return link;
  }

  void IssueUrls(const ApiCall& call) {
    const Result<proto::LinkClaims> link = ParseLinkRequest(call);
    if (!link) return call.Fail(ForwardError(link));
    const std::string token = SignClaims(keys_, *link);
    Json paths = {{"page_path", "/player/#" + token}, {"link_path", fmt::format("/links/{}/", token)}};
    if (link->title().empty()) return call.Reply(paths);
    paths["hls_path"] = fmt::format("/links/{}/{}", token, kHlsFileName);
    paths["dash_path"] = fmt::format("/links/{}/{}", token, kDashFileName);
    const auto reply_if_found = [call, paths = std::move(paths)](const Result<proto::TitleLocation>& location) {
      if (!location) return call.Fail(ForwardError(location));
      call.Reply(paths);
    };
    shards_.PostTask(*link, [&loop = loop_, title = link->title(), reply_if_found](Shard& shard) {
      CatalogApi(shard.playbacks.headend())
          .LocateTitle(title, [&loop, reply_if_found](Result<proto::TitleLocation> location) {
            loop.Post(std::bind_front(reply_if_found, std::move(location)));
          });
    });
  }

  EventLoop& loop_;
  const KeyRing& keys_;
  std::unique_ptr<HttpServer> server_;
  JsonApi api_;
  ShardPool shards_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::Start(Runtime runtime, const KeyRing& keys, const GatewayOptions& options,
                                                std::span<const Runtime> workers) {
  if (options.headends.empty()) return MakeError(ErrorCode::kInvalidArgument, "the setting \"headends\" is required");
  if (options.takeover_reserve_mbit >= options.link_mbit) {
    return MakeError(ErrorCode::kInvalidArgument, "takeover_reserve_mbit ({}) must be less than link_mbit ({})",
                     options.takeover_reserve_mbit, options.link_mbit);
  }
  auto server = HttpServer::Listen(runtime, options.listen);
  if (!server) return ForwardError(server);
  return std::make_unique<GatewayImpl>(runtime, keys, options, workers, std::move(*server));
}

}  // namespace stripecast
