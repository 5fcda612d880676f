#include "ingest/transcode/ladder.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::ElementsAre;

std::vector<std::pair<int, int>> ListSizes(double width, double height, const EncodeProfile& profile = {}) {
  std::vector<std::pair<int, int>> sizes;
  for (const LadderRung& rung : PlanLadder({.width = width, .height = height}, profile))
    sizes.emplace_back(rung.width, rung.height);
  return sizes;
}

TEST(LadderTest, EndsAtTheSizeOfTheSource) {
  using Size = std::pair<int, int>;
  EXPECT_THAT(ListSizes(1920, 1080), ElementsAre(Size(640, 360), Size(960, 540), Size(1280, 720), Size(1920, 1080)));
  EXPECT_THAT(ListSizes(1920, 800), ElementsAre(Size(640, 266), Size(960, 400), Size(1280, 532), Size(1920, 800)));
  EXPECT_THAT(ListSizes(720, 1280), ElementsAre(Size(360, 640), Size(540, 960), Size(720, 1280)));
  EXPECT_THAT(ListSizes(768, 576), ElementsAre(Size(480, 360), Size(768, 576)));
  EXPECT_THAT(ListSizes(161, 91), ElementsAre(Size(160, 90)));
}

TEST(LadderTest, ScalesALargerSourceToTheLargestRendition) {
  EXPECT_EQ(ListSizes(7680, 4320).back(), std::pair(3840, 2160));
  EXPECT_EQ(ListSizes(4096, 2160).back(), std::pair(3840, 2024));
}

TEST(LadderTest, LowersTheRateOfARenditionThatIsSmallerThanItsFrame) {
  const EncodeProfile profile{.renditions = {{1080, 8000}}};
  EXPECT_THAT(PlanLadder({.width = 1920, .height = 1080}, profile), ElementsAre(LadderRung{1920, 1080, 8000}));
  EXPECT_THAT(PlanLadder({.width = 480, .height = 270}, profile), ElementsAre(LadderRung{480, 270, 1000}));
}

TEST(LadderTest, RefusesAnIncompleteProfile) {
  EXPECT_THROW(ListSizes(640, 360, {.renditions = {}}), std::runtime_error);
  EXPECT_THROW(ListSizes(640, 360, {.renditions = {{.height = 360}}}), std::runtime_error);
}

}  // namespace
}  // namespace stripecast
