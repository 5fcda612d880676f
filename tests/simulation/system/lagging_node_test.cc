#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

// Viewers that take about half of each link.
class LaggingNodeTest : public ContinuityFixture {
 protected:
  static constexpr double kLinkMbit = 8;

  static ClusterPlan MakePlanWithSpare() {
    ClusterPlan plan = MakePlan(4, kLinkMbit);
    plan.spare_count = 1;
    return plan;
  }

  LaggingNodeTest() : ContinuityFixture(MakePlanWithSpare()) {}

  void SetUp() override {
    SaveTitle(std::vector<size_t>(150, 100'000), 2s);
    for (int index = 0; index < 24; ++index) {
      StartPlayer(1e8, 3000, 6s * index);
      world_.RunFor(330ms);
    }
    world_.RunFor(5s);
  }

  void PauseNode(SimulatedServer& node, Duration pause, Duration run_time) {
    node.SetPaused(true);
    world_.RunFor(pause);
    node.SetPaused(false);
    world_.RunFor(run_time);
  }
};

TEST_F(LaggingNodeTest, ANodeWithShortFrequentPausesIsReplaced) {
  SimulatedServer& node = GetNode(1);
  for (int index = 0; index < 45; ++index) PauseNode(node, 450ms, 250ms);
  EXPECT_NE(&GetNode(1), &node);
  ExpectContinuity(15);
}

TEST_F(LaggingNodeTest, ANodeWhoseLinkHasHalfTheNeededRateIsReplaced) {
  SimulatedServer& node = GetNode(1);
  node.host().link_mbit = 24 * 0.4 / 4 / 2;
  world_.RunFor(35s);
  EXPECT_NE(&GetNode(1), &node);
  ExpectContinuity(15);
}

}  // namespace
}  // namespace stripecast
