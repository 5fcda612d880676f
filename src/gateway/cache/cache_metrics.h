#pragma once

#include "base/metrics.h"

namespace stripecast {

inline prometheus::Counter& GetFetchedByteCounter(prometheus::Registry& registry) {
  return GetCounter(registry, "gateway_fetched_bytes_total", "Bytes of the units that were fetched from the nodes.");
}

}  // namespace stripecast
