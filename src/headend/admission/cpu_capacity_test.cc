#include "headend/admission/cpu_capacity.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

// Returns the status of a node on 2 cores that were calibrated at 8,000 Mbit/s each.
proto::CpuStatus MakeStatus(double work_mbit, double used_core_count) {
  proto::CpuStatus cpu;
  cpu.set_seconds_per_byte(1e-9);
  cpu.set_seconds_per_connection(1e-3);
  cpu.set_pool_core_count(2);
  cpu.set_work_mbit(work_mbit);
  cpu.set_used_core_count(used_core_count);
  return cpu;
}

CpuCapacity EstimateCapacity(proto::CpuStatus cpu, bool shares_cores, GroupIndex group_count = 1) {
  std::map<GroupIndex, GroupView> groups;
  for (uint32_t index = 0; index < 8 * group_count; ++index) {
    cpu.set_pool_id(shares_cores ? 0 : index);
    groups[index / 8].config.add_slots();
    *groups[index / 8].slots.emplace_back().status.mutable_cpu() = cpu;
  }
  return EstimateCpuCapacity(groups, 0);
}

TEST(CpuCapacityTest, DividesCalibratedCoresAmongTheNodesThatShareThem) {
  EXPECT_NEAR(EstimateCapacity(MakeStatus(0, 0), false).node_mbit, 8000, 1);
  EXPECT_NEAR(7 * EstimateCapacity(MakeStatus(0, 0), true).node_mbit, 16'000, 1);
  EXPECT_NEAR(7 * EstimateCapacity(MakeStatus(0, 0), true, 2).node_mbit, 8000, 1);
}

TEST(CpuCapacityTest, SurvivorsInheritNoTimeFromADeadNodeOnAnotherMachine) {
  // Eight machines, each with one node of each of eight groups.
  std::map<GroupIndex, GroupView> groups;
  for (uint32_t index = 0; index < 64; ++index) {
    groups[index / 8].config.add_slots();
    proto::CpuStatus& cpu = *groups[index / 8].slots.emplace_back().status.mutable_cpu() = MakeStatus(0, 0);
    cpu.set_pool_id(index % 8);
  }
  EXPECT_NEAR(8 * EstimateCpuCapacity(groups, 0).node_mbit, 16'000, 1);
}

TEST(CpuCapacityTest, AGroupGetsOnlyWhatABusierGroupLeavesOfTheirPool) {
  // Group 1 uses 60% of the pool's 16,000 Mbit/s, so 20% remain below kCpuUtilization.
  std::map<GroupIndex, GroupView> groups;
  for (uint32_t index = 0; index < 16; ++index) {
    groups[index / 8].config.add_slots();
    *groups[index / 8].slots.emplace_back().status.mutable_cpu() =
        index < 8 ? MakeStatus(0, 0) : MakeStatus(1200, 0.15);
  }
  EXPECT_NEAR(kCpuUtilization * 7 * EstimateCpuCapacity(groups, 0).node_mbit, 0.2 * 16'000, 1);
}

TEST(CpuCapacityTest, MeasuredCostReplacesTheCalibration) {
  EXPECT_NEAR(7 * EstimateCapacity(MakeStatus(125, 0.0625), true).node_mbit, 10'000, 1);
  EXPECT_NEAR(7 * EstimateCapacity(MakeStatus(250, 0.125), true).node_mbit, 4000, 1);
}

TEST(CpuCapacityTest, StartsTakeAShareOfTheIdleCpuTime) {
  // A start at 4 Mbit/s costs 8 ms for its connections and 3 ms for its bytes.
  const auto get_used_core_count = [](const proto::CpuStatus& cpu) {
    return 11e-3 / ToSeconds(EstimateCapacity(cpu, true).GetStartInterval(4e6));
  };
  EXPECT_NEAR(get_used_core_count(MakeStatus(0, 0)), 0.7 * 2, 0.01);
  EXPECT_NEAR(get_used_core_count(MakeStatus(250, 0.1875)), 0.7 * 0.5, 0.01);
  EXPECT_EQ(CpuCapacity().GetStartInterval(4e6), 0s);
}

TEST(CpuCapacityTest, OneBusyThreadLimitsANodeWithIdleCores) {
  proto::CpuStatus cpu = MakeStatus(1000, 0.5);
  cpu.set_thread_share(0.5);
  EXPECT_NEAR(EstimateCapacity(cpu, false).node_mbit, 2000, 1);
}

TEST(CpuCapacityTest, OtherProcessesCountOnlyIfTheNodeWaitsForThem) {
  proto::CpuStatus cpu = MakeStatus(2000, 1);
  cpu.set_core_busy_share(1);
  EXPECT_NEAR(EstimateCapacity(cpu, false).node_mbit, 4000, 1);
  cpu.set_waiting_core_count(0.3);
  EXPECT_NEAR(EstimateCapacity(cpu, false).node_mbit, 2000, 1);
}

}  // namespace
}  // namespace stripecast
