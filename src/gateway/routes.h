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
  const ResponseBudget& response_budget;
};

// Adds the routes under /links/{token}/, which list the catalog and start playbacks.
void AddLinkRoutes(HttpServer& server, RouteContext context);
// Adds the routes under /playbacks/{token}/, which serve playlists and segments and take position reports.
void AddPlaybackRoutes(HttpServer& server, RouteContext context);

// Returns the content type of an MPD if `file_name` is kDashFileName, and otherwise that of an HLS playlist.
inline const char* GetManifestType(std::string_view file_name) {
  return file_name == kDashFileName ? "application/dash+xml" : "application/vnd.apple.mpegurl";
}

}  // namespace stripecast
