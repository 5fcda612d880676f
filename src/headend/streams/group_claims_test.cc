#include "headend/streams/position_quorum.h"
#include "headend/streams/stream_test_fixture.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {
namespace {

// Head-end 0 owns group 0, and head-end 1, which the client uses, has no etcd.
class GroupClaimsTest : public StreamServiceTest {
 protected:
  void SetUp() override {
    StreamServiceTest::SetUp();
    headends[1]->is_metadata_available = false;
  }

  void PauseOwner() {
    headends[0]->process.SetPaused(true);
    world.RunFor(8s);
  }
  [[nodiscard]] bool IsServedBy(size_t headend) { return headends[headend]->get_status(0).is_admitting(); }
};

TEST_F(GroupClaimsTest, AWorkingOwnerKeepsItsGroup) {
  world.RunFor(1min);
  EXPECT_FALSE(IsServedBy(1));
  EXPECT_TRUE(AdmitStream());
}

TEST_F(GroupClaimsTest, AClaimantHasThePositionsAndReservationsOfAFullGroup) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 500s});
  const size_t stream_count = FillGroup() + 1;
  nodes[0][3].reset();
  PauseOwner();
  EXPECT_EQ(CountReservations(/*headend=*/1), stream_count);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 500s);
  EXPECT_EQ(AdmitStream().error().code, ErrorCode::kResourceExhausted);
}

TEST_F(GroupClaimsTest, AnOwnerThatWakesReportsNoPinsUntilItHasTheClaimantsStreams) {
  PauseOwner();
  AttachViewer(AdmitStream().value()).value();
  headends[0]->process.SetPaused(false);
  const auto get_pins = [this] { return headends[0]->streams->GetReplicaPins(0, ReplicaId{1}); };
  ASSERT_TRUE(world.RunUntil([&] { return get_pins().has_value(); }));
  EXPECT_EQ(get_pins()->reservation_count, 1);
  world.RunFor(2s);
  EXPECT_FALSE(IsServedBy(1));
  EXPECT_TRUE(AdmitStream());
  EXPECT_EQ(CountReservations(), 2);
}

TEST_F(GroupClaimsTest, NodesRejectTheOwnersWritesAfterAPowerLoss) {
  PauseOwner();
  headends[1]->process.SetPaused(true);
  RestartNodes(kAllSlots);
  world.RunFor(1s);
  proto::WriteStreams request;
  request.mutable_fence()->set_term(configs[0].owner().term());
  TestServer sender(world, "sender", keys);
  EXPECT_FALSE(
      world.Await<void>([&](auto done) { CallWriteQuorum(*sender.rpc_client, configs[0], request, 1s, done); }));
}

TEST_F(GroupClaimsTest, AHeadendWithAnOutdatedCatalogHoldsNoClaim) {
  PauseOwner();
  ASSERT_TRUE(IsServedBy(1));
  for (auto& node : nodes[0]) AdvanceStamp(node->stamp, /*writer_id=*/1, /*sequence=*/1);
  world.RunFor(20s);
  EXPECT_FALSE(IsServedBy(1));
  headends[1]->stamp = nodes[0][0]->stamp;
  world.RunFor(3s);
  EXPECT_TRUE(IsServedBy(1));
}

TEST_F(GroupClaimsTest, AnOwnerThatReachesTooFewNodesDoesNotInterruptTheClaimant) {
  for (SlotIndex slot = 2; slot < kGroupSize; ++slot) {
    headends[0]->process.host().blocked_destinations.insert(fmt::format("node-0-{}", slot));
  }
  world.RunFor(10s);
  for (int second = 0; second < 60; ++second, world.RunFor(1s))
    ASSERT_TRUE(IsServedBy(1)) << "after " << second << " s";
}

TEST_F(GroupClaimsTest, APauseOfTheOwnerDoesNotFreezeADrainingGroup) {
  configs[0].set_is_draining(true);
  SetOwner(0, 0);
  const Admission admission = AdmitStream().value();
  catalog.is_etcd_reachable = false;
  PauseOwner();
  headends[0]->process.SetPaused(false);
  world.RunFor(3s);
  EXPECT_TRUE(ResumeStream(admission));
}

TEST_F(GroupClaimsTest, AClaimantServesADrainingGroup) {
  configs[0].set_is_draining(true);
  SetOwner(0, 0);
  const Admission admission = AdmitStream().value();
  catalog.is_etcd_reachable = false;
  PauseOwner();
  EXPECT_EQ(ResumeStream(admission).value().start_time, admission.start_time);
}

TEST_F(GroupClaimsTest, AClaimantDoesNotServeAGroupThatItsOwnerMayHaveRemoved) {
  configs[0].set_is_draining(true);
  SetOwner(0, 0);
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  ASSERT_TRUE(PrepareRemoval());
  catalog.is_etcd_reachable = false;
  PauseOwner();
  const Result<Admission> early_resume = ResumeStream(admission);
  EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable);
  catalog.is_etcd_reachable = true;
  EXPECT_TRUE(ResumeStream(admission));
}

TEST_F(GroupClaimsTest, AClaimantServesADrainingGroupWhoseEarlierRemovalWasCancelled) {
  configs[0].set_is_draining(true);
  SetOwner(0, 0);
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  ASSERT_TRUE(PrepareRemoval());
  for (const bool is_draining : {false, true}) {
    configs[0].set_is_draining(is_draining);
    SetOwner(0, 0);
    world.RunFor(1min);
  }
  catalog.is_etcd_reachable = false;
  PauseOwner();
  EXPECT_TRUE(ResumeStream(admission));
}

TEST_F(GroupClaimsTest, OperationsGoToTheHolderDirectly) {
  PauseOwner();
  const Admission admission = AdmitStream().value();
  headends[0]->process.SetPaused(false);
  world.RunFor(3s);
  for (const auto& slot : configs[0].slots()) headends[1]->process.host().blocked_destinations.insert(slot.node_name());
  for (const bool has_etcd : {false, true}) {
    headends[1]->is_metadata_available = has_etcd;
    EXPECT_TRUE(ResumeStream(admission));
  }
}

TEST_F(GroupClaimsTest, ANewTermEndsAClaim) {
  PauseOwner();
  const Admission admission = AdmitStream().value();
  headends[0]->process.SetPaused(false);
  SetOwner(0, 0, /*informs_other=*/false);
  world.RunFor(2s);
  EXPECT_FALSE(IsServedBy(1));
  EXPECT_EQ(ResumeStream(admission).value().start_time, admission.start_time);
}

TEST_F(GroupClaimsTest, TheRemovalOfAGroupEndsItsClaim) {
  PauseOwner();
  RemoveGroup(0);
  world.RunFor(5s);
  EXPECT_FALSE(IsServedBy(1));
}

}  // namespace
}  // namespace stripecast
