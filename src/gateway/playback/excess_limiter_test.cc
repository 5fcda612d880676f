#include "gateway/playback/excess_limiter.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);
constexpr uint64_t kOneMbit = 125'000;

TEST(ExcessLimiterTest, GreedyPlaybacksShareOnlyTheUnreservedRateEqually) {
  GatewayCapacity budget({.link_mbit = 100}, 0);
  const auto reservation =
      budget.ReservePlayback(80e6, proto::Ticket::GATEWAY, GatewayCapacity::Claimant::kNewPlayback).value();
  std::array limiters{ExcessLimiter(budget, kStart), ExcessLimiter(budget, kStart)};
  std::array<int, 2> mbit_counts{};
  for (Duration elapsed{}; elapsed < 100s; elapsed += 1ms) {
    for (size_t index = 0; index < limiters.size(); ++index) {
      mbit_counts[index] += limiters[index].TryAcquireTransfer(kOneMbit, kStart + elapsed) ? 1 : 0;
    }
  }
  for (const int mbit_count : mbit_counts) EXPECT_NEAR(mbit_count, 500, 3);
}

TEST(ExcessLimiterTest, OccasionalSeeksNeedNoSpareCapacity) {
  GatewayCapacity budget({.link_mbit = 1}, 0);
  ExcessLimiter limiter(budget, kStart);
  ASSERT_TRUE(limiter.TryAcquireTransfer(100 * kOneMbit, kStart));
  int seek_count = 0;
  while (limiter.TryAcquireSeek(kOneMbit, kStart)) ++seek_count;
  EXPECT_EQ(seek_count, 8);
  EXPECT_NEAR(ToSeconds(limiter.GetNextSeekTime(kStart) - kStart), 5, 0.001);
  EXPECT_FALSE(limiter.TryAcquireTransfer(kOneMbit, kStart + 5s));
  EXPECT_TRUE(limiter.TryAcquireSeek(kOneMbit, kStart + 5s));
}

}  // namespace
}  // namespace stripecast
