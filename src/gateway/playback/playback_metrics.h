#pragma once

#include "protocol/experience.h"

namespace stripecast {

inline prometheus::Gauge& GetPlaybackGauge(prometheus::Registry& registry) {
  return GetGauge(registry, "gateway_playbacks", "Playbacks that have an open stream.");
}

inline prometheus::Counter& GetLinkRefusalCounter(prometheus::Registry& registry) {
  return GetRefusalCounter(registry, "gateway_link");
}

}  // namespace stripecast
