#include "node/push/crowd_detector.h"

#include <gtest/gtest.h>

#include <deque>

namespace stripecast {
namespace {

constexpr TimePoint kStart(1h);

// Ten sessions make a crowd.
class CrowdDetectorTest : public testing::Test {
 protected:
  CrowdDetectorTest() { replica_.manifest.AddUnit(160, 0, 2s, true); }

  void AddMembers(int count, Duration playhead, proto::Schedule::State state, uint64_t generation = 1) {
    proto::Schedule schedule;
    schedule.set_generation(generation);
    schedule.set_playhead_us(playhead.count());
    schedule.set_state(state);
    for (int index = 0; index < count; ++index) {
      members_.emplace_back(detector_, replica_, [this] { ++notice_count_; }).ApplySchedule(schedule, kStart);
    }
  }

  int CountNotices(Duration elapsed) {
    detector_.NotifyCrowds(kStart + elapsed);
    return std::exchange(notice_count_, 0);
  }

  ReplicaLayout replica_;
  CrowdDetector detector_{1000};
  std::deque<CrowdDetector::Member> members_;
  int notice_count_ = 0;
};

TEST_F(CrowdDetectorTest, NotifiesOnlyTheSessionsOfACrowdForAsLongAsItLasts) {
  AddMembers(9, 0s, proto::Schedule::PAUSED);
  AddMembers(9, 60s, proto::Schedule::PAUSED);
  AddMembers(9, 0s, proto::Schedule::STARTING, /*generation=*/0);
  EXPECT_EQ(CountNotices(0s), 0);
  AddMembers(1, 3s, proto::Schedule::PAUSED);
  EXPECT_EQ(CountNotices(1s), 10);
  EXPECT_EQ(CountNotices(2s), 0);
  EXPECT_EQ(CountNotices(6s), 10);
  members_.pop_back();
  EXPECT_EQ(CountNotices(20s), 0);
}

TEST_F(CrowdDetectorTest, FollowsPlayheadsBetweenReports) {
  AddMembers(5, 0s, proto::Schedule::PLAYING);
  AddMembers(5, 10s, proto::Schedule::PAUSED);
  EXPECT_EQ(CountNotices(1s), 0);
  EXPECT_EQ(CountNotices(8s), 10);
}

}  // namespace
}  // namespace stripecast
