#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

constexpr uint32_t kGroupSize = 8;
constexpr int kViewerCount = 1200;
constexpr int kTitleCount = 6;
constexpr size_t kUnitLength = 1000;
// Of a socket or the disk. The viewers then take 62% of each node's CPU time, and nearly all of it beside a dead node.
constexpr double kSecondsPerCall = 1e-3;

// A group whose limit is the CPU time for its viewers' messages.
class CpuOverloadTest : public ContinuityFixture {
 protected:
  CpuOverloadTest() : ContinuityFixture(MakeUnmirroredPlan()) {
    for (int index = 0; index < kTitleCount; ++index)
      SaveTitle(std::vector<size_t>(600, kUnitLength), 2s, fmt::format("film-{}", index));
    for (int index = 0; index < kViewerCount; ++index) {
      StartPlayer(1e8, 3000, 2s * (index * 7 % 500), fmt::format("film-{}", index % kTitleCount));
      world_.RunFor(5ms);
    }
    world_.RunFor(5s);
    SetCpuShare(1);
    world_.RunFor(4s);
  }

  static ClusterPlan MakeUnmirroredPlan() {
    ClusterPlan plan = MakePlan(kGroupSize);
    plan.headend.catalog.mirrors = "off";
    return plan;
  }

  // A `share` of 0 pauses the nodes.
  void SetCpuShare(double share) {
    for (SimulatedServer* node : cluster_.ListServers("node")) {
      node->SetPaused(share == 0);
      if (share > 0) node->host().cpu_costs = {.seconds_per_call = kSecondsPerCall / share};
    }
  }

  template <typename Count>
  [[nodiscard]] Count SumEvents(Count EventCounter::* counter) const {
    Count sum = 0;
    for (const Player& player : players_) sum += player.events.*counter;
    return sum;
  }

  // Each viewer must start a unit in every 2 s of `duration`, apart from `max_late_count` stalls and units.
  void ExpectAllPlayFor(Duration duration, int max_late_count = 0) {
    const int stall_count = SumEvents(&EventCounter::stall_count);
    const int played_count = SumEvents(&EventCounter::played_count);
    world_.RunFor(duration);
    EXPECT_LE(SumEvents(&EventCounter::stall_count) - stall_count, max_late_count);
    EXPECT_GE(SumEvents(&EventCounter::played_count) - played_count, (kViewerCount * (duration / 2s)) - max_late_count);
  }
};

TEST_F(CpuOverloadTest, ADeadNodeStallsNoViewer) {
  GetNode(3).Kill();
  ExpectAllPlayFor(20s);
}

TEST_F(CpuOverloadTest, ASilentNodeStallsNoViewer) {
  GetNode(3).SetPaused(true);
  ExpectAllPlayFor(20s);
}

TEST_F(CpuOverloadTest, ThreeSecondsWithAFifthOfTheCpuTimeStallNoViewer) {
  SetCpuShare(0.2);
  world_.RunFor(3s);
  SetCpuShare(1);
  ExpectAllPlayFor(14s);
  EXPECT_EQ(SumEvents(&EventCounter::stall_count), 0);
}

TEST_F(CpuOverloadTest, UnitsGoBeforeReportsThatNoLongerFit) {
  SetCpuShare(0.5);
  ExpectAllPlayFor(20s);
}

// The nodes then fall behind with their heartbeats and suspect each other. The resulting exclusions and reconnections
// keep up to 3% of the viewers from playing 6 s after the end.
TEST_F(CpuOverloadTest, AllViewersPlayAgainAfterTooLittleCpuTimeForHeartbeats) {
  SetCpuShare(0.05);
  world_.RunFor(10s);
  SetCpuShare(1);
  world_.RunFor(20s);
  ExpectAllPlayFor(6s);
}

TEST_F(CpuOverloadTest, AllViewersReconnectAfterAPauseThatOutlastsTheirConnections) {
  SetCpuShare(0);
  world_.RunFor(30s);
  SetCpuShare(1);
  world_.RunFor(50s);
  ExpectAllPlayFor(6s);
}

class CpuRecoveryTest : public CpuOverloadTest, public testing::WithParamInterface<double> {};

TEST_P(CpuRecoveryTest, ViewersPlaySixSecondsAfterAShortfall) {
  SetCpuShare(GetParam());
  world_.RunFor(10s);
  ASSERT_GT(SumEvents(&EventCounter::stall_count), kViewerCount / 2);
  SetCpuShare(1);
  world_.RunFor(6s);
  // With some seeds, one viewer stalls again. See journal/message-overload.md.
  ExpectAllPlayFor(14s, /*max_late_count=*/kViewerCount / 200);
  ExpectAllPlayFor(4s);
  // A hedged unit may arrive twice. Any other would be discarded because a node sent it by an outdated playhead.
  EXPECT_LE(SumEvents(&EventCounter::discarded_byte_count), kUnitLength * SumEvents(&EventCounter::hedge_count));
}

INSTANTIATE_TEST_SUITE_P(CpuShares, CpuRecoveryTest, testing::Values(0, 0.2));

}  // namespace
}  // namespace stripecast
