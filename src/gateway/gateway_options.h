#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/net/address_syntax.h"
#include "protocol/origin_reservation.h"

namespace stripecast {

inline constexpr StringSyntax kSecretSyntax{
    [](const std::string& text) {
      return text.size() >= 16 && std::ranges::all_of(text, [](char byte) { return byte > ' ' && byte <= '~'; });
    },
    "at least 16 printable ASCII characters without spaces, such as the output of `openssl rand -hex 16`"};

// The settings of a gateway. VisitFields names the keys of its configuration file.
struct GatewayOptions {
  std::string name;     // Stable across restarts; unique in the cluster.
  std::string machine;  // A rolling restart takes the processes of one machine together.
  std::string listen = "127.0.0.1:7420";
  std::string metrics_listen;  // Apart from `listen`, which is public. If it is empty, metrics are not served.
  std::vector<std::string> headends;
  // The origins at which players reach the gateways. A loader moves to another of them if its own fails.
  std::vector<std::string> failover_urls;
  // The rate of the gateway's link, each way. New playbacks are refused when their bitrates no longer fit.
  double link_mbit = 10'000;
  // The part of `link_mbit` that only playbacks from another gateway may use, besides the reserve for the loss of one.
  double takeover_reserve_mbit = 0;
  // The memory for units. The daemon replaces 0 by a share of the machine's.
  uint32_t cache_mib = 0;
  // Limits what one leaked or misused URL can reserve.
  uint32_t max_playbacks_per_url = 16;
  // Each thread serves HTTP and receives the units of a share of the playbacks.
  uint32_t worker_threads = 4;
  // If there are any, the routes of a CDN require one of them, so that its viewers cannot bypass it.
  std::vector<std::string> cdn_secrets;
  // An edge serves a revoked playback for at most this time.
  uint32_t cdn_authorization_s = 10;
  // Up to this share of the gateway, CDN playbacks reserve their bitrates even if they cause no cache miss.
  double cdn_origin_share = kDefaultOriginShare;

  void VisitFields(auto&& visit) {
    visit("name", name);
    visit("machine", machine);
    visit("listen", listen, kListenSyntax);
    visit("metrics_listen", metrics_listen, kListenSyntax);
    visit("headends", headends, kHttpServerSyntax);
    visit("failover_urls", failover_urls, kOriginSyntax);
    visit("link_mbit", link_mbit, 0.01);
    visit("takeover_reserve_mbit", takeover_reserve_mbit);
    visit("cache_mib", cache_mib);
    visit("max_playbacks_per_url", max_playbacks_per_url);
    visit("worker_threads", worker_threads, 1, 64);
    visit("cdn_secrets", cdn_secrets, kSecretSyntax);
    visit("cdn_authorization_s", cdn_authorization_s, 3, 60);
    visit("cdn_origin_share", cdn_origin_share, 0.01, 1.0);
  }
};

}  // namespace stripecast
