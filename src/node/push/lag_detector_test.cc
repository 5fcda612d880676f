#include "node/push/lag_detector.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kNow{100s};

proto::NodeLoad MakeLoad(float capacity_share, float backlog_s) {
  proto::NodeLoad load;
  load.set_capacity_share(capacity_share);
  load.set_backlog_s(backlog_s);
  return load;
}

class LagDetectorTest : public testing::Test {
 protected:
  LagDetector detector_;
  proto::NodeLoad slow_load_ = MakeLoad(0.5, 2);
  std::vector<proto::NodeLoad> healthy_loads_{7, MakeLoad(1, 0)};
};

TEST_F(LagDetectorTest, ASlowNodeLagsUntilAProbePasses) {
  detector_.Update({slow_load_, healthy_loads_}, kNow);
  EXPECT_TRUE(detector_.is_lagging());
  detector_.Update({MakeLoad(1, 0), healthy_loads_}, kNow + 60s);
  ASSERT_TRUE(detector_.NeedsProbe(kNow + 60s));
  detector_.RecordProbe(false);
  EXPECT_TRUE(detector_.is_lagging());
  detector_.RecordProbe(true);
  EXPECT_FALSE(detector_.is_lagging());
  EXPECT_FALSE(detector_.NeedsProbe(kNow + 1h));
}

TEST_F(LagDetectorTest, OverloadAndFaultsOfPeersExplainABacklog) {
  const std::vector slow_loads(7, MakeLoad(0.5, 0));
  const std::vector busy_loads(7, MakeLoad(1, 1));
  std::vector<proto::NodeLoad> slow_link_loads = healthy_loads_;
  for (proto::NodeLoad& load : slow_link_loads) load.set_has_slow_link(true);
  for (const LagDetector::Conditions& conditions :
       {LagDetector::Conditions{MakeLoad(1, 2), healthy_loads_},
        {slow_load_, slow_loads},
        {slow_load_, busy_loads},
        {slow_load_, slow_link_loads},
        {.load = slow_load_, .peer_loads = healthy_loads_, .can_be_excluded = false}}) {
    detector_.Update(conditions, kNow);
    EXPECT_FALSE(detector_.is_lagging());
  }
}

TEST_F(LagDetectorTest, BesideOneSlowPeerOnlyAMuchSlowerNodeLags) {
  proto::NodeLoad slow_link_load = MakeLoad(1, 0);
  slow_link_load.set_has_slow_link(true);
  for (proto::NodeLoad& load : healthy_loads_) load.set_egress_bytes_per_second(100);
  for (const proto::NodeLoad& slow_peer : {slow_link_load, MakeLoad(0.5, 1)}) {
    healthy_loads_[0] = slow_peer;
    LagDetector detector;
    slow_load_.set_egress_bytes_per_second(50);
    detector.Update({slow_load_, healthy_loads_}, kNow);
    EXPECT_FALSE(detector.is_lagging());
    slow_load_.set_egress_bytes_per_second(20);
    detector.Update({slow_load_, healthy_loads_}, kNow);
    EXPECT_TRUE(detector.is_lagging());
  }
}

TEST_F(LagDetectorTest, AShortBacklogSufficesOnALastingSlowLinkThatSendsMuchLessThanItsPeers) {
  for (proto::NodeLoad& load : healthy_loads_) load.set_egress_bytes_per_second(100);
  proto::NodeLoad load = MakeLoad(0.1, 0.2);
  detector_.Update({load, healthy_loads_}, kNow);
  load.set_has_slow_link(true);
  const auto is_lagging = [&](float egress_bytes_per_second, Duration elapsed) {
    load.set_egress_bytes_per_second(egress_bytes_per_second);
    detector_.Update({load, healthy_loads_}, kNow + elapsed);
    return detector_.is_lagging();
  };
  EXPECT_FALSE(is_lagging(20, 3s));
  EXPECT_FALSE(is_lagging(50, 4s));
  EXPECT_TRUE(is_lagging(20, 5s));
}

TEST_F(LagDetectorTest, FrequentPausesLagUnlessThePeersHaveThemToo) {
  proto::NodeLoad load = MakeLoad(1, 0);
  load.set_pause_share(0.3);
  detector_.Update({load, std::vector(7, load)}, kNow);
  EXPECT_FALSE(detector_.is_lagging());
  detector_.Update({load, healthy_loads_}, kNow);
  EXPECT_TRUE(detector_.is_lagging());
  detector_.Update({.load = load, .peer_loads = healthy_loads_, .can_be_excluded = false}, kNow);
  EXPECT_FALSE(detector_.is_lagging());
}

TEST_F(LagDetectorTest, ASuspectedNodeLagsAfterTwoFailedProbes) {
  detector_.Update({.is_suspected = true}, kNow);
  EXPECT_FALSE(detector_.NeedsProbe(kNow));
  ASSERT_TRUE(detector_.NeedsProbe(kNow + 1s));
  detector_.RecordProbe(false);
  EXPECT_FALSE(detector_.is_lagging());
  detector_.RecordProbe(false);
  EXPECT_TRUE(detector_.is_lagging());
}

}  // namespace
}  // namespace stripecast
