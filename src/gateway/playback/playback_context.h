#pragma once

#include <map>
#include <tuple>

#include "client/api/headend_client.h"
#include "gateway/playback/link_budget.h"
#include "gateway/playlists/rendition.h"

namespace stripecast {

// The renditions that any playback uses, by title id, version and index.
using RenditionCache = std::map<std::tuple<uint64_t, uint64_t, RenditionIndex>, std::weak_ptr<const Rendition>>;

// What the playbacks of a gateway share. The referents outlive them.
struct PlaybackContext {
  Runtime runtime;
  HeadendClient& headend;
  LinkBudget& link_budget;
  RenditionCache& renditions;
};

}  // namespace stripecast
