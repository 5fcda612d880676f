#include "node/membership/failure_detector.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(FailureDetectorTest, TheNextHeartbeatReportsASuspicionThatHasAlreadyEnded) {
  FailureDetector detector(ErasureScheme(3), 0);
  const TimePoint now;
  detector.RecordHeartbeat(2, {.silent_slots = GetSlotBit(0) | GetSlotBit(1)});
  detector.UpdateSuspicion(now, false);
  detector.RecordHeartbeat(2, {});
  detector.UpdateSuspicion(now + 1ms, false);

  EXPECT_EQ(detector.GetSuspectedSlots(), 0);
  EXPECT_EQ(detector.GetRecentlyUnreachableSlots(now + kHeartbeatInterval), GetSlotBit(2));
  EXPECT_EQ(detector.GetRecentlyUnreachableSlots(now + 1s), 0);
}

TEST(FailureDetectorTest, SuspectsLaggingSlotsBesideADeadOneOnlyAsFarAsParityAllows) {
  const auto find_suspected_slots = [](uint32_t parity_count) {
    FailureDetector detector(ErasureScheme(8, parity_count), 0);
    for (SlotIndex slot = 1; slot < 7; ++slot) {
      detector.RecordHeartbeat(
          slot, {.silent_slots = GetSlotBit(7), .is_lagging = slot == 3 || slot == 4, .has_failed_disk = slot == 1});
    }
    detector.UpdateSuspicion(TimePoint(1h), false);
    return detector.GetSuspectedSlots();
  };
  EXPECT_EQ(find_suspected_slots(1), GetSlotBit(7));
  EXPECT_EQ(find_suspected_slots(2), GetSlotBit(7) | GetSlotBit(3));
}

TEST(FailureDetectorTest, ALaggingSlotIsSuspectedButNotUnreachable) {
  FailureDetector detector(ErasureScheme(3), 0);
  detector.RecordHeartbeat(2, {.is_lagging = true});
  detector.UpdateSuspicion({}, false);

  EXPECT_EQ(detector.GetSuspectedSlots(), GetSlotBit(2));
  EXPECT_EQ(detector.GetRecentlyUnreachableSlots({}), 0);
}

}  // namespace
}  // namespace stripecast
