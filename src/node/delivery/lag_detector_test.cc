#include "node/delivery/lag_detector.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

class LagDetectorTest : public testing::Test {
 protected:
  // Delivers one unit in each update interval, which is a light load.
  void RunFor(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      detector_.RecordUnit(are_units_late_, now_);
      detector_.SampleTransfer(unconfirmed_transfer_, now_);
      now_ += 250ms;
      detector_.Update(conditions_, now_);
    }
  }

  LagDetector detector_;
  LagDetector::Conditions conditions_{.is_disk_busy = true};
  bool are_units_late_ = false;
  std::shared_ptr<int> unconfirmed_transfer_;
  TimePoint now_{100s};
};

TEST_F(LagDetectorTest, ASlowDiskLagsUntilAProbePasses) {
  are_units_late_ = true;
  RunFor(2s);
  EXPECT_TRUE(detector_.is_lagging());
  are_units_late_ = false;
  RunFor(60s);
  ASSERT_TRUE(detector_.NeedsProbe(now_));
  detector_.RecordProbe(false);
  EXPECT_TRUE(detector_.is_lagging());
  detector_.RecordProbe(true);
  RunFor(5s);
  EXPECT_FALSE(detector_.is_lagging());
  EXPECT_FALSE(detector_.NeedsProbe(now_));
}

TEST_F(LagDetectorTest, ASlowLinkLagsAlthoughItsSocketsAcceptTheFullRate) {
  conditions_.is_at_full_speed = true;
  RunFor(5s);
  unconfirmed_transfer_ = std::make_shared<int>();
  RunFor(3s);
  EXPECT_TRUE(detector_.is_lagging());
}

TEST_F(LagDetectorTest, LateTransfersDoNotCountSoonAfterThePeersHadThemToo) {
  unconfirmed_transfer_ = std::make_shared<int>();
  conditions_.peer_load.late_transfer_share = 0.8;
  RunFor(3s);
  conditions_.peer_load = {};
  RunFor(5s);
  EXPECT_FALSE(detector_.is_lagging());
  RunFor(2s);
  EXPECT_TRUE(detector_.is_lagging());
}

TEST_F(LagDetectorTest, OverloadAndFaultsOfPeersExplainLateUnits) {
  are_units_late_ = true;
  for (const LagDetector::Conditions conditions : {LagDetector::Conditions{.is_disk_busy = false},
                                                   {.is_disk_busy = true, .is_at_full_speed = true},
                                                   {.is_disk_busy = true, .is_cpu_overloaded = true},
                                                   {.is_disk_busy = true, .is_peer_suspected = true},
                                                   {.is_disk_busy = true, .peer_load = {.late_read_share = 0.5}}}) {
    conditions_ = conditions;
    RunFor(10s);
    EXPECT_FALSE(detector_.is_lagging());
  }
}

TEST_F(LagDetectorTest, ASuspectedNodeLagsAfterTwoFailedProbes) {
  detector_.Update({.is_suspected = true}, now_);
  EXPECT_FALSE(detector_.NeedsProbe(now_));
  RunFor(1s);
  ASSERT_TRUE(detector_.NeedsProbe(now_));
  detector_.RecordProbe(false);
  EXPECT_FALSE(detector_.is_lagging());
  detector_.RecordProbe(false);
  EXPECT_TRUE(detector_.is_lagging());
}

}  // namespace
}  // namespace stripecast
