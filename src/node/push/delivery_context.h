#pragma once

#include "node/positions/position_service.h"
#include "node/push/delivery_statistics.h"
#include "node/push/experience_inbox.h"
#include "node/push/health_monitor.h"
#include "node/push/lease_waiters.h"
#include "node/push/load_monitor.h"
#include "node/push/reconstruction_cache.h"
#include "node/push/session_budgets.h"
#include "node/push/start_pacer.h"
#include "node/push/stream_budgets.h"
#include "node/reconstruction/data_path.h"

namespace stripecast {

// What all subscriptions and unit requests of a node share. The referents outlive them.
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
  InputScheduler& input_scheduler;
  LeaseWaiters& lease_waiters;
};

}  // namespace stripecast
