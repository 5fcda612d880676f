#include "headend/streams/overload_limit.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);

std::vector<SlotView> MakeSlots(int overloaded_count) {
  std::vector<SlotView> slots(8);
  for (int slot = 0; slot < overloaded_count; ++slot)
    slots[slot].status.mutable_delivery()->set_cpu_overload_share(0.9);
  return slots;
}

TEST(OverloadLimitTest, IgnoresAMinorityOfOverloadedNodes) {
  EXPECT_TRUE(OverloadLimit().AllowsStream(MakeSlots(4), 1000, kStart));
}

TEST(OverloadLimitTest, RefusesDuringAnOverloadAndThenRisesGradually) {
  OverloadLimit limit;
  EXPECT_FALSE(limit.AllowsStream(MakeSlots(5), 1000, kStart));
  EXPECT_TRUE(limit.AllowsStream(MakeSlots(0), 900, kStart + 1s));
  EXPECT_FALSE(limit.AllowsStream(MakeSlots(0), 1000, kStart + 1s));
  EXPECT_TRUE(limit.AllowsStream(MakeSlots(0), 1000, kStart + 10s));
  EXPECT_FALSE(limit.AllowsStream(MakeSlots(0), 1200, kStart + 10s));
  EXPECT_TRUE(limit.AllowsStream(MakeSlots(0), 100'000, kStart + 61s));
}

TEST(StartupBacklogTest, IgnoresTheLastStatusOfAFaultyNode) {
  GroupView group{.slots = MakeSlots(0)};
  EXPECT_FALSE(HasStartupBacklog(group));
  group.slots[3].status.mutable_delivery()->set_has_startup_backlog(true);
  EXPECT_TRUE(HasStartupBacklog(group));
  group.unreachable_slots = GetSlotBit(3);
  EXPECT_FALSE(HasStartupBacklog(group));
}

TEST(RecoveryCapacityTest, IsKeptOnlyInABusyGroupWithTwoSuspectedSlots) {
  GroupView group{.slots = MakeSlots(0)};
  group.unreachable_slots = GetSlotBit(3) | GetSlotBit(4);
  group.suspected_slots = GetSlotBit(3);
  EXPECT_FALSE(NeedsRecoveryCapacity(group, 0.9));
  group.suspected_slots = group.unreachable_slots;
  EXPECT_TRUE(NeedsRecoveryCapacity(group, 0.9));
  EXPECT_FALSE(NeedsRecoveryCapacity(group, 0.4));
}

}  // namespace
}  // namespace stripecast
