#include "client/viewer/retry_backoff.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace stripecast {
namespace {

TEST(RetryBackoffTest, DoublesUpToItsLimitAndSpreadsTheDelays) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): reproducible.
  RetryBackoff backoff;
  std::set<Duration> delays;
  for (const Duration limit : {500ms, 1000ms, 2000ms, 2000ms, 2000ms}) {
    backoff.RecordAttempt(random());
    EXPECT_GT(backoff.delay(), limit / 2);
    EXPECT_LE(backoff.delay(), limit);
    EXPECT_TRUE(delays.insert(backoff.delay()).second);
  }
}

}  // namespace
}  // namespace stripecast
