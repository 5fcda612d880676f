#include "media/timeline/common_timescale.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(CommonTimescaleTest, RepresentsUsualFrameDurationsExactly) {
  for (const auto& [timescale, ticks] :
       {std::pair(24'000U, 1001), {30'000U, 1001}, {60'000U, 1001}, {12'800U, 512}, {90'000U, 1}, {1000U, 1}}) {
    EXPECT_EQ((TimescaleChange{timescale, kCommonVideoTimescale}.ConvertTicks(ticks)) * timescale,
              int64_t{ticks} * kCommonVideoTimescale);
  }
}

TEST(CommonTimescaleTest, RoundingErrorsDoNotAddUp) {
  const TimescaleChange change{7, kCommonVideoTimescale};
  const std::vector<Sample> samples(700, {.duration = 1, .composition_offset = -2});
  std::vector<TrackFragment> fragments = {{.decode_time = 7, .samples = samples}};
  change.ConvertFragments(fragments);
  EXPECT_EQ(fragments[0].decode_time, kCommonVideoTimescale);
  EXPECT_EQ(fragments[0].GetDuration(), 100 * kCommonVideoTimescale);
  int64_t time = kCommonVideoTimescale;
  for (double source_time = 5; const Sample& sample : fragments[0].samples) {
    EXPECT_NEAR(time + sample.composition_offset, source_time++ * kCommonVideoTimescale / 7, 0.5);
    time += sample.duration;
  }
}

}  // namespace
}  // namespace stripecast
