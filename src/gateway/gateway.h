#pragma once

#include <memory>
#include <span>

#include "auth/key_ring.h"
#include "gateway/gateway_options.h"
#include "io/runtime.h"

namespace stripecast {

// Serves titles as HLS and DASH, and the player page. It stores nothing: the URLs in its playlists name the stream, so
// any other gateway can continue a playback. docs/players.md lists the routes. Not thread-safe.
class Gateway {
 public:
  // `keys` must outlive the gateway. HTTP and the playbacks run on the loops of `workers`, which are one or more
  // runtimes that share ports. Those loops must not run during this call, or during or after the gateway's destruction.
  static Result<std::unique_ptr<Gateway>> Start(Runtime runtime, const KeyRing& keys, const GatewayOptions& options,
                                                std::span<const Runtime> workers = {});
  virtual ~Gateway() = default;
};

}  // namespace stripecast
