#pragma once

#include "headend/catalog/marker_sender.h"
#include "headend/cluster/command_order.h"
#include "headend/placement/replica_planner.h"

namespace stripecast {

// The HTTP routes that prepare a title for an audience, and release it. The arguments must outlive it.
class PreparationRoutes {
 public:
  PreparationRoutes(const CatalogContext& context, ReplicaPlanner& planner, MarkerSender& marker_sender,
                    CommandOrder& commands);

 private:
  TaskGroup calls_;
};

}  // namespace stripecast
