#pragma once

#include "headend/catalog/replica_planner.h"

namespace stripecast {

// Adds the routes of /v1/titles/{name}/preparation. The arguments must outlive the API server's last request.
void AddPreparationRoutes(const CatalogContext& context, ReplicaPlanner& planner);

}  // namespace stripecast
