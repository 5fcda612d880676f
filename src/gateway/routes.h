#pragma once

#include "auth/signed_url.h"
#include "gateway/player_call.h"
#include "gateway/shard_pool.h"

namespace stripecast {

// What the routes use to verify a request and pass it to its shard. The referents outlive the requests.
struct RouteContext {
  Runtime runtime;
  const KeyRing& keys;
  ShardPool& shards;
  GatewayCapacity& capacity;
  const ResponseBudget& response_budget;
};

// Adds the routes under /links/{token}/, which list the catalog and start playbacks.
void AddLinkRoutes(HttpServer& server, RouteContext context);
// Adds the routes under /playbacks/{token}/, which serve playlists and segments and take position reports.
void AddPlaybackRoutes(HttpServer& server, RouteContext context);
// Adds the routes under /cdn/{token}/ and /cdn-authorizations/{token}/.
void AddCdnRoutes(HttpServer& server, RouteContext context, const GatewayOptions& options);

using PlaybackHandler = std::function<void(Shard&, const PlayerCall&, const proto::PlaybackClaims&, Playback&)>;
using AccessCheck = std::function<Result<>(const PlayerCall&, const proto::PlaybackClaims&)>;

// Adds a route whose {token} is a playback's. `handler` runs on the playback's shard, unless `check_access` fails.
void AddPlaybackRoute(HttpServer& server, RouteContext context, const std::string& method, const std::string& pattern,
                      PlaybackHandler handler, AccessCheck check_access = nullptr);
// Answers with the file at `path`; see PresentationFiles::PlanFile.
void SendFile(Shard& shard, const PlayerCall& call, const proto::PlaybackClaims& claims, Playback& playback,
              std::string path);

// Returns the content type of an MPD if `file_name` is kDashFileName, and otherwise that of an HLS playlist.
inline const char* GetManifestType(std::string_view file_name) {
  return file_name == kDashFileName ? "application/dash+xml" : "application/vnd.apple.mpegurl";
}

}  // namespace stripecast
