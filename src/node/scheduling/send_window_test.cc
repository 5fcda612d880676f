#include "node/scheduling/send_window.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

class SendWindowTest : public testing::Test {
 protected:
  SendWindowTest() { window_.SetExpectedRate(10e6); }

  // Keeps the window full on a path that delivers `bytes_per_second`, and returns the last poll's progress.
  SendWindow::Progress SendFor(Duration duration, double bytes_per_second) {
    SendWindow::Progress progress;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      for (; !window_.IsFull(); statistics_.unsent_bytes += 1000) window_.RecordWrite(1000, now_);
      now_ += SendWindow::kPollInterval;
      const uint64_t byte_count = std::min(
          statistics_.unsent_bytes, static_cast<uint64_t>(bytes_per_second * ToSeconds(SendWindow::kPollInterval)));
      statistics_.unsent_bytes -= byte_count;
      statistics_.delivered_bytes += byte_count;
      progress = window_.Update(statistics_, now_);
    }
    return progress;
  }

  SendWindow window_;
  SendStatistics statistics_;
  TimePoint now_{100s};
};

TEST_F(SendWindowTest, FollowsTheDeliveryRateInBothDirections) {
  EXPECT_TRUE(SendFor(2s, 200e3).is_late);
  EXPECT_NEAR(static_cast<double>(window_.GetLength()), 30e3, 1e3);
  EXPECT_FALSE(SendFor(2s, 20e6).is_late);
  EXPECT_NEAR(static_cast<double>(window_.GetLength()), 3e6, 0.1e6);
}

TEST_F(SendWindowTest, LearnsASlowDownlinkAndStillDetectsItsCongestion) {
  EXPECT_TRUE(SendFor(400ms, 1e6).is_late);
  window_.LearnExpectedRate();
  EXPECT_FALSE(SendFor(400ms, 1e6).is_late);
  for (int unit = 0; unit < 2; ++unit) {
    window_.LearnExpectedRate();
    EXPECT_TRUE(SendFor(400ms, 0.3e6).is_late) << unit;
  }
}

TEST_F(SendWindowTest, CoversTwoRoundTripsOfALongPath) {
  statistics_.min_round_trip = 150ms;
  SendFor(5s, 1e6);
  EXPECT_NEAR(static_cast<double>(window_.GetLength()), 450e3, 10e3);
}

TEST_F(SendWindowTest, ARetransmissionIsLossUnlessItArrivedTwice) {
  statistics_.retransmitted_bytes = statistics_.duplicate_bytes = 3000;
  EXPECT_FALSE(SendFor(50ms, 20e6).is_late);
  statistics_.retransmitted_bytes += 1500;
  EXPECT_TRUE(SendFor(50ms, 20e6).is_late);
}

TEST_F(SendWindowTest, OnlyTheNetworkCanStallIt) {
  statistics_.is_receiver_full = true;
  EXPECT_FALSE(SendFor(2s, 0).is_late);
  EXPECT_EQ(window_.GetStallDuration(), 0s);
  statistics_.is_receiver_full = false;
  EXPECT_TRUE(SendFor(2s, 0).is_late);
  EXPECT_EQ(window_.GetStallDuration(), 2s);
  SendFor(50ms, 1e3);
  EXPECT_EQ(window_.GetStallDuration(), 0s);
}

TEST_F(SendWindowTest, ALimitedInitialRateAppliesOnlyAfterAPauseAndGrowsWithinPolls) {
  window_.LimitInitialRate(200e3, now_);
  EXPECT_NEAR(static_cast<double>(window_.GetLength()), 30e3, 1);
  SendFor(250ms, 10e6);
  window_.LimitInitialRate(200e3, now_);
  EXPECT_GT(window_.GetLength(), 300e3);
}

}  // namespace
}  // namespace stripecast
