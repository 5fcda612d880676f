#include "client/viewer/downlink_estimator.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(DownlinkEstimatorTest, IgnoresTheWaitForTheFirstBytes) {
  DownlinkEstimator estimator;
  estimator.AddSample(1'000'000, 1s, 3s);
  EXPECT_NEAR(estimator.bytes_per_second(), 1e6, 2e4);
}

TEST(DownlinkEstimatorTest, IgnoresOneSlowSenderButFollowsASlowerDownlink) {
  DownlinkEstimator estimator;
  estimator.AddSample(1'000'000, 1s, 1s);
  estimator.AddSample(1'000'000, 1s, 1s);
  estimator.AddSample(1'000'000, 4s, 4s);
  EXPECT_EQ(estimator.bytes_per_second(), 1e6);
  estimator.AddSample(1'000'000, 4s, 4s);
  estimator.AddSample(1'000'000, 4s, 4s);
  EXPECT_EQ(estimator.bytes_per_second(), 2.5e5);
}

TEST(DownlinkEstimatorTest, ASlowSecondSenderLowersTheEstimateForOneTransfer) {
  DownlinkEstimator estimator;
  estimator.AddSample(1'000'000, 1s, 1s);
  estimator.AddSample(1'000'000, 4s, 4s);
  EXPECT_EQ(estimator.bytes_per_second(), 2.5e5);
  estimator.AddSample(1'000'000, 1s, 1s);
  EXPECT_EQ(estimator.bytes_per_second(), 1e6);
}

TEST(DownlinkEstimatorTest, TheSecondTransferOfASeekReplacesSamplesFromBursts) {
  DownlinkEstimator estimator;
  for (int index = 0; index < 5; ++index) estimator.AddSample(1'000'000, 10ms, 10ms);
  estimator.HandleSeek();
  estimator.AddSample(1'000'000, 10ms, 10ms);
  estimator.AddSample(1'000'000, 2s, 2s);
  EXPECT_EQ(estimator.bytes_per_second(), 5e5);
}

TEST(DownlinkEstimatorTest, ATransferThatArrivesInOneBurstIsOnlyALowerBound) {
  DownlinkEstimator estimator;
  estimator.AddSample(4000, 0s, 100ms);
  estimator.AddSample(4000, 0s, 2s);
  EXPECT_EQ(estimator.bytes_per_second(), 4e4);
}

}  // namespace
}  // namespace stripecast
