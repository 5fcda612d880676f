#include "node/push/session_budgets.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);
constexpr SessionBudgets::Key kSession{StreamId{1}, 1};

TEST(SessionBudgetsTest, AReconnectionDoesNotRefillTheBudget) {
  SessionBudgets budgets;
  int message_count = 0;
  for (TimePoint now = kStart; now < kStart + 30s; now += 4ms) {
    const auto budget = budgets.GetBudget(kSession, now);
    if (!budget->ChargeSubscription(/*needs_description=*/false, now)) continue;
    while (budget->ChargeMessage(now)) ++message_count;
  }
  EXPECT_LE(message_count, 500 + (30 * 100));
  EXPECT_TRUE(budgets.GetBudget({StreamId{1}, 2}, kStart + 30s)->ChargeMessage(kStart + 30s));
}

TEST(SessionBudgetsTest, LimitsTimelinesButNotOtherSubscriptions) {
  SessionBudget budget(kStart);
  for (int index = 0; index < 2; ++index) budget.ChargeDescription(2'500'000, kStart);
  EXPECT_FALSE(budget.ChargeSubscription(/*needs_description=*/true, kStart));
  EXPECT_TRUE(budget.ChargeSubscription(/*needs_description=*/false, kStart));
  EXPECT_TRUE(budget.ChargeSubscription(/*needs_description=*/true, kStart + 11s));
}

TEST(SessionBudgetsTest, CoversTheLongestDescriptionTwice) {
  SessionBudget budget(kStart);
  for (uint32_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(budget.ChargeSubscription(/*needs_description=*/true, kStart));
    budget.ChargeDescription(20'000'000, kStart);
  }
  EXPECT_FALSE(budget.ChargeSubscription(/*needs_description=*/true, kStart));
}

TEST(SessionBudgetsTest, ALoopOfSubscriptionsGetsBoundedBytes) {
  constexpr size_t kLength = 500'000;
  SessionBudgets budgets;
  size_t byte_count = 0;
  for (TimePoint now = kStart; now < kStart + 30s; now += 10ms) {
    const auto budget = budgets.GetBudget(kSession, now);
    if (!budget->ChargeSubscription(/*needs_description=*/true, now)) continue;
    budget->ChargeDescription(kLength, now);
    byte_count += kLength;
  }
  EXPECT_LE(byte_count, 4'000'000 + (30 * 100'000) + kLength);
}

TEST(SessionBudgetsTest, LongDescriptionsOfAllSessionsGetATenthOfTheLink) {
  constexpr double kLinkBytesPerSecond = 80e6;
  SessionBudgets budgets;
  int sent_count = 0;
  for (TimePoint now = kStart; now < kStart + 10s; now += 10ms) {
    sent_count += budgets.TryAcquireDescription(8'000'000, kLinkBytesPerSecond, now) ? 1 : 0;
    ASSERT_TRUE(budgets.TryAcquireDescription(2'000'000, kLinkBytesPerSecond, now));
  }
  EXPECT_EQ(sent_count, 10);
}

TEST(SessionBudgetsTest, DemotesOnlyALoopOfSeeks) {
  SessionBudget budget(kStart);
  for (int index = 0; index < 5; ++index) EXPECT_EQ(budget.ChargeSeek(kStart), 0s);
  for (TimePoint now = kStart; now < kStart + 1min; now += 500ms) ASSERT_EQ(budget.ChargeSeek(now), 2s);
  EXPECT_EQ(budget.ChargeSeek(kStart + 65s), 0s);
}

}  // namespace
}  // namespace stripecast
