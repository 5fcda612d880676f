#include "client/viewer/hedge_policy.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

bool ShouldHedgeFirstTime(const TransferEvidence& evidence) {
  return ShouldHedge(evidence, /*is_path_suspect=*/false, /*was_hedged=*/false);
}

constexpr TransferEvidence kSilent{.time_to_deadline = kGuardedSlack};
constexpr TransferEvidence kTrickling{.time_to_deadline = kGuardedSlack, .sender_time = 5s};

TEST(HedgePolicyTest, HedgesAnUnresponsiveSenderUnlessThePathIsSuspect) {
  for (const TransferEvidence& evidence : {kSilent, kTrickling}) {
    EXPECT_TRUE(ShouldHedgeFirstTime(evidence));
    EXPECT_FALSE(ShouldHedge(evidence, /*is_path_suspect=*/true, /*was_hedged=*/false));
  }
}

TEST(HedgePolicyTest, AnAnsweringSenderMayUseTheGuardedSlack) {
  EXPECT_FALSE(ShouldHedgeFirstTime({.time_to_deadline = kGuardedSlack, .has_answered = true}));
  EXPECT_TRUE(ShouldHedgeFirstTime({.time_to_deadline = 800ms, .has_answered = true}));
  EXPECT_FALSE(ShouldHedgeFirstTime({.time_to_deadline = 800ms, .has_answered = true, .is_group_late = true}));
}

TEST(HedgePolicyTest, DoesNotHedgeWhenTheDownlinkIsTheLimit) {
  EXPECT_FALSE(ShouldHedgeFirstTime({.time_to_deadline = 1s, .downlink_time = 3s, .sender_time = 3500ms}));
}

TEST(HedgePolicyTest, HedgesAgainOnlyForASilentSender) {
  EXPECT_TRUE(ShouldHedge(kSilent, /*is_path_suspect=*/false, /*was_hedged=*/true));
  EXPECT_FALSE(ShouldHedge(kTrickling, /*is_path_suspect=*/false, /*was_hedged=*/true));
  EXPECT_TRUE(
      ShouldHedge({.time_to_deadline = 800ms, .has_answered = true}, /*is_path_suspect=*/false, /*was_hedged=*/true));
}

TEST(HedgePolicyTest, KeepsBothSendersUntilOneDelivers) {
  constexpr TransferEvidence kFast{.time_to_deadline = 1s, .sender_time = 100ms};
  EXPECT_EQ(DecideHedgeOutcome(kTrickling, kSilent), HedgeOutcome::kUndecided);
  EXPECT_EQ(DecideHedgeOutcome(kTrickling, kFast), HedgeOutcome::kHedgeWins);
  EXPECT_EQ(DecideHedgeOutcome(kFast, kSilent), HedgeOutcome::kOriginalWins);
}

TEST(HedgePolicyTest, AFirstUnitAtTheRateOfASufficientDownlinkIsOnTimeIfItMeetsItsDeadline) {
  TransferEvidence evidence{.time_to_deadline = 1500ms, .sender_time = 1100ms, .max_downlink_time = 1400ms};
  EXPECT_EQ(ClassifySender(evidence), SenderState::kOnTime);
  evidence.sender_time = 1300ms;
  EXPECT_NE(ClassifySender(evidence), SenderState::kOnTime);
}

}  // namespace
}  // namespace stripecast
