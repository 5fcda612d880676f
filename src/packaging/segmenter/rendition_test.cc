#include "packaging/segmenter/rendition.h"

#include <gtest/gtest.h>

#include "packaging/segmenter/test_movie_header.h"

namespace stripecast {
namespace {

constexpr uint32_t kSampleCount = 50;
constexpr uint32_t kSampleSize = 500;

TEST(RenditionTest, BoundsSegmentsOfTheFirstFormatWithOneFragmentForEachFrame) {
  const std::string sample(kSampleSize, 'x');
  const TrackFragment fragment{.decode_time = 0, .samples = {{.size = kSampleSize}}, .data = {AsBytes(sample)}};
  proto::MediaDescription description;
  description.set_format_version(1);
  description.set_movie_header(WriteMovieHeader());
  proto::MediaTrack& track = *description.add_tracks();
  track.set_track_id(1);
  track.set_end_decode_time(4);
  Timeline timeline;
  for (int64_t unit = 0; unit < 2; ++unit) {
    timeline.AddUnit(2s, /*starts_on_keyframe=*/true);
    description.add_unit_offsets(unit * kSampleCount * WriteMovieFragment(1, {&fragment, 1}).size());
    track.add_decode_times(2 * unit);
    track.add_sample_counts(kSampleCount);
    track.add_byte_counts(kSampleCount * kSampleSize);
  }
  const auto rendition = Rendition::Create(timeline, description.SerializeAsString());
  ASSERT_TRUE(rendition);
  for (const Segment& segment : (*rendition)->tracks[kVideoTrack].segments) {
    EXPECT_GE(segment.size, WriteMovieFragment(1, std::vector(kSampleCount, fragment)).size());
  }
}

// After a first GOP, each of `picture_count` has three units, and its keyframe is decoded before a still picture.
std::vector<Segment> ListStillPictureSegments(int picture_count) {
  std::vector<uint32_t> sample_counts{50};
  for (int picture = 0; picture < picture_count; ++picture) sample_counts.insert(sample_counts.end(), {2, 0, 48});
  sample_counts.push_back(50);
  proto::MediaDescription description;
  description.set_movie_header(WriteMovieHeader());
  proto::MediaTrack& track = *description.add_tracks();
  track.set_track_id(1);
  track.set_edit_media_time(1);
  track.set_end_decode_time(2 * std::ssize(sample_counts));
  Timeline timeline;
  for (int64_t unit = 0; const uint32_t sample_count : sample_counts) {
    timeline.AddUnit(2s, /*starts_on_keyframe=*/unit == 0 || unit % 3 == 1);
    description.add_unit_offsets(unit);
    // The keyframe of a unit with two frames is presented 3 s after it is decoded.
    track.add_segment_times(2 * unit + (sample_count == 2 ? 3 : sample_count == 0 ? 2 : 0));
    track.add_decode_times(2 * unit++);
    track.add_sample_counts(sample_count);
    track.add_byte_counts(sample_count);
  }
  track.add_segment_times(track.end_decode_time());
  return Rendition::Create(timeline, description.SerializeAsString()).value()->tracks[kVideoTrack].segments;
}

TEST(RenditionTest, StartsNoSegmentWithAKeyframeThatIsDecodedBeforeAStillPicture) {
  const std::vector<Segment> segments = ListStillPictureSegments(1);
  ASSERT_EQ(segments.size(), 2);
  EXPECT_EQ(segments[1].first_unit, 4);
}

TEST(RenditionTest, JoinsAtMostTwoGopsOfASlideShow) {
  for (const Segment& segment : ListStillPictureSegments(20)) EXPECT_LT(segment.last_unit - segment.first_unit, 6);
}

TEST(RenditionTest, ListsASegmentAfterTheSecondOfTwoStillPicturesAtItsKeyframe) {
  const Segment segment = ListStillPictureSegments(2).at(1);
  EXPECT_EQ(segment.first_unit, 4);
  EXPECT_EQ(segment.start_ticks, 11);
}

}  // namespace
}  // namespace stripecast
