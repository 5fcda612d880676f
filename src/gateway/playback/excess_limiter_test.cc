#include "gateway/playback/excess_limiter.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);
constexpr uint64_t kOneMbit = 125'000;

ExcessLimiter CreateLimiter(GatewayCapacity& capacity, uint64_t client_id) {
  return {capacity, client_id, [] {}, kStart};
}

Quota::Reservation ReserveMbit(GatewayCapacity& capacity, double mbit) {
  return capacity.ReservePlayback(1e6 * mbit, proto::Ticket::GATEWAY, GatewayCapacity::Claimant::kNewPlayback).value();
}

TEST(ExcessLimiterTest, GreedyPlaybacksShareOnlyTheUnreservedRateEqually) {
  GatewayCapacity budget({.link_mbit = 100}, 0);
  const auto reservation = ReserveMbit(budget, 80);
  std::array limiters{CreateLimiter(budget, 1), CreateLimiter(budget, 2)};
  std::array<std::optional<ExcessLimiter::Request>, 2> requests;
  std::array<int, 2> mbit_counts{};
  for (Duration elapsed{}; elapsed < 100s; elapsed += 1ms) {
    for (size_t index = 0; index < limiters.size(); ++index) {
      if (!requests[index]) requests[index].emplace(limiters[index], kOneMbit);
      if (!requests[index]->TryAcquire(kStart + elapsed)) continue;
      ++mbit_counts[index];
      requests[index].reset();
    }
  }
  for (const int mbit_count : mbit_counts) EXPECT_NEAR(mbit_count, 500, 3);
}

TEST(ExcessLimiterTest, OccasionalSeeksNeedNoSpareCapacity) {
  GatewayCapacity budget({.link_mbit = 1}, 0);
  ExcessLimiter limiter = CreateLimiter(budget, 1);
  ASSERT_TRUE(ExcessLimiter::Request(limiter, 100 * kOneMbit).TryAcquire(kStart));
  int seek_count = 0;
  while (limiter.TryAcquireReservedSeek(kStart)) ++seek_count;
  EXPECT_EQ(seek_count, 8);
  EXPECT_NEAR(ToSeconds(limiter.GetNextSeekTime(kStart) - kStart), 5, 0.001);
  EXPECT_FALSE(ExcessLimiter::Request(limiter, kOneMbit).TryAcquire(kStart + 5s));
  EXPECT_TRUE(limiter.TryAcquireReservedSeek(kStart + 5s));
}

TEST(ExcessLimiterTest, PlaybacksThatHaveLeftAFullGatewayLeaveNoDebt) {
  GatewayCapacity budget({.link_mbit = 100}, 0);
  Quota::Reservation reservation = ReserveMbit(budget, 85);
  for (uint64_t client_id = 0; client_id < 20; ++client_id) {
    ExcessLimiter limiter = CreateLimiter(budget, client_id);
    EXPECT_EQ(ExcessLimiter::Request(limiter, 24 * kOneMbit).TryAcquire(kStart), client_id == 0);
  }
  reservation.reset();
  EXPECT_FALSE(budget.GetSpareQueue(kStart).TryAcquire(1, kStart));
  EXPECT_TRUE(budget.GetSpareQueue(kStart + 300ms).TryAcquire(1, kStart + 300ms));
}

}  // namespace
}  // namespace stripecast
