#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/runtime.h"
#include "protocol/key_ring.h"

namespace stripecast {

struct GatewayOptions {
  std::string listen = "127.0.0.1:7420";
  std::vector<std::string> headends;
  // The rate of the gateway's link, each way. New playbacks are refused when their bitrates no longer fit.
  double link_mbit = 10'000;
  // The part of `link_mbit` that only playbacks taken over from another gateway may use.
  double takeover_reserve_mbit = 0;
  // Limits what one leaked or misused URL can reserve through this gateway.
  uint32_t max_playbacks_per_url = 16;

  void VisitFields(auto&& visit) {
    visit("listen", listen);
    visit("headends", headends);
    visit("link_mbit", link_mbit);
    visit("takeover_reserve_mbit", takeover_reserve_mbit);
    visit("max_playbacks_per_url", max_playbacks_per_url);
  }
};

// Serves titles as HLS and DASH, and the player page. It stores nothing: the URLs in its playlists name the stream, so
// any other gateway can continue a playback. docs/players.md lists the routes. Not thread-safe.
class Gateway {
 public:
  // `keys` must outlive the gateway.
  static Result<std::unique_ptr<Gateway>> Start(Runtime runtime, const KeyRing& keys, GatewayOptions options);
  virtual ~Gateway() = default;

  // Returns "host:port" with the port that was bound.
  [[nodiscard]] virtual std::string GetAddress() const = 0;
};

}  // namespace stripecast
