#include "media/demux/package/sidecar_label.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(SidecarLabelTest, TakesNoTagFromTheNameOfAnUnknownFilm) {
  for (const auto& [stem, tags] : {std::pair("Dr.No.1962.en", "en"),
                                   {"Dr.No", ""},
                                   {"Let.It.Be", ""},
                                   {"The.French.Connection.de", "de"},
                                   {"a.Rus", "Rus"},
                                   {"a.2019.eng.HDTV.x264", "eng.HDTV.x264"},
                                   {"Let.It.Be.en.hi", "en.hi"},
                                   {"It.hi", "hi"},
                                   {"a.b.German.forced", "de.forced"},
                                   {"other.en.Signs", "en.Signs"},
                                   {"other.English.Signs", "en.Signs"},
                                   {"other.Signs", "Signs"},
                                   {"en", "en"}}) {
    EXPECT_EQ(ParseTrailingLabel(stem, {}).label.ShortDebugString(), ParseSidecarLabel(tags).ShortDebugString())
        << stem;
  }
}

TEST(SidecarLabelTest, TakesNoLanguageFromTheNameOfAKnownFilm) {
  const std::vector<std::string> film_names = {"Johnny English (2003)", "let_it_be", "It 2017"};
  for (const auto& [stem, language] : {std::pair("Johnny.English", ""),
                                       {"Johnny.English.French", "fr"},
                                       {"let.it.be", ""},
                                       {"let.it.be.it", "it"},
                                       {"it", ""},
                                       {"The.French.Connection", ""},
                                       {"the.cat.returns", ""},
                                       {"The.Good.German.2006.DVDRip", ""},
                                       {"other.en", "en"}}) {
    const auto [label, is_ambiguous] = ParseTrailingLabel(stem, film_names);
    EXPECT_EQ(label.language(), language) << stem;
    EXPECT_FALSE(is_ambiguous) << stem;
  }
}

TEST(SidecarLabelTest, ReportsALanguageThatMayBelongToTheNameOfAnUnknownFilm) {
  for (const char* stem : {"Johnny.English", "let.it.be", "The.Good.German"})
    EXPECT_TRUE(ParseTrailingLabel(stem, {}).is_ambiguous) << stem;
}

TEST(SidecarLabelTest, PrefersALanguageCodeToAWordOfTheFilmsName) {
  EXPECT_EQ(ParseSidecarLabel("2019.FRENCH.1080p.en").language(), "en");
}

}  // namespace
}  // namespace stripecast
