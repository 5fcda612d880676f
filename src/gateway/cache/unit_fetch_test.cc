#include "gateway/cache/unit_fetch.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kNow(1h);

TEST(FetchClaimTest, ADueUnitOutranksSpareWorkAndTheSeekOfAnotherViewer) {
  const FetchClaim due{.ticket = "bob", .deadline = kNow + 3s};
  const FetchClaim seek{.ticket = "alice"};
  const FetchClaim download{.ticket = "carol", .deadline = kNow + 60s};
  EXPECT_TRUE(due.Outranks(seek, kNow));
  EXPECT_TRUE(due.Outranks(download, kNow));
  EXPECT_TRUE(seek.Outranks(download, kNow));
  EXPECT_FALSE(due.Outranks({.ticket = "bob"}, kNow));
  EXPECT_FALSE(seek.Outranks(due, kNow));
  EXPECT_FALSE(download.Outranks(seek, kNow));
}

}  // namespace
}  // namespace stripecast
