#include "media/timeline/segment_timing.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecast {
namespace {

constexpr uint32_t kTimescale = 1000;
constexpr int64_t kFrameDuration = 40;
constexpr size_t kReorderDepth = 2;
// The presentation index of each frame of a GOP, in decode order.
constexpr std::array<size_t, 9> kDecodeOrder = {0, 4, 2, 1, 3, 8, 6, 5, 7};

// A film as x264 times it: a frame is decoded when the second before it in presentation order is presented.
struct EncodedFilm {
  // `still_probability` is that of a frame to last for seconds. Each unit has `unit_size` frames.
  EncodedFilm(uint32_t seed, double still_probability, size_t unit_size) {
    std::mt19937 random(seed);
    std::vector<int64_t> times{0};
    while (times.size() < 6 * kDecodeOrder.size()) {
      const bool is_still = std::bernoulli_distribution(still_probability)(random);
      times.push_back(times.back() + (is_still ? std::uniform_int_distribution(300, 20'000)(random) : kFrameDuration));
    }
    const int64_t delay = times[kReorderDepth];
    const auto get_decode_time = [&](size_t index) {
      return index < kReorderDepth ? times[index] : times[index - kReorderDepth] + delay;
    };
    track.set_edit_media_time(delay);
    track.set_end_decode_time(get_decode_time(times.size()));
    VideoFrames frames{.max_composition_time = times.back() + delay};
    for (size_t index = 0; index < times.size(); ++index) {
      const size_t gop_index = index % kDecodeOrder.size();
      if (index % unit_size == 0) {
        units.push_back({.decode_time = get_decode_time(index)});
        frames.units.push_back({INT64_MAX, gop_index == 0});
        track.add_decode_times(get_decode_time(index));
        track.add_sample_counts(unit_size);
      }
      const int64_t time = presentation_times.emplace_back(times[index - gop_index + kDecodeOrder[gop_index]]) + delay;
      frames.last_duration = get_decode_time(index + 1) - get_decode_time(index);
      frames.units.back().min_composition_time = std::min(*frames.units.back().min_composition_time, time);
      units.back().samples.push_back({.duration = frames.last_duration,
                                      .composition_offset = static_cast<int32_t>(time - get_decode_time(index))});
    }
    FillSegmentTimes(frames, -delay, kTimescale, track);
  }

  proto::MediaTrack track;
  std::vector<TrackFragment> units;
  std::vector<int64_t> presentation_times;  // In decode order.
};

TEST(SegmentTimingTest, KeepsTheTimesOfAConstantFrameRate) {
  for (const size_t unit_size : {2, 3, 9}) EXPECT_TRUE(EncodedFilm(0, 0, unit_size).track.segment_times().empty());
}

TEST(SegmentTimingTest, ListsAndDecodesEachKeyframeAtItsPresentationTime) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    EncodedFilm film(seed, 0.15, std::array{2, 3, 9}[seed % 3]);
    const int64_t edit_time = GetSegmentEditTime(film.track, kTimescale);
    int64_t decode_time = 0;
    size_t index = 0;
    for (int unit = 0; TrackFragment & fragment : film.units) {
      std::vector fragments{std::move(fragment)};
      RetimeFragments(film.track, kTimescale, unit, fragments);
      fragment = fragments.at(0);
      ASSERT_EQ(fragment.decode_time, decode_time);
      ASSERT_EQ(GetSegmentTime(film.track, unit++), decode_time);
      if (index % kDecodeOrder.size() == 0) {
        ASSERT_NEAR(decode_time, film.presentation_times[index], 5);
      }
      for (const Sample& sample : fragment.samples) {
        ASSERT_GT(sample.duration, 0);
        ASSERT_GE(sample.composition_offset, 0);
        ASSERT_EQ(decode_time + sample.composition_offset - edit_time, film.presentation_times[index++]);
        decode_time += sample.duration;
      }
    }
    ASSERT_EQ(GetSegmentTime(film.track, static_cast<int>(film.units.size())), decode_time);
  }
}

TEST(SegmentTimingTest, StartsTheFirstSegmentOfALateTrackAtTimeZero) {
  proto::MediaTrack track;
  track.set_presentation_offset(80);
  for (const auto& [decode_time, sample_count] : {std::pair(0, 0), {720, 1}, {4720, 1}}) {
    track.add_decode_times(decode_time);
    track.add_sample_counts(sample_count);
  }
  EXPECT_EQ(GetSegmentEditTime(track, kTimescale), 80);
  for (const auto& [unit, expected_times] : {std::pair(1, std::vector<int64_t>{0, 800}), {2, {4800}}}) {
    std::vector<TrackFragment> fragments{{.decode_time = track.decode_times(unit), .samples = {Sample()}}};
    RetimeFragments(track, kTimescale, unit, fragments);
    PrependLeadingGap(track, kTimescale, unit, fragments);
    EXPECT_TRUE(std::ranges::equal(fragments, expected_times, {}, &TrackFragment::decode_time)) << unit;
  }
}

// Returns the composition times that segments have for 100 frames, of which an edit list hides 50.
std::vector<int64_t> RetimeHalfHiddenTrack(proto::MediaTrack& track) {
  static const std::string kData(100, 'x');
  track.set_edit_media_time(50 * kFrameDuration);
  track.set_presentation_offset(-50 * kFrameDuration);
  std::vector<TrackFragment> fragments{
      {.decode_time = 0, .samples = {100, {.duration = kFrameDuration, .size = 1}}, .data = {AsBytes(kData)}}};
  RetimeFragments(track, kTimescale, 0, fragments);
  EXPECT_EQ(fragments.at(0).SplitSamples().back().data(), &AsBytes(kData).back());
  std::vector<int64_t> times;
  for (int64_t time = *fragments.at(0).decode_time; const Sample& sample : fragments.at(0).samples)
    times.push_back(std::exchange(time, time + sample.duration) + sample.composition_offset);
  return times;
}

TEST(SegmentTimingTest, CompressesHiddenVideoAndKeepsItHidden) {
  proto::MediaTrack track;
  const std::vector<int64_t> times = RetimeHalfHiddenTrack(track);
  EXPECT_EQ(GetSegmentEditTime(track, kTimescale), 20);
  ASSERT_EQ(times.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_EQ(std::tuple(times[0], times[49], times[50], times[99]), std::tuple(0, 9, 20, 20 + 49 * kFrameDuration));
}

TEST(SegmentTimingTest, RemovesHiddenAudioThatNoDecoderNeeds) {
  proto::MediaTrack track;
  track.set_sample_rate(48'000);
  const std::vector<int64_t> times = RetimeHalfHiddenTrack(track);
  EXPECT_EQ(GetSegmentEditTime(track, kTimescale), 44);
  ASSERT_EQ(times.size(), 51);
  EXPECT_EQ(std::tuple(times[0], times[1], times[50]), std::tuple(4, 44, 44 + 49 * kFrameDuration));
}

}  // namespace
}  // namespace stripecast
