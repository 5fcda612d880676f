#include "headend/admission/cpu_capacity.h"

#include <algorithm>
#include <limits>

namespace stripecast {
namespace {

// Below this utilization, timers and wakeups inflate the measured cost, so the calibration stands in for the
// difference.
constexpr double kMinMeasuredUtilization = 0.5;
// Background work and other processes never reduce a capacity below this share of the calibrated one.
constexpr double kMinCalibratedShare = 0.1;
// The share of the idle CPU time that starts may take, and the media that each sends at once.
constexpr double kStartShare = 0.7;
constexpr double kStartSeconds = 6;
// A burst of resumes leaves no idle time itself, and most of them replace a viewer that has used some.
constexpr double kMinResumeIdleShare = 0.5;
// A report and its acknowledgement, on each node.
constexpr double kMessagesPerStreamSecond = 2;
// Other processes' use of a node's cores counts in full if it makes the node wait for this share of the time.
constexpr double kSaturatedWaitShare = 0.25;

struct Pool {
  double node_count = 0;  // Includes dead nodes.
  double used_core_count = 0;
  double work_mbit = 0;
  double group_node_count = 0;  // The part of node_count that belongs to the estimated group.
  double group_work_mbit = 0;
};

double GetStreamMbit(const proto::CpuStatus& cpu) {
  return 8e-6 * kMessagesPerStreamSecond * cpu.seconds_per_message() / cpu.seconds_per_byte();
}

double GetWorkMbit(const proto::CpuStatus& cpu) {
  return cpu.work_mbit() + (cpu.subscription_count() * GetStreamMbit(cpu));
}

// Returns the work at which a resource that has `utilization` at `work_mbit` is saturated.
double ExtrapolateWork(double work_mbit, double utilization, double calibrated_mbit) {
  const double assumed_utilization = std::max(0.0, kMinMeasuredUtilization - utilization);
  return std::max((work_mbit + assumed_utilization * calibrated_mbit) / (utilization + assumed_utilization),
                  kMinCalibratedShare * calibrated_mbit);
}

// Calls `visit(cpu_status, is_live)` for each node of `group` that has reported.
void VisitNodes(const GroupView& group, const auto& visit) {
  for (SlotIndex slot = 0; slot < group.slots.size(); ++slot) {
    const proto::CpuStatus& cpu = group.slots[slot].status.cpu();
    if (cpu.seconds_per_byte() > 0) visit(cpu, !HasSlot(group.GetFaultySlots(), slot));
  }
}

}  // namespace

Duration CpuCapacity::GetStartInterval(double bits_per_second) const {
  const double byte_count = kStartSeconds * bits_per_second / 8;
  return FromSeconds((idle_seconds_per_connection + (byte_count * idle_seconds_per_byte)) / kStartShare);
}

Duration CpuCapacity::GetResumeInterval(double bits_per_second) const {
  return FromSeconds(ToSeconds(GetStartInterval(bits_per_second)) * std::min(idle_share / kMinResumeIdleShare, 1.0));
}

CpuCapacity EstimateCpuCapacity(const std::map<GroupIndex, GroupView>& groups, GroupIndex group) {
  std::map<uint64_t, Pool> pools;
  double group_work_mbit = 0;
  double live_count = 0;
  VisitNodes(groups.at(group), [&](const proto::CpuStatus& cpu, bool is_live) {
    if (!is_live) return;
    pools.try_emplace(cpu.pool_id());
    group_work_mbit += GetWorkMbit(cpu);
    ++live_count;
  });
  if (live_count == 0) return {};
  for (const auto& [index, view] : groups) {
    VisitNodes(view, [&](const proto::CpuStatus& cpu, bool is_live) {
      const auto pool = pools.find(cpu.pool_id());
      if (pool == pools.end()) return;
      ++pool->second.node_count;
      if (index == group) ++pool->second.group_node_count;
      if (!is_live) return;
      pool->second.used_core_count += cpu.used_core_count();
      pool->second.work_mbit += GetWorkMbit(cpu);
      if (index == group) pool->second.group_work_mbit += GetWorkMbit(cpu);
    });
  }

  const GroupLayout layout = GetGroupLayout(groups.at(group).config);
  CpuCapacity capacity{.node_mbit = std::numeric_limits<double>::max()};
  VisitNodes(groups.at(group), [&](const proto::CpuStatus& cpu, bool is_live) {
    if (!is_live) return;
    const Pool& pool = pools.at(cpu.pool_id());
    const double core_mbit = 8e-6 / cpu.seconds_per_byte();
    const double pool_utilization =
        std::max(pool.used_core_count / cpu.pool_core_count(),
                 std::min(cpu.core_busy_share(), cpu.waiting_core_count() / kSaturatedWaitShare));
    // A node gets an equal part of its pool, or more if its group is busier than the others.
    const double equal_share = 1 / pool.node_count;
    const double busy_share = pool.work_mbit > group_work_mbit ? group_work_mbit / live_count / pool.work_mbit : 0;
    const double pool_mbit = ExtrapolateWork(pool.work_mbit, pool_utilization, cpu.pool_core_count() * core_mbit);
    // Other groups keep the streams that they admitted while this one was idle, also beyond their equal parts.
    const double free_share = 1 - ((pool.work_mbit - pool.group_work_mbit) / (kCpuUtilization * pool_mbit));
    const double node_share = std::min(std::max(equal_share, busy_share),
                                       std::max(free_share / pool.group_node_count, kMinCalibratedShare * equal_share));
    // Survivors inherit the parts of dead nodes, but only of those that cannot be in another pool.
    const double survivor_factor = std::max(pool.group_node_count / layout.GetSurvivorCount(), 1.0);
    capacity.node_mbit = std::min({capacity.node_mbit, pool_mbit * node_share * survivor_factor,
                                   ExtrapolateWork(GetWorkMbit(cpu), cpu.thread_share(), core_mbit)});
    capacity.stream_mbit += GetStreamMbit(cpu) * layout.GetSurvivorCount() / live_count;

    const double idle_share = std::max(1 - std::max(pool_utilization, cpu.thread_share()), kMinCalibratedShare);
    capacity.idle_share = std::min(capacity.idle_share, idle_share);
    const double idle_core_count = idle_share * cpu.pool_core_count() * std::max(equal_share, busy_share);
    capacity.idle_seconds_per_connection =
        std::max(capacity.idle_seconds_per_connection, cpu.seconds_per_connection() / idle_core_count);
    capacity.idle_seconds_per_byte =
        std::max(capacity.idle_seconds_per_byte, cpu.seconds_per_byte() / (live_count * idle_core_count));
  });
  return capacity;
}

}  // namespace stripecast
