#include "media/subtitles/webvtt_parser.h"

#include <gtest/gtest.h>

#include "media/mp4/fragment_writer.h"

namespace stripecast {
namespace {

std::string MakeBox(std::string_view type, const std::string& payload) {
  BoxWriter writer;
  writer.BeginBox(type);
  writer.WriteBytes(AsBytes(payload));
  writer.EndBox();
  return writer.bytes();
}

TEST(WebVttParserTest, ReadsCuesFromMp4Samples) {
  const std::string fields = std::string(15, '\0') + '\1';  // The track id and the timescales are 1.
  const std::string track = MakeBox("trak", MakeBox("tkhd", fields) + MakeBox("mdia", MakeBox("mdhd", fields)));
  const std::string header = MakeBox("moov", MakeBox("mvhd", fields) + track);
  const std::string gap = MakeBox("vtte", "");
  const std::string cue = MakeBox("vttc", MakeBox("sttg", "line:0") + MakeBox("payl", "Text"));
  const TrackFragment fragment{
      .track_id = 1,
      .decode_time = 10,
      .samples = {{2, static_cast<uint32_t>(gap.size())}, {3, static_cast<uint32_t>(cue.size())}},
      .data = {AsBytes(gap), AsBytes(cue)}};
  CueList list;
  ASSERT_TRUE(ParseWebVttInMp4(WriteMovieFragment(1, {&fragment, 1}, AsBytes(header)).span(), list));
  EXPECT_EQ(list.track.ShortDebugString(),
            R"(cues { start_us: 12000000 end_us: 15000000 text: "Text" settings: "line:0" })");
}

}  // namespace
}  // namespace stripecast
