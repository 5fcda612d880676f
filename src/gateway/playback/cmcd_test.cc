#include <gtest/gtest.h>

#include "gateway/playback/cmcd_model.h"

namespace stripecast {
namespace {

TEST(CmcdTest, ParsesBothVersions) {
  const Cmcd first = Cmcd::Parse(R"(bl=21300,br=3200,bs,cid="a,su,\",bl=1", pr=1.5,com.example-key)").value();
  EXPECT_EQ(first.buffer_length, 21300ms);
  EXPECT_EQ(first.playback_rate, 1.5);
  EXPECT_TRUE(first.has_starved);
  EXPECT_FALSE(first.is_waiting);

  const Cmcd second = Cmcd::Parse("bl=(1500;a 2100;v),bs=?0,pr=nan,su,v=2").value();
  EXPECT_EQ(second.buffer_length, 2100ms);
  EXPECT_EQ(second.playback_rate, 1);
  EXPECT_FALSE(second.has_starved);
  EXPECT_TRUE(second.is_waiting);
}

TEST(CmcdTest, NeedsAValidBufferLengthOrAWait) {
  for (const char* text : {"", "bs", "bl", "bl=-100", "bl=1e3", "bl=()", "bl=(1 x)", "bl=\"5\"", "bl=99999999999",
                           "sid=\",bl=5", "sid=\"\\"}) {
    EXPECT_FALSE(Cmcd::Parse(text)) << text;
  }
}

class CmcdModelTest : public testing::Test {
 protected:
  // The segments last 2 s, and the gateway answers at once.
  void Request(Duration time, int segment, std::string_view text) {
    model_.RecordRequest(Cmcd::Parse(text).value(), 2s * segment, 2s * (segment + 1), kStart + time);
    model_.RecordResponse(kStart + time);
    model_.Advance(kStart + time);
  }

  static constexpr TimePoint kStart{1h};

  ExperienceRecorder recorder_{kStart, WallTime()};
  CmcdModel model_{recorder_, ViewingState::kSeeking, kStart};
};

TEST_F(CmcdModelTest, StartIncludesTheDownloadButNotThePlaybackBeforeTheNextRequest) {
  Request(100ms, 0, "bl=0,su");
  Request(1500ms, 1, "bl=2000,su");
  Request(2900ms, 2, "bl=3000");
  EXPECT_EQ(recorder_.TakeReport().start_wait_ms(), 1900);
}

TEST_F(CmcdModelTest, StallBeginsWhenTheBufferRanOut) {
  Request(0s, 0, "bl=0,su");
  Request(1s, 1, "bl=2000");
  model_.Advance(kStart + 4s);
  Request(6s, 2, "bl=2000,bs,su");
  Request(7s, 3, "bl=3500");
  const proto::Experience report = recorder_.TakeReport();
  EXPECT_EQ(report.stall_count(), 1);
  EXPECT_EQ(report.stalled_ms(), 3500);
}

TEST_F(CmcdModelTest, PausesQualityChangesAndSeeksAreNoStalls) {
  Request(0s, 0, "bl=0,su");
  Request(1s, 1, "bl=2000");
  model_.Advance(kStart + 20s);
  Request(25s, 9, "bl=16000");
  Request(26s, 3, "bl=17000");
  Request(27s, 5, "bl=0,bs,su");  // A seek to the end of the buffer.
  Request(28s, 6, "bl=2000");
  Request(30s, 50, "su");
  Request(33s, 51, "bl=2000");
  Request(33100ms, 52, "bl=3900,bs,su");
  const proto::Experience report = recorder_.TakeReport();
  EXPECT_EQ(report.stall_count(), 0);
  EXPECT_EQ(report.seek_count(), 2);
  EXPECT_EQ(report.max_seek_wait_ms(), 3000);
}

TEST_F(CmcdModelTest, UnansweredRequestIsAStallOnceTheBufferIsEmpty) {
  Request(0s, 0, "bl=0,su");
  model_.RecordRequest({.buffer_length = 2s}, 2s, 4s, kStart + 1s);
  model_.Advance(kStart + 2500ms);
  EXPECT_EQ(recorder_.TakeReport().stall_count(), 0);
  model_.Advance(kStart + 5s);
  EXPECT_EQ(recorder_.TakeReport().stalled_ms(), 2000);
}

}  // namespace
}  // namespace stripecast
