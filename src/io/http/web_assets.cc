#include "io/http/web_assets.h"

#include "base/sha256.h"

namespace stripecast {
namespace {

// Media Source Extensions and the players' workers use blob: URLs.
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; img-src 'self' data:; media-src 'self' blob: data:; worker-src 'self' blob:; "
    "style-src 'self' 'unsafe-inline'; base-uri 'none'; frame-ancestors 'none'";

std::string GetContentType(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/javascript; charset=utf-8";
}

}  // namespace

void AddWebAssetRoutes(HttpServer& server, const std::string& prefix, std::span<const WebAsset> assets,
                       std::string_view connect_sources) {
  const std::string policy = fmt::format("{}; connect-src {}", kContentSecurityPolicy, connect_sources);
  for (const WebAsset& asset : assets) {
    const HttpResponse response{.headers = {{"content-type", GetContentType(asset.name)},
                                            {"content-security-policy", policy},
                                            {"x-content-type-options", "nosniff"},
                                            {"referrer-policy", "no-referrer"},
                                            {"cache-control", "no-cache"},
                                            {"etag", fmt::format("\"{}\"", ComputeSha256(asset.bytes))}},
                                .body = Buffer::CopyFrom(asset.bytes)};
    const HttpHandler handler = [response](HttpRequest request, HttpResponder respond) {
      const bool is_cached = request.headers["if-none-match"] == response.headers.at("etag");
      respond(is_cached ? HttpResponse{.status = 304, .headers = response.headers} : response);
    };
    server.AddRoute("GET", prefix + std::string(asset.name), handler);
    if (asset.name == "index.html") server.AddRoute("GET", prefix, handler);
  }
}

}  // namespace stripecast
