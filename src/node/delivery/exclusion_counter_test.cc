#include "node/delivery/exclusion_counter.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

class ExclusionCounterTest : public testing::Test {
 protected:
  void AddExclusions(SlotIndex slot, int stream_count) {
    for (int index = 0; index < stream_count; ++index) counter_.RecordExclusion(StreamId{++last_stream_}, slot, now_);
  }

  ExclusionCounter counter_;
  TimePoint now_;
  uint64_t last_stream_ = 0;
};

TEST_F(ExclusionCounterTest, ExclusionsOfAllSlotsAreScatteredUntilTheyExpire) {
  for (SlotIndex slot = 0; slot < 8; ++slot) AddExclusions(slot, slot == 0 ? 2 : 1);
  EXPECT_TRUE(counter_.IsScattered(3, now_ + 3s));
  EXPECT_FALSE(counter_.IsScattered(3, now_ + 4s));
}

TEST_F(ExclusionCounterTest, TheMostExcludedSlotIsNotScattered) {
  for (SlotIndex slot = 0; slot < 8; ++slot) AddExclusions(slot, slot == 3 ? 3 : 2);
  EXPECT_FALSE(counter_.IsScattered(3, now_));
  EXPECT_TRUE(counter_.IsScattered(4, now_));
}

TEST_F(ExclusionCounterTest, AFaultThatFollowsAnotherIsNotScattered) {
  AddExclusions(0, 1000);
  AddExclusions(1, 1);
  EXPECT_FALSE(counter_.IsScattered(1, now_));
}

TEST_F(ExclusionCounterTest, IgnoresRepeatedExclusionsOfAStream) {
  for (SlotIndex index = 0; index < 100; ++index) counter_.RecordExclusion(StreamId{}, index % 8, now_);
  EXPECT_FALSE(counter_.IsScattered(1, now_));
}

}  // namespace
}  // namespace stripecast
