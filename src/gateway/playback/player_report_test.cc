#include "gateway/playback/player_report.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

PlayerReport MakeReport(Duration time, Duration position, ViewingState state = ViewingState::kPlaying) {
  return {.presentation_time = position, .viewing_state = state, .receive_time = TimePoint() + time};
}

TEST(ProgressDetectorTest, PlayingInRealTimeWithJitterNeedsNoSync) {
  ProgressDetector detector;
  EXPECT_FALSE(detector.AddReport(MakeReport(0s, 10s)));
  for (int second = 1; second < 100; ++second) {
    EXPECT_TRUE(detector.AddReport(MakeReport(second * 1s + (second % 2) * 800ms, 10s + second * 1s)));
  }
}

TEST(ProgressDetectorTest, EverySeekIsDurableOnce) {
  ProgressDetector detector;
  detector.AddReport(MakeReport(0s, 10s));
  EXPECT_FALSE(detector.AddReport(MakeReport(1s, 10500ms, ViewingState::kSeeking)));
  EXPECT_TRUE(detector.AddReport(MakeReport(2s, 10500ms, ViewingState::kSeeking)));
  EXPECT_FALSE(detector.AddReport(MakeReport(3s, 11s, ViewingState::kSeeking)));
}

TEST(ProgressDetectorTest, PositionsThatOutrunTimeAreSeeks) {
  ProgressDetector detector;
  detector.AddReport(MakeReport(0s, 10s));
  EXPECT_FALSE(detector.AddReport(MakeReport(100ms, 13s)));
  EXPECT_TRUE(detector.AddReport(MakeReport(200ms, 13900ms)));
  EXPECT_FALSE(detector.AddReport(MakeReport(300ms, 14800ms)));
}

}  // namespace
}  // namespace stripecast
