#include "gateway/playback/playback_clock.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);

TEST(PlaybackClockTest, GreedyPlayerGainsTheLeadAndThenFivePercent) {
  PlaybackClock clock(0s, 4s, kStart);
  int report_count = 0;
  for (Duration elapsed{}; elapsed <= 100s; elapsed += 10ms)
    report_count += clock.Update({1h, 1h, 1h}, kStart + elapsed);
  EXPECT_NEAR(ToSeconds(clock.playhead()), 109, 0.25);
  EXPECT_LE(report_count, 21);
}

TEST(PlaybackClockTest, PausesAtTheEndOfTheRequestsWithoutSavingTime) {
  PlaybackClock clock(10s, 4s, kStart);
  EXPECT_TRUE(clock.Update({.requested_end = 12s, .received_end = 16s}, kStart));
  EXPECT_EQ(clock.GetNextUpdateTime(), kStart + 2s);
  EXPECT_TRUE(clock.Update({.requested_end = 12s, .received_end = 18s}, kStart + 2s));
  EXPECT_EQ(clock.state(), PlaybackState::kPaused);
  EXPECT_TRUE(clock.Update({1h, 1h, 1h}, kStart + 10min));
  EXPECT_EQ(clock.playhead(), 16s);
}

TEST(PlaybackClockTest, SkipsPrefetchedUnitsWithoutSpendingTheLead) {
  PlaybackClock clock(0s, 4s, kStart);
  EXPECT_TRUE(clock.Update({.requested_end = 60s, .received_end = 60s, .last_release = 54s}, kStart));
  EXPECT_EQ(clock.playhead(), 54s);
  clock.Update({.requested_end = 64s, .received_end = 60s, .target = 58s, .last_release = 54s}, kStart);
  EXPECT_EQ(clock.playhead(), 58s);
}

TEST(PlaybackClockTest, SkipsOnlyPrefetchedUnitsWhileItIsHeld) {
  PlaybackClock clock(0s, 4s, kStart);
  clock.Update({.requested_end = 1h, .received_end = 8s}, kStart);
  EXPECT_TRUE(clock.Update({.requested_end = 1h, .received_end = 8s, .target = 6s, .is_held = true}, kStart + 1s));
  EXPECT_EQ(std::pair(clock.playhead(), clock.state()), std::pair(Duration(1s), PlaybackState::kPaused));
  clock.Update({.requested_end = 1h, .received_end = 16s, .last_release = 10s, .is_held = true}, kStart + 1min);
  EXPECT_EQ(clock.playhead(), 10s);
}

TEST(PlaybackClockTest, StallsUntilTheNextUnitArrives) {
  PlaybackClock clock(0s, 4s, kStart);
  clock.Update({.requested_end = 4s, .received_end = 2s}, kStart);
  clock.Update({.requested_end = 4s, .received_end = 2s}, kStart + 2s);
  EXPECT_EQ(clock.state(), PlaybackState::kStalled);
  clock.Update({.requested_end = 4s, .received_end = 4s}, kStart + 9s);
  EXPECT_EQ(clock.state(), PlaybackState::kPlaying);
  EXPECT_EQ(clock.playhead(), 2s);
}

}  // namespace
}  // namespace stripecast
