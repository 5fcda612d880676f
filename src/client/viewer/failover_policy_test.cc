#include "client/viewer/failover_policy.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart{100s};

TEST(FailoverPolicyTest, RepeatedPausesCauseOneExclusion) {
  FailoverPolicy policy;
  for (int second = 0; second < 60; ++second) {
    const bool is_paused = second < 45 && second % 9 < 4;
    policy.Update(is_paused ? GetSlotBit(2) : 0, false, kStart + std::chrono::seconds(second));
    ASSERT_EQ(policy.excluded_slot(), 2) << "at " << second << " s";
  }
}

TEST(FailoverPolicyTest, HoldDownDoublesWhenASlotFailsAgain) {
  FailoverPolicy policy;
  TimePoint now = kStart;
  for (const Duration expected_hold_down : {10s, 20s, 40s}) {
    policy.Update(GetSlotBit(1), false, now);
    policy.Update(0, false, now + 1s);
    now += 1s + expected_hold_down;
    EXPECT_EQ(policy.GetNextUpdateTime(), now);
    policy.Update(0, false, now);
    EXPECT_EQ(policy.excluded_slot(), std::nullopt);
  }
}

TEST(FailoverPolicyTest, ExcludesOneSlotAndSwitchesOnlyOnceThatIsHealthy) {
  FailoverPolicy policy;
  policy.Update(GetSlotBit(5), false, kStart);
  policy.Update(GetSlotBit(5) | GetSlotBit(1), false, kStart + 1s);
  EXPECT_EQ(policy.excluded_slot(), 5);
  policy.Update(GetSlotBit(1), false, kStart + 2s);
  EXPECT_EQ(policy.excluded_slot(), 1);
}

TEST(FailoverPolicyTest, AFailedReconstructionEndsTheHoldDownOfAHealthySlotOnly) {
  FailoverPolicy policy;
  policy.Update(GetSlotBit(5), true, kStart);
  EXPECT_EQ(policy.excluded_slot(), 5);
  policy.Update(0, true, kStart + 1s);
  EXPECT_EQ(policy.excluded_slot(), std::nullopt);
}

}  // namespace
}  // namespace stripecast
