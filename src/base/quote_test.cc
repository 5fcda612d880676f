#include "base/quote.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(QuoteTextTest, EscapesOnlyWhatCouldEndTheQuotation) {
  EXPECT_EQ(QuoteText("L'été \"1\"\n"), R"("L'été \"1\"\n")");
}

TEST(QuoteTextTest, ReplacesAnIncompleteLastCharacter) { EXPECT_EQ(QuoteText("caf\xe9"), "\"caf\uFFFD\""); }

}  // namespace
}  // namespace stripecast
