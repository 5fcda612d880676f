#include "client/viewer/failover_policy.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart{100s};

TEST(FailoverPolicyTest, RepeatedPausesCauseOneExclusion) {
  FailoverPolicy policy;
  for (int second = 0; second < 60; ++second) {
    const bool is_paused = second < 45 && second % 9 < 4;
    policy.Update(is_paused ? GetSlotBit(2) : 0, kStart + std::chrono::seconds(second));
    ASSERT_EQ(policy.excluded_slots(), GetSlotBit(2)) << "at " << second << " s";
  }
}

TEST(FailoverPolicyTest, HoldDownDoublesWhenASlotFailsAgain) {
  FailoverPolicy policy;
  TimePoint now = kStart;
  for (const Duration expected_hold_down : {10s, 20s, 40s}) {
    policy.Update(GetSlotBit(1), now);
    policy.Update(0, now + 1s);
    now += 1s + expected_hold_down;
    EXPECT_EQ(policy.GetNextUpdateTime(), now);
    policy.Update(0, now);
    EXPECT_EQ(policy.excluded_slots(), 0);
  }
}

TEST(FailoverPolicyTest, ExcludesOneSlotAndSwitchesOnlyOnceThatIsHealthy) {
  FailoverPolicy policy;
  policy.Update(GetSlotBit(5), kStart);
  policy.Update(GetSlotBit(5) | GetSlotBit(1), kStart + 1s);
  EXPECT_EQ(policy.excluded_slots(), GetSlotBit(5));
  policy.Update(GetSlotBit(1), kStart + 2s);
  EXPECT_EQ(policy.excluded_slots(), GetSlotBit(1));
}

TEST(FailoverPolicyTest, WithTwoParitiesKeepsTwoFaultySlotsAndReturnsARecoveredOneAtTheNextFault) {
  FailoverPolicy policy(2);
  const TimePoint now;
  policy.Update(0b1000, now);
  policy.Update(0b1100, now);
  policy.Update(0b1101, now);
  EXPECT_EQ(policy.excluded_slots(), 0b1100);
  policy.Update(0b0101, now);
  EXPECT_EQ(policy.excluded_slots(), 0b0101);
  policy.Update(0, now);
  EXPECT_EQ(policy.excluded_slots(), 0b0101);
  policy.Update(0b0010, now);
  EXPECT_EQ(policy.excluded_slots(), 0b0010);
  EXPECT_EQ(policy.GetNextUpdateTime(), TimePoint::max());
}

}  // namespace
}  // namespace stripecast
