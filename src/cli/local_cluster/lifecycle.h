#pragma once

#include "cli/local_cluster/cluster_directory.h"
#include "cli/session/client_session.h"

namespace stripecast {

// Starts each process of the provisioned cluster that is not running, forms its new groups, and returns when every
// group admits viewers with full redundancy; a group that stays degraded is only a warning. Throws if a process exits
// or does not answer within two minutes.
void StartCluster(ClusterDirectory& directory, ClientSession& session);

// Returns when every process has ended.
void StopCluster(const ClusterDirectory& directory);

}  // namespace stripecast
