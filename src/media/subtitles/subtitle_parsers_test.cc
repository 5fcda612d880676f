#include "media/subtitles/subtitle_parsers.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "media/subtitles/webvtt_parser.h"

namespace stripecast {
namespace {

using testing::ElementsAre;

std::vector<std::string> FormatCues(const CueList& list) {
  std::vector<std::string> cues;
  for (const proto::SubtitleCue& cue : list.track.cues()) {
    cues.push_back(fmt::format("{}-{} {}", cue.start_us() / 1000, cue.end_us() / 1000, cue.text()));
  }
  return cues;
}

TEST(SubtitleParsersTest, ReadsIrregularSubRipTimingLines) {
  for (const char* timing :
       {"00:00:02 --> 00:00:03", "00:02,000 --> 00:03,000", "00:00:02,000 -> 00:00:03,000", "0:0:2.0 \u2014> 0:0:3.0",
        "00:00:02:000-->00:00:03:000", "00:00:02,000 --> 00:00:03,000\n",
        "00:00:02,000 --> 00:00:03,000  X1:10 X2:20 Y1:1 Y2:2"}) {
    CueList list;
    ASSERT_TRUE(
        ParseSubRip(fmt::format("1\n00:00:01,000 --> 00:00:01,500\n42\n\n2\n{}\nOpen\n10:30 - 11:00\n", timing), list));
    EXPECT_THAT(FormatCues(list), ElementsAre("1000-1500 42", "2000-3000 Open\n10:30 - 11:00")) << timing;
  }
}

TEST(SubtitleParsersTest, CountsABlockWithoutATime) {
  CueList subrip;
  ParseSubRip("1\n00:00:01,000 --> 00:00:02,000\nOne\n\n2\nTwo\n\n3\n00:00:0x,000 --> 00:00:04,000\nThree\n", subrip);
  EXPECT_THAT(FormatCues(subrip), ElementsAre("1000-2000 One"));
  EXPECT_EQ(subrip.malformed_count, 2);
  CueList webvtt;
  ParseWebVtt("WEBVTT\n\nNOTE a\n\n00:01.000 -> 00:02.000\nOne\n\n00:03.000 --> 00:04.000\nTwo\n", webvtt);
  EXPECT_THAT(FormatCues(webvtt), ElementsAre("3000-4000 Two"));
  EXPECT_EQ(webvtt.malformed_count, 1);
}

TEST(SubtitleParsersTest, KeepsSubRipTextThatIsNoTag) {
  CueList list;
  ParseSubRip("00:00:01,000 --> 00:00:02,000\n{\\an8}<I>{laughs}</I> <font color=red><Door slams></font> C:\\new",
              list);
  EXPECT_THAT(FormatCues(list), ElementsAre("1000-2000 <i>{laughs}</i> &lt;Door slams&gt; C:\\new"));
}

TEST(SubtitleParsersTest, FollowsTheFormatLineOfAss) {
  CueList list;
  ASSERT_TRUE(
      ParseAss("[Events]\nFormat: Start, End, Text\nDialogue: 0:00:04.500,0:00:05,a, b{note}\\Nc\n"
               "Dialogue: 0:00:06.00,0:00:07.00,{note}\nDialogue: x,0:00:09.00,d\n",
               list));
  EXPECT_THAT(FormatCues(list), ElementsAre("4500-5000 a, b\nc"));
  EXPECT_EQ(list.markup_count, 1);
  EXPECT_EQ(list.malformed_count, 1);
}

}  // namespace
}  // namespace stripecast
