#include "protocol/viewing_meter.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecast {
namespace {

using Sample = proto::ViewingSample;

constexpr WallTime kStartTime(std::chrono::days(20'000));

class ViewingMeterTest : public testing::Test {
 protected:
  ViewingMeterTest() {
    record.mutable_ticket()->set_resume_epoch(1);
    StartViewer(0s);
  }

  void StartViewer(Duration time) {
    record.set_viewer_epoch(record.viewer_epoch() + 1);
    record.mutable_viewer()->set_start_epoch((kStartTime + time).time_since_epoch() / 1us);
  }
  bool AddSample(Sample::Kind kind, Duration time, Duration media_time, Duration duration = 2s) {
    return AddViewingSample(MakeViewingSample(kind, kStartTime + time, media_time, duration), 0s, record);
  }
  // Reports once a second, the first and the last time included.
  void Play(Duration time, Duration media_time, Duration duration) {
    for (Duration offset{}; offset <= duration; offset += 1s)
      AddSample(Sample::PLAYING, time + offset, media_time + offset);
  }
  // Fetches segments as a player with a buffer of 30 s.
  void FetchSegments(Duration time, Duration start_time, Duration end_time) {
    for (Duration offset = 2s; start_time + offset <= end_time; offset += 2s)
      AddSample(Sample::SEGMENT, time + std::max<Duration>(offset - 30s, 0s), start_time + offset);
  }
  [[nodiscard]] Duration GetWatchedTime(Duration now = 1h) const {
    proto::Viewing viewing = record.viewing();
    SettleEstimate(kStartTime + now, viewing);
    return viewing.watched_ms() * 1ms;
  }

  proto::StreamRecord record;
};

TEST_F(ViewingMeterTest, CountsNeitherPausesNorSeeks) {
  Play(0s, 0s, 10s);
  AddSample(Sample::HALTED, 10500ms, 10500ms);
  EXPECT_FALSE(AddSample(Sample::HALTED, 30s, 10500ms));
  AddSample(Sample::HALTED, 60s, 20s);
  Play(100s, 20s, 5s);
  AddSample(Sample::SEEKING, 105500ms, 600s);
  Play(107s, 600s, 4s);
  Play(112s, 50s, 3s);  // A seek that the player does not report as one.
  EXPECT_EQ(GetWatchedTime(), 10500ms + 5500ms + 5s + 3s);
  EXPECT_EQ(record.viewing().days(0).estimated_ms(), 0);
}

TEST_F(ViewingMeterTest, TheNextReportCoversLostOnes) {
  AddSample(Sample::PLAYING, 1500ms, 1s);
  AddSample(Sample::HALTED, 41s, 40s);
  EXPECT_EQ(GetWatchedTime(), 40s);
}

TEST_F(ViewingMeterTest, AResumeAddsNothingForTheTimeWithoutAViewer) {
  Play(0s, 0s, 10s);
  StartViewer(60s);
  AddSample(Sample::SEEKING, 60s, 8s);
  Play(61s, 8s, 10s);
  EXPECT_EQ(GetWatchedTime(), 20s);
}

TEST_F(ViewingMeterTest, APlayerCannotReportMoreThanTheElapsedTime) {
  for (int index = 0; index <= 10'000; ++index) AddSample(Sample::PLAYING, index * 1ms, index * 1s);
  EXPECT_LE(GetWatchedTime(), 12s);
}

TEST_F(ViewingMeterTest, ContinuesAfterAClockThatWasAhead) {
  Play(1h, 0s, 10s);
  Play(11s, 11s, 9s);
  EXPECT_EQ(GetWatchedTime(), 20s);
}

TEST_F(ViewingMeterTest, SplitsTheTimeByDayAndVersion) {
  Play(24h - 5s, 0s, 10s);
  record.mutable_ticket()->set_title_version(2);
  Play(24h + 5s, 10s, 3s);
  std::vector<std::tuple<uint32_t, uint64_t, int64_t>> days;
  for (const auto& day : record.viewing().days()) days.emplace_back(day.day(), day.title_version(), day.reported_ms());
  EXPECT_EQ(days, (decltype(days){{20'000, 0, 4000}, {20'001, 0, 6000}, {20'001, 2, 3000}}));
  for (int day = 2; day < 200; ++day) AddSample(Sample::PLAYING, day * 24h, 13s);
  EXPECT_EQ(record.viewing().days_size(), 64);
}

TEST_F(ViewingMeterTest, EstimatesWithoutTheBufferOfAPlayerThatLeaves) {
  FetchSegments(0s, 0s, 90s);
  FetchSegments(61s, 600s, 650s);
  EXPECT_EQ(GetWatchedTime(), 81s);
  EXPECT_EQ(record.viewing().days(0).reported_ms(), 0);
}

TEST_F(ViewingMeterTest, EstimatesThatThePlayerOfTheLastSegmentPlaysToTheEnd) {
  FetchSegments(0s, 0s, 58s);
  AddSample(Sample::LAST_SEGMENT, 30s, 60s);
  AddSample(Sample::SEGMENT, 30s, 58s);
  EXPECT_EQ(GetWatchedTime(/*now=*/45s), 45s);
  EXPECT_EQ(GetWatchedTime(), 60s);
}

TEST_F(ViewingMeterTest, EstimatesFromTheAuthorizationsOfACdn) {
  for (const Duration time : {0s, 0s, 9s, 10s, 19s, 20s}) AddSample(Sample::AUTHORIZATION, time, 0s, 10s);
  EXPECT_EQ(GetWatchedTime(), 25s);
}

TEST_F(ViewingMeterTest, AnEarlyReportReplacesTheEstimate) {
  AddSample(Sample::SEGMENT, 0s, 2s);
  AddSample(Sample::LAST_SEGMENT, 2s, 4s);
  AddSample(Sample::PLAYING, 3s, 1s);
  EXPECT_FALSE(AddSample(Sample::SEGMENT, 4s, 2s));
  EXPECT_EQ(GetWatchedTime(), 1s);
  EXPECT_EQ(record.viewing().days(0).estimated_ms(), 0);
}

TEST_F(ViewingMeterTest, CopiesThatGetDifferentReportsAndMergeCountEachSecondOnce) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    std::vector<proto::StreamRecord> copies(8, record);
    for (int second = 0; second <= 300; ++second) {
      const Sample sample = MakeViewingSample(Sample::PLAYING, kStartTime + (second * 1s), second * 1s);
      for (int count = 0; count < 3; ++count) AddViewingSample(sample, 0s, copies[random() % copies.size()]);
      const proto::StreamRecord source = copies[random() % copies.size()];
      MergeStreamRecord(source, copies[random() % copies.size()]);
    }
    std::ranges::shuffle(copies, random);
    proto::StreamRecord merged;
    for (const proto::StreamRecord& copy : copies) MergeStreamRecord(copy, merged);
    EXPECT_EQ(merged.viewing().watched_ms(), 300'000) << seed;
  }
}

}  // namespace
}  // namespace stripecast
