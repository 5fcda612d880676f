#include "node/push/stream_budgets.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);
constexpr StreamBudgets::Request kSeek{StreamId{1}, ErasureScheme(8), /*cost=*/2s, /*has_deadline=*/false};
constexpr StreamBudgets::Request kPlayback{StreamId{1}, ErasureScheme(8), /*cost=*/2s, /*has_deadline=*/true};

int CountCharges(StreamBudgets& table, const StreamBudgets::Request& request, Duration duration) {
  int count = 0;
  for (TimePoint now = kStart - duration; now < kStart; now += 10ms) count += table.TryCharge(request, now) ? 1 : 0;
  return count;
}

TEST(StreamBudgetsTest, ASeekLoopExceedsItsReservationButNeitherItsPlaybackNorOtherStreams) {
  StreamBudgets table;
  EXPECT_LT(CountCharges(table, kSeek, 1s), 12);
  EXPECT_TRUE(table.TryCharge({StreamId{2}, ErasureScheme(8), 2s}, kStart));
  for (TimePoint now = kStart; now < kStart + 1h; now += 14s) {
    for (int unit = 0; unit < 2; ++unit) ASSERT_TRUE(table.TryCharge(kPlayback, now));
  }
}

TEST(StreamBudgetsTest, AFalsePlayheadGetsTwoUnitsOfEachStripeAndOneBurst) {
  StreamBudgets table;
  EXPECT_NEAR(CountCharges(table, kPlayback, 100 * 14s), 216, 1);
}

TEST(StreamBudgetsTest, AFalsePlayheadMakesUnitsDueNoFasterThanTheyPlay) {
  StreamBudgets table;
  for (int unit = 0; unit < 16; ++unit) EXPECT_EQ(table.ReserveDeadline(kPlayback, kStart), kStart + (unit * 2s) - 3s);
  for (TimePoint now = kStart + 32s; now < kStart + 1h; now += 2s)
    ASSERT_LT(table.ReserveDeadline(kPlayback, now), now);
}

}  // namespace
}  // namespace stripecast
