#pragma once

#include "headend/cluster/cluster_view.h"

namespace stripecast {

// What the CPUs of a group can deliver. The defaults stand for nodes that have not reported.
struct CpuCapacity {
  double node_mbit = 0;    // See GroupResources::cpu_mbit.
  double stream_mbit = 0;  // See GroupResources::cpu_stream_mbit.
};

// Extrapolates the capacity of `group` from its nodes' calibration and measured cost. Nodes of any of `groups` may
// share their cores.
CpuCapacity EstimateCpuCapacity(const std::map<GroupIndex, GroupView>& groups, GroupIndex group);

}  // namespace stripecast
