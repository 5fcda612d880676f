#pragma once

#include "gateway/player_call.h"
#include "gateway/shard_pool.h"
#include "protocol/signed_url.h"

namespace stripecast {

// What the routes use to verify a request and pass it to its shard. The referents outlive the requests.
struct RouteContext {
  Runtime runtime;
  const KeyRing& keys;
  ShardPool& shards;
};

// Adds the routes under /links/{token}/, which list the catalog and start playbacks.
void AddLinkRoutes(HttpServer& server, RouteContext context);
// Adds the routes under /playbacks/{token}/, which serve playlists and segments and take position reports.
void AddPlaybackRoutes(HttpServer& server, RouteContext context);

// Answers `call` with the master playlist or the MPD, as `file_name` selects. `base_url` leads from the URL of `call`
// to the playback's directory.
void SendManifest(const PlayerCall& call, Playback& playback, std::string_view file_name, std::string base_url);

}  // namespace stripecast
