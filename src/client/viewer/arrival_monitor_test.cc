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

TEST_F(ArrivalMonitorTest, RetransmissionsGetTimeOnlyWhileSlackRemains) {
  monitor_.RecordTransfer(1000, 300ms);
  slots_[0].deadline = kRelease + 4s;
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 0), kRelease + 1500ms);
  slots_[0].deadline = kRelease + 3s;
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 0), kRelease + 1s);
  slots_[0].deadline = kRelease + 2s;
  EXPECT_EQ(monitor_.GetSilenceTime(slots_, 0), kRelease + 500ms);
}

TEST_F(ArrivalMonitorTest, AFastViewerExcludesASlowNodeBeforeTheDeadline) {
  monitor_.RecordTransfer(1000, 100ms);
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {}, kRelease + 4s), kRelease + 2800ms);
}

TEST_F(ArrivalMonitorTest, TwoLateUnitsPostponeTheLastResortButOneDoesNot) {
  monitor_.RecordSlack(600ms);
  monitor_.RecordSlack(4s);
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {}, kRelease + 4s), kRelease + 2900ms);
  monitor_.RecordSlack(700ms);
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {}, kRelease + 4s), kRelease + 3800ms);
}

TEST_F(ArrivalMonitorTest, AnAlmostCompleteTransferContinuesWhileItsBytesArrive) {
  monitor_.RecordTransfer(1000, 500ms);
  slots_[0].last_payload_time = kRelease + 3s;
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {kRelease + 2s, 900, 1000}, kRelease + 4s), kRelease + 3200ms);
  EXPECT_LT(monitor_.GetLateTime(slots_, 0, {kRelease + 2s, 100, 1000}, kRelease + 4s), kRelease + 2500ms);
}

TEST_F(ArrivalMonitorTest, ALaterUnitExplainsOnlyItsOwnTransferTime) {
  monitor_.RecordTransfer(1024, 250ms);
  monitor_.RecordPayload(1024);
  slots_[1].last_payload_time = kRelease + 1s;
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {}, kRelease + 2s), kRelease + 875ms);
}

TEST_F(ArrivalMonitorTest, ASlowViewerDoesNotExcludeANodeThatFillsItsDownlink) {
  monitor_.SetBitrate(500);
  monitor_.RecordTransfer(1000, 4s);
  slots_[0].partial_slice_length = 900;
  slots_[0].last_payload_time = kRelease + 3600ms;
  EXPECT_GT(monitor_.GetLateTime(slots_, 0, {.length = 1000}, kRelease + 2s), kRelease + 4s);
}

TEST_F(ArrivalMonitorTest, AViewerBelowTheBitrateDoesNotExcludeABusyNode) {
  monitor_.SetBitrate(500);
  monitor_.RecordTransfer(1000, 3s);
  monitor_.RecordTransfer(1000, 3s);
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {}, kRelease + 3s), TimePoint::max());
}

TEST_F(ArrivalMonitorTest, ANewViewerExcludesOnlyTheFirstSenderThatIsFarBelowTheBitrate) {
  monitor_.SetBitrate(500);
  slots_[0].partial_slice_length = 100;
  slots_[0].last_payload_time = kRelease + 1800ms;
  EXPECT_EQ(monitor_.GetLateTime(slots_, 0, {.length = 1000}, kRelease + 3s), kRelease + 1900ms);
  monitor_.RecordLateSender();
  EXPECT_GT(monitor_.GetLateTime(slots_, 0, {.length = 1000}, kRelease + 3s), kRelease + 2s);
}

TEST_F(ArrivalMonitorTest, TheFailoverBudgetCoversALongerFollowingUnit) {
  monitor_.RecordTransfer(1000, 100ms);
  EXPECT_LT(monitor_.GetFailoverBudget(1), 2s);
  monitor_.set_following_unit_length(6000);
  EXPECT_GT(monitor_.GetFailoverBudget(1), 2s);
}

TEST_F(ArrivalMonitorTest, AViewerThatQueuedForItsFirstUnitBuffersASecond) {
  monitor_.set_startup_wait(300ms);
  EXPECT_GT(monitor_.GetFailoverBudget(1), 2s);
}

TEST_F(ArrivalMonitorTest, ABacklogFillsTheBufferUnlessTheViewerHasWaitedLong) {
  monitor_.set_sender_backlog(1s);
  monitor_.set_startup_wait(2s);
  EXPECT_GT(monitor_.GetFailoverBudget(1), 4s);
  monitor_.set_startup_wait(6s);
  EXPECT_LT(monitor_.GetFailoverBudget(1), 4s);
}

TEST_F(ArrivalMonitorTest, AViewerThatItsDownlinkLimitsBuffersASecondUnit) {
  monitor_.RecordTransfer(1000, 150ms);
  EXPECT_GT(monitor_.GetFailoverBudget(1), 2s);
}

TEST(ArrivalMonitorDelayTest, OnlyTheLatestUnitCountsAsDelayed) {
  ArrivalMonitor monitor(500ms);
  EXPECT_FALSE(monitor.WasLastUnitDelayed());
  monitor.RecordSlack(2s);
  EXPECT_TRUE(monitor.WasLastUnitDelayed());
  monitor.RecordSlack(3900ms);
  EXPECT_FALSE(monitor.WasLastUnitDelayed());
}

}  // namespace
}  // namespace stripecast
