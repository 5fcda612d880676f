#include "protocol/title_name.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(TitleNameTest, AcceptsAnyText) {
  for (const char* name : {"a", "../a/b", "\"<b>&'%2F?#", "千と千尋", "£ 🎬", "..."}) {
    EXPECT_TRUE(ValidateTitleName(name)) << name;
  }
  EXPECT_TRUE(ValidateTitleName(std::string(kMaxTitleNameLength, 'a')));
}

TEST(TitleNameTest, RefusesControlCharactersAndInvalidText) {
  for (const char* name : {"", ".", "..", "a\nb", "\x1b[0m", "\x7f", "\xc2\x85", "\xff", "\xc0\x80", "\xed\xa0\x80"}) {
    EXPECT_FALSE(ValidateTitleName(name)) << testing::PrintToString(name);
  }
  EXPECT_FALSE(ValidateTitleName(std::string(kMaxTitleNameLength + 1, 'a')));
}

}  // namespace
}  // namespace stripecast
