#include "media/ts/timestamp_mapper.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr int64_t kWrap = int64_t{1} << 33;

TEST(TimestampMapperTest, ContinuesThroughAWrap) {
  TimestampMapper mapper;
  EXPECT_EQ(mapper.MapTimestamp(1, kWrap - 1000), kWrap - 1000);
  EXPECT_EQ(mapper.MapTimestamp(2, 500), kWrap + 500);
  EXPECT_EQ(mapper.MapTimestamp(1, 2000), kWrap + 2000);
}

TEST(TimestampMapperTest, KeepsTracksSynchronizedAcrossADiscontinuity) {
  for (const int64_t new_base : {0, 800'000, 50'000'000}) {
    TimestampMapper mapper;
    mapper.MapTimestamp(1, 1'000'000);
    mapper.MapTimestamp(2, 1'000'100);
    mapper.MapTimestamp(1, 1'003'000);
    EXPECT_EQ(mapper.MapTimestamp(1, new_base), 1'006'000);
    EXPECT_EQ(mapper.MapTimestamp(2, new_base + 700), 1'006'700);
  }
}

}  // namespace
}  // namespace stripecast
