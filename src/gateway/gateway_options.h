#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/net/address_syntax.h"

namespace stripecast {

// The settings of a gateway. VisitFields names the keys of its configuration file.
struct GatewayOptions {
  std::string name;  // Stable across restarts; unique in the cluster.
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

  void VisitFields(auto&& visit) {
    visit("name", name);
    visit("listen", listen, kListenSyntax);
    visit("metrics_listen", metrics_listen, kListenSyntax);
    visit("headends", headends, kHttpServerSyntax);
    visit("failover_urls", failover_urls, kOriginSyntax);
    visit("link_mbit", link_mbit, 0.01);
    visit("takeover_reserve_mbit", takeover_reserve_mbit);
    visit("cache_mib", cache_mib);
    visit("max_playbacks_per_url", max_playbacks_per_url);
    visit("worker_threads", worker_threads, 1, 64);
  }
};

}  // namespace stripecast
