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
                                   {"other.Signs", "Signs"},
                                   {"en", "en"}}) {
    EXPECT_EQ(ParseTrailingLabel(stem).ShortDebugString(), ParseSidecarLabel(tags).ShortDebugString()) << stem;
  }
}

}  // namespace
}  // namespace stripecast
