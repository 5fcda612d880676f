#pragma once

#include "headend/cluster/cluster_view.h"

namespace stripecast {

// Leaves CPU time for starts and seeks, for the failover itself, and for the error of the measurement.
constexpr double kCpuUtilization = 0.8;

// What the CPUs of a group can deliver. The defaults stand for nodes that have not reported.
struct CpuCapacity {
  // Returns the least mean interval between starts at `bits_per_second`. No reservation covers a start's handshakes
  // and first units, which cost as much as 10 to 20 s of playback, so they get a part of the CPU time that is idle.
  [[nodiscard]] Duration GetStartInterval(double bits_per_second) const;
  // Likewise for resumes, which may take half of the CPU time even if less is idle.
  [[nodiscard]] Duration GetResumeInterval(double bits_per_second) const;

  double node_mbit = 0;    // See GroupResources::cpu_mbit.
  double stream_mbit = 0;  // See GroupResources::cpu_stream_mbit.
  // The time in which the idle CPU of the busiest node accepts a connection, and sends its share of a group's byte.
  double idle_seconds_per_connection = 0;
  double idle_seconds_per_byte = 0;
  double idle_share = 1;  // Of that node's CPU time.
};

// Extrapolates the capacity of `group` from its nodes' calibration and measured cost. Nodes of any of `groups` may
// share their cores.
CpuCapacity EstimateCpuCapacity(const std::map<GroupIndex, GroupView>& groups, GroupIndex group);

}  // namespace stripecast
