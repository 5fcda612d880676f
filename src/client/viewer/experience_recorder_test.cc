#include "client/viewer/experience_recorder.h"

#include <gtest/gtest.h>

#include "protocol/experience.h"

namespace stripecast {
namespace {

constexpr TimePoint kStartTime{100s};

TEST(ExperienceRecorderTest, SeparatesStartSeeksStallsAndPauses) {
  ExperienceRecorder recorder(kStartTime, WallTime());
  recorder.SetState(ViewingState::kStalled, 0s, kStartTime + 100ms);
  recorder.SetState(ViewingState::kPlaying, 0s, kStartTime + 1s);
  recorder.SetState(ViewingState::kSeeking, 50s, kStartTime + 5s);
  recorder.SetState(ViewingState::kSeeking, 60s, kStartTime + 5500ms);
  recorder.SetState(ViewingState::kPlaying, 60s, kStartTime + 6s);
  recorder.SetState(ViewingState::kStalled, 62s, kStartTime + 8s);
  recorder.SetState(ViewingState::kPaused, 62s, kStartTime + 11s);
  recorder.SetState(ViewingState::kEnded, 62s, kStartTime + 99s);

  const proto::Experience report = recorder.TakeReport();
  EXPECT_TRUE(report.has_ended());
  EXPECT_EQ(report.watched_ms(), 6000);
  EXPECT_EQ(report.start_wait_ms(), 1000);
  EXPECT_EQ(report.seek_count(), 1);
  EXPECT_EQ(report.max_seek_wait_ms(), 1000);
  EXPECT_EQ(report.stall_count(), 1);
  EXPECT_EQ(report.ended_waits_size(), 3);
  ASSERT_EQ(report.listed_waits_size(), 1);
  EXPECT_EQ(report.listed_waits(0).position_ms(), 62'000);
  EXPECT_EQ(report.listed_waits(0).duration_ms(), 3000);
}

TEST(ExperienceRecorderTest, ReportsAnOngoingStallAsNewOnlyOnce) {
  ExperienceRecorder recorder(kStartTime, WallTime());
  recorder.SetState(ViewingState::kPlaying, 0s, kStartTime);
  recorder.SetState(ViewingState::kStalled, 4s, kStartTime + 4s);
  EXPECT_EQ(recorder.TakeReport().new_stall_count(), 1);

  recorder.SetState(ViewingState::kStalled, 4s, kStartTime + 14s);
  EXPECT_FALSE(recorder.HasNewEvents());
  const proto::Experience report = recorder.TakeReport();
  EXPECT_TRUE(IsStalled(report));
  EXPECT_EQ(report.new_stall_count(), 0);
  EXPECT_EQ(report.stall_count(), 1);
  EXPECT_EQ(report.stalled_ms(), 10'000);
}

}  // namespace
}  // namespace stripecast
