#include "node/membership/failure_detector.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(FailureDetectorTest, TheNextHeartbeatReportsASuspicionThatHasAlreadyEnded) {
  FailureDetector detector(3, 0);
  const TimePoint now;
  detector.RecordHeartbeat(2, {.silent_slots = GetSlotBit(0) | GetSlotBit(1)});
  detector.UpdateSuspicion(now, false);
  detector.RecordHeartbeat(2, {});
  detector.UpdateSuspicion(now + 1ms, false);

  EXPECT_EQ(detector.GetSuspectedSlots(), 0);
  EXPECT_EQ(detector.GetRecentlyUnreachableSlots(now + kHeartbeatInterval), GetSlotBit(2));
  EXPECT_EQ(detector.GetRecentlyUnreachableSlots(now + 1s), 0);
}

TEST(FailureDetectorTest, ALaggingSlotIsSuspectedButNotUnreachable) {
  FailureDetector detector(3, 0);
  detector.RecordHeartbeat(2, {.is_lagging = true});
  detector.UpdateSuspicion({}, false);

  EXPECT_EQ(detector.GetSuspectedSlots(), GetSlotBit(2));
  EXPECT_EQ(detector.GetRecentlyUnreachableSlots({}), 0);
}

}  // namespace
}  // namespace stripecast
