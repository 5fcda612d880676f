#include "tools/load/http/server_selector.h"

#include <algorithm>

#include "tools/load/random.h"

namespace stripecast {

GatewayOrder::GatewayOrder(const std::vector<ServerHandle>& gateways, uint64_t seed) {
  LoadRandom random(seed);
  for (const ServerHandle& gateway : gateways) {
    gateways_.insert(gateways_.begin() + random.GenerateIndex(gateways_.size() + 1), gateway);
  }
}

// Concurrent requests that fail on one gateway advance the order once.
void GatewayOrder::AvoidServer(const ServerHandle& server) {
  if (server == gateways_.front()) std::ranges::rotate(gateways_, gateways_.begin() + 1);
}

}  // namespace stripecast
