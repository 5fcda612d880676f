#pragma once

#include "client/api/headend_client.h"
#include "gateway/cache/unit_loader.h"
#include "gateway/playback/gateway_capacity.h"
#include "gateway/playback/media_cache.h"

namespace stripecast {

// What the playbacks of one event loop share. The referents outlive them.
struct PlaybackContext {
  Runtime runtime;
  HeadendClient& headend;
  GatewayCapacity& capacity;
  UnitLoader& units;
  MediaCache& media;
};

}  // namespace stripecast
