#pragma once

#include "base/metrics.h"
#include "headend/cluster/cluster_state.h"
#include "headend/cluster/event_log.h"
#include "headend/cluster/view_publisher.h"
#include "protocol/api_error.h"

namespace stripecast {

// Returns the body of GET /v1/status, which docs/openapi.yaml describes, except for its cluster_id and gateways.
Json MakeClusterStatus(const ClusterState& state, const ViewPublisher& view, const EventLog& events, TimePoint now,
                       WallTime wall_time);

// Sets the gauges that count nodes, groups and head-ends by their state.
void UpdateClusterMetrics(const ClusterState& state, const ViewPublisher& view, TimePoint now, WallTime wall_time,
                          prometheus::Registry& metrics);

}  // namespace stripecast
