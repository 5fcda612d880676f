#include "headend/streams/cpu_budget.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

// Returns how many of 1,000 requests a second for 4 Mbit/s start within `duration`. Each start costs 40 Mbit.
int CountStarts(double node_mbit, double reserved_mbit, Duration duration) {
  CpuBudget budget;
  budget.UpdateCapacity({.node_mbit = node_mbit, .stream_mbit = 0.5}, TimePoint(1h));
  int start_count = 0;
  for (TimePoint now(1h); now < TimePoint(1h + duration); now += 1ms) {
    if (!budget.AllowsStart(now)) continue;
    budget.RecordStart(4e6, {.link_rate = 1e6 * reserved_mbit}, 9, now);
    ++start_count;
  }
  return start_count;
}

TEST(CpuBudgetTest, StartsTakeHalfOfTheUnreservedCpuTime) {
  EXPECT_NEAR(CountStarts(1000, 0, 9500ms), 1000, 1);
  EXPECT_NEAR(CountStarts(1000, 4000, 9500ms), 500, 1);
  EXPECT_NEAR(CountStarts(1000, 8000, 9500ms), 200, 1);
  EXPECT_NEAR(CountStarts(1000, 0, 100ms), 60, 1);
}

TEST(CpuBudgetTest, DoesNotLimitNodesThatHaveNotReported) { EXPECT_EQ(CountStarts(0, 0, 1s), 1000); }

TEST(CpuBudgetTest, CapacityFallsAtOnceAndRisesGradually) {
  CpuBudget budget;
  TimePoint now(1h);
  const auto report_capacity = [&](double node_mbit, Duration duration) {
    budget.UpdateCapacity({.node_mbit = node_mbit}, now += duration);
    return budget.capacity().node_mbit;
  };
  EXPECT_DOUBLE_EQ(report_capacity(1000, 0s), 1000);
  EXPECT_DOUBLE_EQ(report_capacity(500, 250ms), 500);
  EXPECT_GT(report_capacity(1000, 250ms), 970);
  EXPECT_LT(report_capacity(1500, 2s), 1070);
  EXPECT_GT(report_capacity(1500, 60s), 1490);
}

}  // namespace
}  // namespace stripecast
