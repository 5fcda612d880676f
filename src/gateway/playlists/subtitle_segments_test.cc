#include "gateway/playlists/subtitle_segments.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

TEST(SubtitleSegmentsTest, EndsSegmentsBetweenCuesAndRepeatsOnlyLongOnes) {
  proto::SubtitleTrack track;
  for (const auto& [start_s, end_s, text] : {std::tuple(3, 5, "A"), {5, 6, "C"}, {10, 40, "L"}, {50, 51, "Z"}}) {
    proto::SubtitleCue& cue = *track.add_cues();
    cue.set_start_us(Duration(start_s * 1s).count());
    cue.set_end_us(Duration(end_s * 1s).count());
    cue.set_text(text);
  }
  const SubtitleSegments segments(track, 23s);
  std::vector<Duration> durations;
  std::vector<std::string> texts;
  for (size_t index = 0; index < segments.segment_count(); ++index) {
    durations.push_back(segments.GetDuration(index));
    std::string text = segments.WriteSegment(index);
    EXPECT_LE(8.0 * text.size() / ToSeconds(durations.back()), segments.peak_bits_per_second());
    std::erase_if(text, [](char letter) { return !std::string_view("ACLZ").contains(letter); });
    texts.push_back(text);
  }
  EXPECT_THAT(durations, testing::ElementsAre(5s, 4s, 4s, 4s, 6s));
  EXPECT_THAT(texts, testing::ElementsAre("A", "C", "L", "L", "LZ"));
}

}  // namespace
}  // namespace stripecast
