#include "node/membership/membership.h"
#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

// A group of 6+2 without spares.
class DualParityGroupTest : public ContinuityFixture {
 protected:
  static constexpr size_t kUnitLength = 100'000;

  static ClusterPlan MakeDualParityPlan() {
    ClusterPlan plan = MakePlan(8, /*link_mbit=*/8);
    plan.headend.parity_count = 2;
    return plan;
  }

  explicit DualParityGroupTest(uint64_t seed = 1) : ContinuityFixture(MakeDualParityPlan(), seed) {}
  void SetUp() override { SaveTitle(std::vector<size_t>(150, kUnitLength), 2s); }

  void StartPlayers(int count) {
    for (int index = 0; index < count; ++index) {
      StartPlayer(1e8, 3000, 6s * index);
      world_.RunFor(330ms);
    }
    world_.RunFor(5s);
  }

  void PlayThroughDeadSlot1AndSlowSlot4() {
    StartPlayers(32);
    GetNode(1).Kill();
    world_.RunFor(5s);
    GetNode(4).host().link_mbit = 0.8;
    world_.RunFor(20s);
  }
};

// The parameter is the seed, which decides the chains that meet the slow node before its group suspects it.
class DualParitySlowLinkTest : public DualParityGroupTest, public testing::WithParamInterface<uint64_t> {
 protected:
  DualParitySlowLinkTest() : DualParityGroupTest(GetParam()) {}
};

TEST_P(DualParitySlowLinkTest, ADegradedGroupBypassesAndSuspectsALaggingNode) {
  PlayThroughDeadSlot1AndSlowSlot4();
  EXPECT_EQ(GetNode(0).FindMembership()->GetSuspectedSlots(), GetSlotBit(1) | GetSlotBit(4));
  ExpectContinuity(12);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DualParitySlowLinkTest, testing::Range<uint64_t>(1, 23));

TEST_F(DualParityGroupTest, NoNodeReceivesMoreThanOneUnitForEachResult) {
  for (const SlotIndex slot : {1, 4}) GetNode(slot).Kill();
  world_.RunFor(3s);
  StartPlayers(8);
  world_.RunFor(40s);
  ExpectContinuity(20);
  for (const SlotIndex slot : {0, 2, 3, 5, 6, 7}) {
    EXPECT_EQ(GetNode(slot).ReadGauge("stripecast_max_reconstruction_ingress_ratio"), 1) << slot;
  }
}

class DualParityPowerLossTest : public DualParityGroupTest, public testing::WithParamInterface<bool> {};

TEST_P(DualParityPowerLossTest, PositionsOutlastAPowerLossThatLeavesTwoNodesDead) {
  const auto headends = cluster_.CreateClient(ingest_process_);
  StreamApi api(*headends);
  std::map<StreamId, Duration> positions;
  const auto admit_streams = [&] {
    for (int count = 0; count < 12; ++count) {
      const Duration start_time = 2s * (1 + std::ssize(positions));
      std::optional<AdmissionResult> grant;
      api.AdmitStream({.title = "film", .start_time = start_time},
                      [&](AdmissionResult result) { grant = std::move(result); });
      ASSERT_TRUE(world_.RunUntil([&] { return grant.has_value(); }, 1min) && *grant);
      positions[(*grant)->stream_id] = start_time;
    }
  };
  const std::set dead_nodes{&GetNode(2), &GetNode(3)};
  admit_streams();
  for (SimulatedServer* node : dead_nodes) node->CutPower();
  admit_streams();

  for (SimulatedServer* server : cluster_.ListServers("")) server->CutPower();
  if (GetParam()) cluster_.EraseMetadata();
  for (SimulatedServer* server : cluster_.ListServers("")) {
    if (!dead_nodes.contains(server)) server->Start();
  }
  for (const auto& [id, position] : positions) {
    std::optional<AdmissionResult> grant;
    api.ResumeStream(id, [&](AdmissionResult result) { grant = std::move(result); });
    ASSERT_TRUE(world_.RunUntil([&] { return grant.has_value(); }, 1min));
    ASSERT_TRUE(*grant) << grant->error().message;
    EXPECT_EQ((*grant)->start_time, position);
  }
}

INSTANTIATE_TEST_SUITE_P(LosesEtcd, DualParityPowerLossTest, testing::Bool());

}  // namespace
}  // namespace stripecast
