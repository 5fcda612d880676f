#pragma once

#include "node/delivery/experience_inbox.h"
#include "node/delivery/load_monitor.h"
#include "node/delivery/stream_rate_limiter.h"
#include "node/position/position_service.h"
#include "node/reconstruction/data_path.h"

namespace stripecast {

// What all subscriptions of a node share. The referents outlive them.
struct DeliveryContext {
  NodeContext node;
  Membership& membership;
  ReplicaStore& store;
  PositionService& positions;
  DataPath& data_path;
  LoadMonitor& load_monitor;
  StreamRateLimiter& rate_limiter;
  ExperienceInbox& experience_inbox;
};

}  // namespace stripecast
