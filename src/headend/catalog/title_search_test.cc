#include "headend/catalog/title_search.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TitleSearch MakeSearch(const std::vector<std::string>& names) {
  TitleSearch search;
  for (const std::string& name : names) search.AddName(name);
  return search;
}

TEST(TitleSearchTest, PagesAreInNaturalOrderAndSurviveARemoval) {
  TitleSearch search = MakeSearch({"Zodiac", "Episode 10", "Łódź", "Episode 2", "Amélie", "alien", "Episode 02"});
  const TitleSearch::Page first = search.FindNames("", "", 3);
  EXPECT_THAT(first.names, ElementsAre("alien", "Amélie", "Episode 02"));
  const std::string after(first.next_after);
  search.RemoveName(after);
  const TitleSearch::Page second = search.FindNames("", after, 4);
  EXPECT_THAT(second.names, ElementsAre("Episode 2", "Episode 10", "Łódź", "Zodiac"));
  EXPECT_THAT(second.next_after, IsEmpty());
}

TEST(TitleSearchTest, WordsMatchInAnyOrderWithoutCaseAndAccents) {
  const TitleSearch search = MakeSearch({"Amélie", "Łódź", "Die Straße", "Ærø", "ΟΔΥΣΣΕΥΣ", "七人の侍", "100% & more"});
  for (const auto& [text, name] : std::map<std::string, std::string>{{" AMELIE\u00a0", "Amélie"},
                                                                     {"me\u0301l", "Amélie"},
                                                                     {"lodz", "Łódź"},
                                                                     {"strasse  DIE", "Die Straße"},
                                                                     {"aero", "Ærø"},
                                                                     {"Οδυσσεύς", "ΟΔΥΣΣΕΥΣ"},
                                                                     {"侍", "七人の侍"},
                                                                     {"% &", "100% & more"}}) {
    EXPECT_THAT(search.FindNames(text, "", 10).names, ElementsAre(name)) << text;
  }
  EXPECT_THAT(search.FindNames("die dune", "", 10).names, IsEmpty());
  EXPECT_THAT(search.FindNames("\xff", "\xfe", 10).names, IsEmpty());
}

TEST(TitleSearchTest, AQueryThatReachesItsBoundContinuesOnTheNextPage) {
  TitleSearch search = MakeSearch({"needle"});
  for (size_t index = 0; index < TitleSearch::kMaxExaminedCount; ++index) search.AddName(std::to_string(index));
  const TitleSearch::Page first = search.FindNames("needle", "", 10);
  EXPECT_THAT(first.names, IsEmpty());
  EXPECT_THAT(search.FindNames("needle", first.next_after, 10).names, ElementsAre("needle"));
}

}  // namespace
}  // namespace stripecast
