#include "client/viewer/arrival_monitor.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kRelease{100s};

class ArrivalMonitorTest : public testing::Test {
 protected:
  ArrivalMonitor monitor_{500ms};
  std::array<SlotActivity, 2> slots_{SlotActivity{.owed_since = kRelease}, SlotActivity{}};
};

TEST_F(ArrivalMonitorTest, OnlyASlotThatOwesAUnitCanBeSilent) {
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 0), kRelease + 500ms);
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 1), TimePoint::max());
}

TEST_F(ArrivalMonitorTest, AnnouncementsAndABusyDownlinkPostponeSilence) {
  slots_[0].silent_since = kRelease + 1s;
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 0), kRelease + 1500ms);
  slots_[1].last_payload_time = kRelease + 2s;
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 0), kRelease + 2500ms);
}

TEST_F(ArrivalMonitorTest, AFastViewerGivesUpOnASlowNodeBeforeTheDeadline) {
  monitor_.RecordTransfer(1000, 100ms);
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, 1000, kRelease + 4s), kRelease + 2800ms);
}

TEST_F(ArrivalMonitorTest, ASlowViewerDoesNotBlameTheNode) {
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, 1000, kRelease + 4s), TimePoint::max());
  monitor_.RecordTransfer(1000, 4s);
  EXPECT_GT(monitor_.GetLateTime(slots_, 0, 1000, kRelease + 4s), kRelease + 12s);
}

}  // namespace
}  // namespace stripecast
