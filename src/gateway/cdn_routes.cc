// The routes of a CDN's edge; see docs/cdn.md.
#include <openssl/crypto.h>

#include "gateway/routes.h"

namespace stripecast {
namespace {

// nginx keeps an entry for up to a second beyond its max-age. The rest is for the response's way to the edge.
constexpr Duration kEdgeDelay = 2s;

Result<> CheckEdge(const std::vector<std::string>& secrets, const PlayerCall& call,
                   const proto::PlaybackClaims& claims) {
  const std::string_view header = call.GetHeader("stripecast-cdn-secret");
  const auto matches_header = [header](const std::string& secret) {
    return secret.size() == header.size() && CRYPTO_memcmp(secret.data(), header.data(), header.size()) == 0;
  };
  if (!secrets.empty() && std::ranges::none_of(secrets, matches_header)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the header Stripecast-CDN-Secret has none of the gateway's cdn_secrets; send the request "
                     "through the CDN");
  }
  if (!claims.link().is_cdn())
    return MakeError(ErrorCode::kPermissionDenied, "the URL is not for a CDN; sign it with \"cdn\": true");
  return {};
}

}  // namespace

void AddCdnRoutes(HttpServer& server, RouteContext context, const GatewayOptions& options) {
  const auto add_route = [&](const std::string& pattern, PlaybackHandler handler) {
    AddPlaybackRoute(server, context, "GET", pattern, std::move(handler),
                     std::bind_front(CheckEdge, options.cdn_secrets));
  };
  add_route("/cdn/{token}/{track}/{file}",
            [](Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims, Playback& playback) {
              SendFile(shard, call, claims, playback,
                       fmt::format("{}/{}", call.GetParameter("track"), call.GetParameter("file")));
            });

  const Duration lifetime = options.cdn_authorization_s * 1s;
  prometheus::Counter& authorizations = GetCounter(context.runtime.metrics, "gateway_cdn_authorizations_total",
                                                   "Authorizations that edges have obtained for a playback's track.");
  add_route("/cdn-authorizations/{token}/{track}", [lifetime, &authorizations](Shard& shard, const PlayerCall& call,
                                                                               const proto::PlaybackClaims& claims,
                                                                               Playback& playback) {
    const auto send_authorization = [=, &shard, &playback, &authorizations,
                                     expiry_time = WallTime(claims.expiry_unix_s() * 1s)](PlaybackMedia* media) {
      if (!media->files.HasCdnTrack(call.GetParameter("track")))
        return call.Fail(MakeError(ErrorCode::kPermissionDenied, "the playback's manifests do not list this track"));
      authorizations.Increment();
      const Duration max_age = std::min<Duration>(
          lifetime, std::min(expiry_time, playback.GetHardExpiry()) - shard.runtime.loop.GetWallTime());
      call.ReplyEmpty(fmt::format("max-age={}", std::max<Duration>(max_age - kEdgeDelay, 0s) / 1s));
    };
    playback.set_is_unused(false);
    playback.AuthorizeEdge(lifetime, call.GetAbortFlag(), call.ContinueWith(send_authorization));
  });
}

}  // namespace stripecast
