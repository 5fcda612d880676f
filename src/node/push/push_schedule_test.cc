#include "node/push/push_schedule.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kStart{100s};
constexpr UnitIndex kOwnUnit = 5;  // Plays from 10 s to 12 s, so it fits in the buffer from 6 s on.

class PushScheduleTest : public testing::Test {
 protected:
  PushScheduleTest() {
    for (int unit = 0; unit < 7; ++unit) replica_.manifest.AddUnit(100, 0, 2s, true);
    message_.set_generation(1);
    message_.set_clock_epoch(1);
    message_.set_state(proto::Schedule::PLAYING);
    EXPECT_TRUE(schedule_.Update(message_, kStart));
  }

  double GetReleaseSeconds(TimePoint now) {
    return ToSeconds(schedule_.FindPush(0, now).value_or(Push{}).release_time - kStart);
  }

  ReplicaLayout replica_{.map = {.scheme = ErasureScheme(8), .seed = 1, .unit_count = 7}};
  proto::Ticket ticket_;
  proto::Schedule message_;
  PushSchedule schedule_{ticket_, replica_, replica_.map.GetSlot(PieceId::ForUnit(kOwnUnit))};
};

TEST_F(PushScheduleTest, ReleasesAUnitWhenItFitsInTheBuffer) {
  const Push push = schedule_.FindPush(0, kStart).value_or(Push{});
  EXPECT_EQ(push.unit, kOwnUnit);
  EXPECT_EQ(push.priority, (Priority{WorkClass::kScheduled, kStart + 10s}));
  EXPECT_NEAR(GetReleaseSeconds(kStart), 6.025, 0.025);
}

TEST_F(PushScheduleTest, ADelayedReportDoesNotDelayPushes) {
  message_.set_playhead_us(Duration(2s).count());
  ASSERT_TRUE(schedule_.Update(message_, kStart + 3s));
  EXPECT_NEAR(GetReleaseSeconds(kStart + 3s), 6.05, 0.05);
}

TEST_F(PushScheduleTest, APauseStopsPushes) {
  message_.set_state(proto::Schedule::PAUSED);
  message_.set_clock_epoch(2);
  ASSERT_TRUE(schedule_.Update(message_, kStart + 1s));
  EXPECT_FALSE(schedule_.FindPush(0, kStart + 1h));
}

TEST_F(PushScheduleTest, APauseDoesNotPostponeAReleasedUnit) {
  message_.set_state(proto::Schedule::PAUSED);
  message_.set_clock_epoch(2);
  message_.set_playhead_us(Duration(7s).count());
  for (const TimePoint now : {kStart + 7s, kStart + 9s}) {
    ASSERT_TRUE(schedule_.Update(message_, now));
    EXPECT_EQ(schedule_.FindPush(0, now).value_or(Push{}).priority, (Priority{WorkClass::kScheduled, kStart + 10s}));
  }
}

TEST_F(PushScheduleTest, AnExclusionFencesThePush) {
  const Push push = schedule_.FindPush(0, kStart).value_or(Push{});
  message_.add_exclusions()->set_slot(push.plan.sender);
  message_.mutable_exclusions(0)->set_end_unit(kMaxUnitCount);
  ASSERT_TRUE(schedule_.Update(message_, kStart));
  EXPECT_FALSE(schedule_.FindPush(0, kStart));
  EXPECT_FALSE(schedule_.IsExpected(push));
}

TEST_F(PushScheduleTest, APushLastsWhileItsEpochIsListed) {
  const Push push = schedule_.FindPush(0, kStart).value_or(Push{});
  proto::UnitRequest& request = *message_.add_requests();
  request.set_unit(kOwnUnit);
  ASSERT_TRUE(schedule_.Update(message_, kStart));
  EXPECT_TRUE(schedule_.IsExpected(push));

  request.set_epoch(1);
  request.set_offset(40);
  ASSERT_TRUE(schedule_.Update(message_, kStart));
  EXPECT_FALSE(schedule_.IsExpected(push));
  EXPECT_EQ(schedule_.FindPush(0, kStart).value_or(Push{}).plan.offset, 40);
}

TEST_F(PushScheduleTest, TheSecondUnitOfAStartHasThePriorityOfItsFirst) {
  message_.set_state(proto::Schedule::STARTING);
  message_.set_playhead_us(Duration(8s).count());
  message_.set_startup_end_unit(kOwnUnit + 1);
  ASSERT_TRUE(schedule_.Update(message_, kStart));
  EXPECT_EQ(schedule_.FindPush(0, kStart + 3s).value_or(Push{}).priority,
            (Priority{WorkClass::kStartup, kStart + 100ms}));
}

TEST_F(PushScheduleTest, AStartIsQueuedByTheTimeOfItsSeekAndNotOfItsConnection) {
  message_.set_state(proto::Schedule::STARTING);
  message_.set_playhead_us(Duration(10s).count());
  message_.set_startup_end_unit(kOwnUnit + 1);
  for (const auto& [wait, expected_wait] : {std::pair(4s, 4s), {3600s, 30s}}) {
    message_.set_generation(message_.generation() + 1);
    message_.set_start_wait_ms(wait / 1ms);
    for (const TimePoint now : {kStart, kStart + 1s}) {  // The second report is a delayed copy.
      ASSERT_TRUE(schedule_.Update(message_, now));
      EXPECT_EQ(schedule_.FindPush(0, now).value_or(Push{}).priority.deadline, kStart - expected_wait);
    }
  }
}

TEST_F(PushScheduleTest, TheUnitsOfAStalledStreamAreDeferred) {
  message_.set_state(proto::Schedule::STALLED);
  message_.set_playhead_us(Duration(10s).count());
  ASSERT_TRUE(schedule_.Update(message_, kStart));
  EXPECT_EQ(schedule_.FindPush(0, kStart).value_or(Push{}).priority.work_class, WorkClass::kDeferred);
}

TEST_F(PushScheduleTest, ASlowDownlinkAdvancesTheDeadlineByALimitedTime) {
  for (const auto& [bytes_per_second, margin] : {std::pair(1000, 100ms), {100, 1000ms}, {1, 2250ms}}) {
    message_.set_downlink_bytes_per_second(bytes_per_second);
    ASSERT_TRUE(schedule_.Update(message_, kStart));
    EXPECT_EQ(schedule_.FindPush(0, kStart).value_or(Push{}).priority.deadline, kStart + 10s - margin);
  }
}

TEST_F(PushScheduleTest, RejectsAPlayheadOutsideTheTitle) {
  message_.set_playhead_us(Duration(15s).count());
  EXPECT_FALSE(schedule_.Update(message_, kStart));
}

}  // namespace
}  // namespace stripecast
