#include "node/positions/retention_clock.h"

#include <gtest/gtest.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

class RetentionClockTest : public testing::Test {
 protected:
  // Returns the wall clock's lead afterward, in hours.
  int64_t RunForDays(int day_count) {
    for (int day = 0; day < day_count; ++day) {
      clock.ReadState();
      world.RunFor(24h);
    }
    return (process.loop().GetWallTime() - clock.ReadTime()) / 1h;
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  RetentionClock clock{process.loop()};
};

TEST_F(RetentionClockTest, AdoptsALeadOnlyAfterThirtyDays) {
  EXPECT_GT(RunForDays(29), 24 * 365);
  EXPECT_EQ(RunForDays(2), 0);
  RunForDays(28);
  process.loop().ShiftWallClock(1000h);
  EXPECT_EQ(RunForDays(29), 1000);
  EXPECT_EQ(RunForDays(2), 0);
}

TEST_F(RetentionClockTest, AClockThatIsBrieflyBehindDelaysNothing) {
  ASSERT_EQ(RunForDays(31), 0);
  process.loop().ShiftWallClock(-1000h);
  EXPECT_EQ(RunForDays(1), 0);
  process.loop().ShiftWallClock(1000h);
  EXPECT_EQ(RunForDays(1), 0);
}

}  // namespace
}  // namespace stripecast
