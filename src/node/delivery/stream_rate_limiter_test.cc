#include "node/delivery/stream_rate_limiter.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);
constexpr Duration kServiceTime = 8ms;

// Each request is for another unit.
StreamRateLimiter::Request MakeRequest(uint64_t stream_id, bool is_startup = true) {
  static UnitIndex next_unit = 0;
  return {StreamId{stream_id}, /*group_size=*/8, /*unit_duration=*/2s, is_startup,
          kServiceTime,        /*generation=*/1, next_unit++};
}

TEST(StreamRateLimiterTest, BusyNodeDelaysASeekLoopButNeitherItsPlaybackNorOtherStreams) {
  StreamRateLimiter limiter([] { return 1s; });
  int granted_count = 0;
  while (granted_count < 100 && limiter.TryAcquire(MakeRequest(1), kStart) == 0s) ++granted_count;
  EXPECT_LT(granted_count, 12);
  EXPECT_EQ(limiter.TryAcquire(MakeRequest(2), kStart), 0s);
  for (TimePoint now = kStart; now < kStart + 1h; now += 14s) {
    for (int unit = 0; unit < 2; ++unit) ASSERT_EQ(limiter.TryAcquire(MakeRequest(1, /*is_startup=*/false), now), 0s);
  }
}

TEST(StreamRateLimiterTest, RetriesAreBoundedAndDelayNeitherASeekNorTheNextRetryForLong) {
  StreamRateLimiter limiter([] { return 1s; });
  auto request = MakeRequest(1, /*is_startup=*/false);
  int granted_count = 0;
  while (granted_count < 100 && limiter.TryAcquire(request, kStart) == 0s) ++granted_count;
  EXPECT_LT(granted_count, 12);
  EXPECT_EQ(limiter.TryAcquire(MakeRequest(1), kStart), 0s);
  request.is_startup = true;
  EXPECT_LT(limiter.TryAcquire(request, kStart), 8s);
  request.is_playing = true;
  EXPECT_EQ(limiter.TryAcquire(request, kStart), 0s);
}

TEST(StreamRateLimiterTest, IdleNodeDoesNotDelayFiveSeeksASecond) {
  StreamRateLimiter limiter([] { return 0s; });
  for (TimePoint now = kStart; now < kStart + 1min; now += 200ms)
    ASSERT_EQ(limiter.TryAcquire(MakeRequest(1), now), 0s);
}

TEST(StreamRateLimiterTest, SeekLoopsTogetherGainAtMostATenthOfAnIdleNode) {
  const auto measure_service_time = [](Duration backlog) {
    StreamRateLimiter limiter([backlog] { return backlog; });
    Duration service_time{};
    for (TimePoint now = kStart; now < kStart + 100s; now += 200ms) {
      for (uint64_t stream_id = 1; stream_id <= 20; ++stream_id) {
        if (limiter.TryAcquire(MakeRequest(stream_id), now) == 0s) service_time += kServiceTime;
      }
    }
    return service_time;
  };
  const Duration gain = measure_service_time(0s) - measure_service_time(1s);
  EXPECT_GT(gain, 5s);
  EXPECT_LE(gain, 10s);
}

}  // namespace
}  // namespace stripecast
