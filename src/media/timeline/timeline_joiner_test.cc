#include "media/timeline/timeline_joiner.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::ElementsAre;

constexpr size_t kVideo = 0;
constexpr size_t kAudio = 1;

// Times are in milliseconds.
class TimelineJoinerTest : public testing::Test {
 protected:
  size_t AddFrame(size_t track, int64_t time) {
    return joiner_.AddFrame(track, {time, time, track == kVideo ? 40 : 20});
  }

  // Adds both tracks from `start` to `end`, with the audio's times shifted by `audio_offset`.
  void AddFrames(int64_t start, int64_t end, int64_t audio_offset = 0) {
    for (int64_t time = start; time < end; time += 20) {
      if ((time - start) % 40 == 0) AddFrame(kVideo, time);
      AddFrame(kAudio, time + audio_offset);
    }
  }

  TimelineJoiner joiner_{1000, /*max_gap=*/10'000};
};

TEST_F(TimelineJoinerTest, ContinuesAfterTheTrackThatWouldOverlapMost) {
  AddFrames(1000, 5000);
  AddFrame(kAudio, 5000);
  AddFrames(1000, 5000);
  AddFrames(90'000, 91'000, -100);
  EXPECT_THAT(joiner_.ComputeOffsets(), ElementsAre(0, 4020, 9020 - 89'900));
}

TEST_F(TimelineJoinerTest, KeepsALateFrameInItsSequence) {
  AddFrames(1000, 5000);
  EXPECT_EQ(AddFrame(kVideo, 0), 1);
  EXPECT_EQ(AddFrame(kAudio, 5000), 0);
  EXPECT_EQ(AddFrame(kAudio, 0), 1);
}

TEST_F(TimelineJoinerTest, KeepsAGapOfOneTrack) {
  AddFrames(0, 1000);
  for (int64_t time = 1000; time < 30'000; time += 20) AddFrame(kAudio, time);
  AddFrames(30'000, 31'000);
  EXPECT_THAT(joiner_.ComputeOffsets(), ElementsAre(0));
}

TEST_F(TimelineJoinerTest, KeepsGapsThatAreWrittenAheadOfTheOtherTrack) {
  AddFrames(0, 1000);
  for (int64_t time = 12'000; time < 120'000; time += 12'000) AddFrame(kVideo, time);
  for (int64_t time = 1000; time < 120'000; time += 20) AddFrame(kAudio, time);
  EXPECT_THAT(joiner_.ComputeOffsets(), testing::Each(0));
}

TEST_F(TimelineJoinerTest, KeepsTheClockAfterACorruptTimestampOrAnOverlapOfOneTrack) {
  AddFrames(0, 4000);
  AddFrame(kAudio, 500'000);
  AddFrames(4000, 8000, -300);
  AddFrames(0, 4000);
  EXPECT_THAT(joiner_.ComputeOffsets(), ElementsAre(0, testing::_, 0, 8000));
}

}  // namespace
}  // namespace stripecast
