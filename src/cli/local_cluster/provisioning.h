#pragma once

#include "cli/local_cluster/cluster_directory.h"

namespace stripecast {

// Gives `directory` the topology: generates the secrets and configuration files that it lacks, and applies
// `topology.settings` to all of them. An invalid topology or setting throws before anything is written. An existing
// cluster can only gain processes.
void ProvisionCluster(ClusterDirectory& directory, ClusterTopology topology);

}  // namespace stripecast
