#include "media/subtitles/subtitle_document.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns a line for each label and cue, and for the count of malformed cues.
std::vector<std::string> DescribeDocument(const std::string& text) {
  const auto document = ParseSubtitleDocument(InputFile::FromBytes(text), "", [] { return AVRational{10, 1}; });
  if (!document) return {document.error().message};
  std::vector<std::string> lines;
  for (const CueList& list : document->lists) {
    if (const proto::TrackLabel& label = list.track.label(); !label.language().empty() || !label.name().empty())
      lines.push_back(fmt::format("track {}/{}", label.language(), label.name()));
    for (const proto::SubtitleCue& cue : list.track.cues())
      lines.push_back(fmt::format("{}-{} {}", cue.start_us() / 1000, cue.end_us() / 1000, cue.text()));
    if (list.drawing_count > 0) lines.push_back(fmt::format("{} drawings", list.drawing_count));
    if (list.malformed_count > 0) lines.push_back(fmt::format("{} malformed", list.malformed_count));
  }
  return lines;
}

std::string FormatTtml(std::string_view attributes, std::string_view content) {
  return fmt::format(R"(<?xml version="1.0" encoding="UTF-16"?>
<tt xmlns="http://www.w3.org/ns/ttml" xmlns:ttp="http://www.w3.org/ns/ttml#parameter"
    xmlns:tts="http://www.w3.org/ns/ttml#styling" {}>{}</tt>)",
                     attributes, content);
}

TEST(SubtitleDocumentTest, KeepsEveryLineOfSbv) {
  EXPECT_THAT(DescribeDocument("0:00:01.000,0:00:02.000\n[Music]\n\n0:00:03.000,0:00:04.500\n&gt;&gt; Why?\n"
                               "[door slams] {a} C:\\home\n\n0:00:0x.000,0:00:06.000\nLost\n"),
              ElementsAre("1000-2000 [Music]", "3000-4500 &gt;&gt; Why?\n[door slams] {a} C:\\home", "1 malformed"));
}

TEST(SubtitleDocumentTest, ReadsSubViewerWithoutItsHeader) {
  EXPECT_THAT(DescribeDocument("[INFORMATION]\n[TITLE]A\n[END INFORMATION]\n[SUBTITLE]\n[COLF]&HFFFFFF,[SIZE]18\n"
                               "00:00:01.50,00:00:02.00\n[Anna] One[br]Two\n"),
              ElementsAre("1500-2000 [Anna] One\nTwo"));
}

TEST(SubtitleDocumentTest, DecodesTheMarkupOfSami) {
  EXPECT_THAT(
      DescribeDocument("<SAMI><BODY>\n<SYNC Start=1000><P>Tom &amp; <I>Anna</I>\n &quot;caf&eacute;&#8230;&#146;"
                       "&#x41;\" <br> <font color=red>2 &lt; 3</font> R&D <Door slams> {a}</P></SYNC>\n"
                       "<!-- <SYNC Start=1500><P>Draft -->\n<sync start='2000'><p>&nbsp\n<SYNC Start=x><P>Lost\n"
                       "<SYNC Start=3000 End=3500>Bare</BODY></SAMI>"),
      ElementsAre("1000-2000 Tom &amp; <i>Anna</i> \"café…’A\"\n2 &lt; 3 R&amp;D &lt;Door slams&gt; {a}",
                  "3000-3500 Bare", "1 malformed"));
}

TEST(SubtitleDocumentTest, SeparatesTheLanguagesOfSami) {
  const std::string head =
      "<SAMI><HEAD><STYLE><!--\nP {font-size: 1.5em;}\n.KRCC {Name: Korean; lang: kr-KR;}\n"
      ".ENCC {Name: English; lang: en-US;}\n--></STYLE></HEAD><BODY>\n";
  const auto expected = ElementsAre("track ko-KR/", "1000-2000 안녕", "track en-US/", "1000-3000 Hello");
  // The Korean is in code page 949.
  EXPECT_THAT(DescribeDocument(head + "<SYNC Start=1000><P Class=KRCC>\xbe\xc8\xb3\xe7<P Class=ENCC>Hello\n"
                                      "<SYNC Start=2000><P Class=KRCC>&nbsp;\n<SYNC Start=3000><P Class=ENCC>&nbsp;"),
              expected);
  EXPECT_THAT(DescribeDocument(head + "<SYNC Start=1000><P Class=KRCC>안녕<SYNC Start=2000><P Class=KRCC>&nbsp;\n"
                                      "<SYNC Start=1000><P Class=ENCC>Hello<SYNC Start=3000><P Class=ENCC>&nbsp;"),
              expected);
}

TEST(SubtitleDocumentTest, ShowsNoMarkupAndLosesNoTextInAnyFormat) {
  const std::string text = "[Anna] <i>Tom</i> &amp; 2 < 3 <Door slams>";
  for (const std::string& file :
       {"1\n00:00:01,000 --> 00:00:02,000\n" + text, "WEBVTT\n\n00:01.000 --> 00:02.000\n{\\an8}" + text,
        "0:00:01.000,0:00:02.000\n" + text, "<SAMI><SYNC Start=1000 End=2000><P>" + text,
        "{10}{20}" + text + "\n{30}{40}a\n{50}{60}b\n"}) {
    EXPECT_THAT(DescribeDocument(file).at(0),
                testing::MatchesRegex(R"(1000-2000 \[Anna\] <i>Tom</i> &amp; 2 &lt; 3 &lt;Door slams(>|&gt;))"))
        << file;
  }
}

TEST(SubtitleDocumentTest, KeepsTheTagsOfWebVtt) {
  const std::string text = "<v.loud Anna><c.red>A</c> <00:00:01.500><ruby>b<rt>c</rt></ruby> <lang en>&lrm;d</lang>";
  EXPECT_THAT(DescribeDocument("WEBVTT\n\n00:01.000 --> 00:02.000\n" + text), ElementsAre("1000-2000 " + text));
}

TEST(SubtitleDocumentTest, ConvertsEachTimeExpressionOfTtml) {
  constexpr const char* kNtsc = R"(ttp:frameRate="30" ttp:frameRateMultiplier="1000 1001")";
  for (const auto& [attributes, time, expected_ms] : std::vector<std::tuple<std::string, std::string, int>>{
           {"", "00:01:02.5", 62'500},
           {"", "01:02.5", 62'500},
           {"", "00:01:02:500", 62'500},
           {"", "1.5m", 90'000},
           {"", "250ms", 250},
           {R"(ttp:tickRate="10000000")", "15000000t", 1500},
           {R"(ttp:frameRate="25")", "50f", 2000},
           {kNtsc, "01:00:00:15", 3'600'501},
           {kNtsc + std::string(R"( ttp:timeBase="smpte")"), "01:00:00:00", 3'603'600},
           {kNtsc + std::string(R"( ttp:timeBase="smpte" ttp:dropMode="dropNTSC")"), "01:00:00;00", 3'599'996}}) {
    const std::string body = fmt::format(R"(<body><div><p begin="{}" dur="1s">A</p></div></body>)", time);
    EXPECT_THAT(DescribeDocument(FormatTtml(attributes, body)),
                ElementsAre(fmt::format("{}-{} A", expected_ms, expected_ms + 1000)));
  }
}

TEST(SubtitleDocumentTest, FollowsTheStructureOfTtml) {
  const std::string content = R"(<head><styling><style xml:id="s" tts:fontStyle="italic"/></styling></head>
    <body><div begin="10s">
      <p begin="1s" end="2s"><metadata>Note</metadata>Tom &amp;
        <span style="s">Anna</span> <br/> 2 &lt; 3</p>
      <p begin="3s" end="5s">One <span begin="1s" tts:fontWeight="bold">two</span></p>
      <p begin="soon">Lost</p>
    </div><div xml:lang="de" timeContainer="seq"><p dur="1s">Eins</p><p dur="1s">Zwei</p></div></body>)";
  EXPECT_THAT(DescribeDocument(FormatTtml(R"(xml:lang="fr")", content)),
              ElementsAre("track fr/", "11000-12000 Tom &amp; <i>Anna</i>\n2 &lt; 3", "13000-14000 One",
                          "14000-15000 One <b>two</b>", "1 malformed", "track de/", "0-1000 Eins", "1000-2000 Zwei"));
  EXPECT_THAT(DescribeDocument(FormatTtml("", "<body>")), ElementsAre(HasSubstr("not well-formed XML")));
}

TEST(SubtitleDocumentTest, CountsTheTimecodesOfTtmlFromTheStartOfTheFilm) {
  const std::string timecode = R"(ttp:timeBase="smpte" ttp:frameRate="25")";
  const auto format_body = [](std::string_view attributes) {
    return fmt::format(R"(<body><div {}><p begin="01:00:01:00" end="01:00:02:05">A</p></div></body>)", attributes);
  };
  EXPECT_THAT(DescribeDocument(FormatTtml(timecode, format_body(R"(begin="-01:00:00:00")"))),
              ElementsAre("1000-2200 A"));
  const std::string head =
      "<head><metadata><documentMetadata><documentStartOfProgramme>01:00:00:00</documentStartOfProgramme>"
      "</documentMetadata></metadata></head>";
  EXPECT_THAT(DescribeDocument(FormatTtml(timecode + R"( ttp:markerMode="discontinuous")",
                                          head + format_body(R"(begin="01:00:00:00")"))),
              ElementsAre("1000-2200 A"));
}

TEST(SubtitleDocumentTest, KeepsOrCountsAllContentOfTtml) {
  const std::string content = R"(<body><div>
      <p begin="1s" end="2s">One<BR/><i>two</i> <font color="red">three</font></p>
      <p begin="3s" end="4s"><span tts:ruby="container"><span tts:ruby="base">字</span><span
        tts:ruby="delimiter">[</span><span tts:ruby="text">じ</span></span></p>
    </div><div begin="5s" end="6s" backgroundImage="1.png"/></body>)";
  EXPECT_THAT(DescribeDocument(FormatTtml("", content)),
              ElementsAre("1000-2000 One\n<i>two</i> three", "3000-4000 字(じ)", "1 drawings"));
}

TEST(SubtitleDocumentTest, ConvertsRareMarkupOfSubRipAndSami) {
  EXPECT_THAT(DescribeDocument("1\n00:00:01,000 --> 00:00:02,000\n{i}A{/i} {x} {}"),
              ElementsAre("1000-2000 <i>A</i> {x} {}"));
  EXPECT_THAT(
      DescribeDocument("<SAMI><SYNC Start=1000><P><H1><RUBY>字<RT>じ</RT></RUBY></H1><SYNC Start=2000><P>&NBSP"),
      ElementsAre("1000-2000 <ruby>字<rt>じ</rt></ruby>"));
}

}  // namespace
}  // namespace stripecast
