#pragma once

#include <memory>
#include <span>

#include "auth/key_ring.h"
#include "gateway/capacity_monitor.h"
#include "gateway/gateway_options.h"
#include "io/runtime.h"

namespace stripecast {

// Serves titles as HLS and DASH, and the player page. It only caches: the URLs in its playlists carry the stream's
// ticket, so any gateway serves any playback. docs/players.md lists the routes. Not thread-safe.
class Gateway {
 public:
  // `keys` and the referents of `host` must outlive the gateway. HTTP and the playbacks run on the loops of `workers`,
  // which are one or more runtimes that share ports. Those loops must not run during this call, or during or after the
  // gateway's destruction.
  static Result<std::unique_ptr<Gateway>> Start(Runtime runtime, const GatewayHost& host, const KeyRing& keys,
                                                const GatewayOptions& options, std::span<const Runtime> workers = {});
  virtual ~Gateway() = default;

  // Stops serving, and blocks until the responses that have begun are written. Returns false if `timeout` ends first.
  // The loops of `workers` must be running on other threads.
  virtual bool DrainResponses(Duration timeout) = 0;
};

}  // namespace stripecast
