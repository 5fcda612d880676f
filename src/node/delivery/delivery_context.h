#pragma once

#include "node/delivery/crowd_detector.h"
#include "node/delivery/delivery_statistics.h"
#include "node/delivery/experience_inbox.h"
#include "node/delivery/health_monitor.h"
#include "node/delivery/load_monitor.h"
#include "node/delivery/reconstruction_cache.h"
#include "node/delivery/session_budgets.h"
#include "node/delivery/start_pacer.h"
#include "node/delivery/stream_budgets.h"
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
  ExperienceInbox& experience_inbox;
  HealthMonitor& health_monitor;
  DeliveryStatistics& statistics;
  StreamBudgets& reservations;
  SessionBudgets& session_budgets;
  ReconstructionCache& reconstructions;
  StartPacer& start_pacer;
  CrowdDetector& crowd_detector;
};

}  // namespace stripecast
