#include <gtest/gtest.h>

#include "media/mpegts/ts_index.h"

namespace stripecast {
namespace {

constexpr int64_t kFrameCount = 151;
constexpr int64_t kFrameTicks = 3600;
constexpr int64_t kRunCount = 47;
constexpr int64_t kRunTicks = 6 * 1920;
constexpr int64_t kMaxErrorTicks = kTsTimescale / 2;

// A film of 6 s, with the timestamps that its PES headers state.
struct Film {
  Film(int64_t start_time, bool has_b_frames) {
    for (int64_t index = 0; index < kFrameCount; ++index) {
      const int64_t rank = !has_b_frames || index == 0 ? index : index % 3 == 1 ? index + 2 : index - 1;
      ranks.push_back(rank);
      presentation_times.push_back((start_time + rank * kFrameTicks) % kTsWrapTicks);
      decode_times.push_back((start_time + (index - (has_b_frames ? 1 : 0)) * kFrameTicks) % kTsWrapTicks);
    }
    for (int64_t index = 0; index < kRunCount; ++index)
      audio_times.push_back((start_time + index * kRunTicks) % kTsWrapTicks);
  }

  [[nodiscard]] TsIndex AssignTimes() const {
    proto::MediaDescription description;
    description.add_tracks();
    proto::MediaTrack& audio = *description.add_tracks();
    audio.set_sample_rate(48'000);
    audio.set_frame_duration(1024);
    TsIndex index{.audio_runs = {{}}};
    for (int64_t position = 0; position < kFrameCount; ++position) {
      const int64_t offset = SubtractTimestamps(presentation_times[position], decode_times[position]);
      index.video_frames.push_back({.cut_offset = static_cast<uint64_t>(position * kFrameTicks),
                                    .decode_time = decode_times[position],
                                    .display_order = ranks[position],
                                    .composition_offset = static_cast<int32_t>(offset),
                                    .has_timestamp = true});
    }
    for (uint64_t offset = 1; const int64_t time : audio_times)
      index.audio_runs[0].push_back({std::exchange(offset, offset + kRunTicks), 0, time, 6, true});
    EXPECT_TRUE(AssignTsTimes(description, kMaxTsStep, index));
    return index;
  }

  // Returns the largest error of any assigned time. Each track's first and last frame may be up to `edge_error` farther
  // from the others, because a valid file can have such a gap.
  [[nodiscard]] int64_t ComputeMaxError(int64_t edge_error) const {
    const TsIndex index = AssignTimes();
    const int64_t origin = index.audio_runs[0][kRunCount / 2].time - kRunCount / 2 * kRunTicks;
    int64_t max_error = 0;
    const auto add_error = [&](int64_t time, int64_t rank, int64_t count, int64_t step) {
      const int64_t error = time - origin - rank * step;
      max_error =
          std::max({max_error, -error - (rank == 0 ? edge_error : 0), error - (rank == count - 1 ? edge_error : 0)});
    };
    const int64_t delay = ranks[1] == 1 ? 0 : kFrameTicks;
    for (int64_t position = 0; const TsVideoFrame& frame : index.video_frames) {
      add_error(frame.decode_time + frame.composition_offset, ranks[position], kFrameCount, kFrameTicks);
      add_error(frame.decode_time + delay, position++, kFrameCount, kFrameTicks);
    }
    for (int64_t position = 0; const TsAudioRun& run : index.audio_runs[0])
      add_error(run.time, position++, kRunCount, kRunTicks);
    return max_error;
  }

  std::vector<int64_t> ranks;  // In the order of presentation.
  std::vector<int64_t> presentation_times;
  std::vector<int64_t> decode_times;
  std::vector<int64_t> audio_times;
};

TEST(TsTimesTest, ContinuesAcrossTheWrapOf33Bits) {
  for (int64_t start_time = kTsWrapTicks - 7 * kTsTimescale; start_time < kTsWrapTicks + kTsTimescale;
       start_time += 1700) {
    for (const bool has_b_frames : {false, true})
      ASSERT_EQ(Film(start_time, has_b_frames).ComputeMaxError(0), 0) << start_time;
  }
}

TEST(TsTimesTest, IgnoresOneFlippedBitOfAnyTimestamp) {
  for (const bool has_b_frames : {false, true}) {
    for (const int64_t start_time : {int64_t{126'000}, kTsWrapTicks - 10 * kTsTimescale}) {
      const Film intact(start_time, has_b_frames);
      for (const auto field : {&Film::presentation_times, &Film::decode_times, &Film::audio_times}) {
        for (size_t index = 0; index < (intact.*field).size(); ++index) {
          for (int bit = 14; bit < 33; ++bit) {
            Film film = intact;
            (film.*field)[index] ^= int64_t{1} << bit;
            // A header states only the PTS if both are equal.
            if (intact.presentation_times[index] == intact.decode_times[index] && field == &Film::presentation_times)
              film.decode_times[index] = film.presentation_times[index];
            EXPECT_LE(film.ComputeMaxError(kMaxTsStep), kMaxErrorTicks)
                << "has_b_frames=" << has_b_frames << " start_time=" << start_time << " index=" << index
                << " bit=" << bit
                << (field == &Film::audio_times    ? " audio"
                    : field == &Film::decode_times ? " DTS"
                                                   : " PTS");
          }
        }
      }
    }
  }
}

TEST(TsTimesTest, IgnoresABurstOfCorruptTimestamps) {
  for (const auto field : {&Film::decode_times, &Film::audio_times}) {
    for (const int bit : {17, 19, 24}) {
      Film film(126'000, /*has_b_frames=*/true);
      for (size_t index = 10; index < 13; ++index) (film.*field)[index] ^= int64_t{1} << bit;
      EXPECT_EQ(film.ComputeMaxError(0), 0) << bit;
    }
  }
}

TEST(TsTimesTest, KeepsALongLastPictureThatTheAudioAccompanies) {
  Film film(126'000, /*has_b_frames=*/true);
  for (int64_t index = 1; index < kRunCount; ++index) film.audio_times[index] += index * kTsTimescale / 2;
  film.presentation_times[kFrameCount - 3] += 20 * kTsTimescale;
  EXPECT_EQ(film.AssignTimes().video_frames[kFrameCount - 3].composition_offset, 3 * kFrameTicks + 20 * kTsTimescale);
}

TEST(TsTimesTest, KeepsThePresentationTimeOfADelayedFrameWithTheLowestOffset) {
  proto::MediaDescription description;
  description.add_tracks();
  TsIndex index{{{.decode_time = kFrameTicks, .has_timestamp = true},
                 {.cut_offset = 1, .decode_time = 0, .composition_offset = INT32_MIN, .has_timestamp = true}}};
  ASSERT_TRUE(AssignTsTimes(description, kMaxTsStep, index));
  EXPECT_EQ(index.video_frames[1].decode_time + index.video_frames[1].composition_offset, INT32_MIN);
}

}  // namespace
}  // namespace stripecast
