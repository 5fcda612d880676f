#include "node/scheduling/link_rate_estimator.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr double kLinkRate = 1e6;

class LinkRateEstimatorTest : public testing::Test {
 protected:
  // Returns the number of probes that the estimator has requested.
  int DeliverFor(Duration duration, double rate_share, bool are_viewers_late, bool are_peers_late) {
    int probe_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 50ms;
      estimator_.RecordProgress({.delivered_bytes = rate_share * kLinkRate / 20, .is_late = are_viewers_late}, false);
      estimator_.RecordProgress({.is_late = are_peers_late}, true);
      if (estimator_.Update(now_)) ++probe_count;
    }
    return probe_count;
  }

  TimePoint now_{100s};
  LinkRateEstimator estimator_{kLinkRate, now_};
};

TEST_F(LinkRateEstimatorTest, FallsBelowTheDeliveredRateAndRecoversWithinSeconds) {
  DeliverFor(2s, 0.1, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  EXPECT_NEAR(estimator_.bytes_per_second() / kLinkRate, 0.08, 0.02);
  DeliverFor(4500ms, 1, /*are_viewers_late=*/false, /*are_peers_late=*/false);
  EXPECT_EQ(estimator_.bytes_per_second(), kLinkRate);
}

TEST_F(LinkRateEstimatorTest, RecoversQuicklyOnceTheLinkDeliversMoreThanItsLimit) {
  DeliverFor(2s, 0.1, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  for (int step = 0; step < 50; ++step) {
    DeliverFor(50ms, estimator_.bytes_per_second() / kLinkRate, /*are_viewers_late=*/false, /*are_peers_late=*/false);
  }
  EXPECT_EQ(estimator_.bytes_per_second(), kLinkRate);
}

TEST_F(LinkRateEstimatorTest, StaysNearALimitThatOnlyTheViewersShowAgain) {
  DeliverFor(2s, 0.5, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  double max_share = 0;
  for (int step = 0; step < 100; ++step) {
    const double share = estimator_.bytes_per_second() / kLinkRate;
    max_share = std::max(max_share, share);
    DeliverFor(150ms, std::min(share, 0.5), /*are_viewers_late=*/share > 0.55, /*are_peers_late=*/false);
  }
  EXPECT_LT(max_share, 0.6);
}

TEST_F(LinkRateEstimatorTest, RecoversFromALimitAlthoughViewersStayCongested) {
  DeliverFor(2s, 0.5, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  DeliverFor(300ms, 0.45, /*are_viewers_late=*/false, /*are_peers_late=*/false);
  DeliverFor(6s, 0.45, /*are_viewers_late=*/true, /*are_peers_late=*/false);
  EXPECT_EQ(estimator_.bytes_per_second(), kLinkRate);
}

TEST_F(LinkRateEstimatorTest, ABurstAtNearlyTheFullRateShowsThatTheLinkIsNotSlow) {
  DeliverFor(900ms, 0.5, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  EXPECT_TRUE(estimator_.IsLimitConfirmed());
  DeliverFor(150ms, 0.9, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  DeliverFor(600ms, 0.5, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  EXPECT_FALSE(estimator_.IsLimitConfirmed());
}

TEST_F(LinkRateEstimatorTest, LateViewersOnlyCauseProbes) {
  EXPECT_GT(DeliverFor(5s, 0.1, /*are_viewers_late=*/true, /*are_peers_late=*/false), 0);
  EXPECT_EQ(estimator_.bytes_per_second(), kLinkRate);
}

TEST_F(LinkRateEstimatorTest, OneIntervalWithLatePeersCostsATenth) {
  DeliverFor(1500ms, 0.1, /*are_viewers_late=*/true, /*are_peers_late=*/false);
  DeliverFor(150ms, 0.1, /*are_viewers_late=*/true, /*are_peers_late=*/true);
  EXPECT_NEAR(estimator_.bytes_per_second() / kLinkRate, 0.9, 0.01);
}

TEST_F(LinkRateEstimatorTest, LatePeersCauseNothing) {
  EXPECT_EQ(DeliverFor(5s, 0.1, /*are_viewers_late=*/false, /*are_peers_late=*/true), 0);
  EXPECT_EQ(estimator_.bytes_per_second(), kLinkRate);
}

}  // namespace
}  // namespace stripecast
