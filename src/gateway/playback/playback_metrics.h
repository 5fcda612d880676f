#pragma once

#include "protocol/experience.h"

namespace stripecast {

inline prometheus::Gauge& GetPlaybackGauge(prometheus::Registry& registry) {
  return GetGauge(registry, "gateway_playbacks", "Playbacks that have an open stream.");
}

inline prometheus::Gauge& GetNodeConnectionGauge(prometheus::Registry& registry) {
  return GetGauge(registry, "gateway_node_connections", "Connections that the gateway keeps to nodes.");
}

inline prometheus::Counter& GetSentByteCounter(prometheus::Registry& registry) {
  return GetCounter(registry, "gateway_sent_bytes_total", "Bytes of the responses to players.");
}

inline prometheus::Counter& GetLinkRefusalCounter(prometheus::Registry& registry) {
  return GetRefusalCounter(registry, "gateway_link");
}

}  // namespace stripecast
