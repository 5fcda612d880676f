#include "gateway/playlists/rendition.h"

#include <gtest/gtest.h>

#include "gateway/playlists/test_movie_header.h"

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

TEST(RenditionTest, StartsNoSegmentWithAKeyframeThatIsDecodedBeforeAStillPicture) {
  proto::MediaDescription description;
  description.set_movie_header(WriteMovieHeader());
  proto::MediaTrack& track = *description.add_tracks();
  track.set_track_id(1);
  track.set_edit_media_time(1);
  track.set_end_decode_time(10);
  Timeline timeline;
  for (int64_t unit = 0; const uint32_t sample_count : {50, 2, 0, 48, 50}) {
    timeline.AddUnit(2s, /*starts_on_keyframe=*/unit != 2 && unit != 3);
    description.add_unit_offsets(unit);
    track.add_decode_times(2 * unit++);
    track.add_sample_counts(sample_count);
    track.add_byte_counts(sample_count);
  }
  const auto rendition = Rendition::Create(timeline, description.SerializeAsString());
  ASSERT_TRUE(rendition);
  ASSERT_EQ((*rendition)->tracks[kVideoTrack].segments.size(), 2);
  EXPECT_EQ((*rendition)->tracks[kVideoTrack].segments[1].first_unit, 4);
}

}  // namespace
}  // namespace stripecast
