#include "headend/cluster/takeover_reserve.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);

TEST(TakeoverReserveTest, EndsWithTakeoversOrWithThePlayersTimeouts) {
  const LostGateway gateway{.heartbeat_time = kStart, .reserved_mbit = 80, .paused_mbit = 20, .taken_over_mbit = 500};
  EXPECT_EQ(ComputeTakeoverReserve({gateway}, 500, kStart + 10s), 80);
  EXPECT_EQ(ComputeTakeoverReserve({gateway}, 530, kStart + 10s), 50);
  EXPECT_EQ(ComputeTakeoverReserve({gateway}, 530, kStart + 29min), 20);
  EXPECT_EQ(ComputeTakeoverReserve({gateway}, 575, kStart + 29min), 5);
  EXPECT_EQ(ComputeTakeoverReserve({gateway}, 600, kStart + 10s), 0);
  EXPECT_EQ(ComputeTakeoverReserve({gateway}, 500, kStart + 30min), 0);
}

TEST(TakeoverReserveTest, ATakeoverCountsForOneEarlierLoss) {
  const LostGateway first{.heartbeat_time = kStart, .reserved_mbit = 40};
  const LostGateway second{.heartbeat_time = kStart + 10s, .reserved_mbit = 40, .taken_over_mbit = 60};
  EXPECT_EQ(ComputeTakeoverReserve({first, second}, 70, kStart + 20s), 30);
  const LostGateway simultaneous{.heartbeat_time = kStart, .reserved_mbit = 40};
  EXPECT_EQ(ComputeTakeoverReserve({first, simultaneous}, 50, kStart + 20s), 30);
}

}  // namespace
}  // namespace stripecast
