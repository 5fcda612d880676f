#include "node/push/load_monitor.h"

#include "tests/simulation/node/data_path_fixture.h"

namespace stripecast {
namespace {

class LoadMonitorTest : public DataPathFixture {
 protected:
  // Queues two streams that each need 3 s of the disk within 5 s.
  void QueueOverload() {
    for (const AdmissionTime admission_time : {10, 20}) {
      QueueReads(3s, {WorkClass::kScheduled, node_.loop().Now() + 5s, admission_time});
    }
  }

  InputScheduler input_scheduler_{node_.loop()};
  LoadMonitor monitor_{node_.loop(), membership_, data_path_, input_scheduler_, [](const proto::NodeLoad&) {}};
};

TEST_F(LoadMonitorTest, ABurstThatSlackAbsorbsIsOnlyABacklog) {
  QueueReads(2s, {WorkClass::kScheduled, node_.loop().Now() + 4s});
  world_.RunFor(500ms);
  EXPECT_NEAR(membership_.load.backlog_s(), 1.6, 0.15);
  EXPECT_FALSE(membership_.load.is_late());
  EXPECT_FALSE(membership_.load.has_admission_cutoff());
}

TEST_F(LoadMonitorTest, ALateNodeShedsTheNewestStreamOnlyIfNoExclusionWouldHelp) {
  QueueOverload();
  world_.RunFor(500ms);
  EXPECT_EQ(membership_.load.admission_cutoff(), 19);
  EXPECT_EQ(monitor_.group_load().admission_cutoff, kNoCutoff);

  membership_.suspected_slots = GetSlotBit(7);
  world_.RunFor(kHeartbeatInterval);
  EXPECT_EQ(monitor_.group_load().admission_cutoff, 19);
  EXPECT_GT(data_path_.disk_scheduler().queue().GetBacklog({WorkClass::kDeferred}), 2900ms);

  world_.RunFor(10s);
  EXPECT_FALSE(monitor_.group_load().is_late);
}

TEST_F(LoadMonitorTest, ABacklogOfInputMakesTheNodeLateAndHoldsBackARebuild) {
  int finished_task_count = 0;
  node_.host().cpu_costs.seconds_per_call = 1e-3;
  for (int index = 0; index < 2000; ++index) {
    input_scheduler_.QueueTask([&] {
      node_.loop().ChargeCall(0);
      ++finished_task_count;
    });
  }
  world_.RunFor(500ms);
  EXPECT_TRUE(membership_.load.is_late());

  std::map<WorkClass, int> read_counts;
  for (const WorkClass work_class : {WorkClass::kRebuild, WorkClass::kScheduled})
    QueueReads(2 * kReadDuration, {work_class, node_.loop().Now() + 5s},
               [&, work_class] { ++read_counts[work_class]; });
  ASSERT_TRUE(world_.RunUntil([&] { return finished_task_count >= 1990; }));
  EXPECT_EQ(read_counts[WorkClass::kScheduled], 2);
  EXPECT_EQ(read_counts[WorkClass::kRebuild], 0);
  world_.RunFor(500ms);
  EXPECT_EQ(read_counts[WorkClass::kRebuild], 2);
  EXPECT_FALSE(membership_.load.is_late());
}

TEST_F(LoadMonitorTest, RemembersForTwentySecondsThatASlotReachedNoViewer) {
  world_.RunFor(30s);
  EXPECT_EQ(monitor_.GetChainClass(1), WorkClass::kStartup);
  membership_.peer_loads[0].clear_reachable_slot_mask();
  world_.RunFor(1s);
  membership_.peer_loads[0].set_reachable_slot_mask(GetSlotBit(1));
  world_.RunFor(19s);
  EXPECT_EQ(monitor_.GetChainClass(1), WorkClass::kScheduled);
  EXPECT_EQ(monitor_.GetChainClass(2), WorkClass::kStartup);
  world_.RunFor(2s);
  EXPECT_EQ(monitor_.GetChainClass(1), WorkClass::kStartup);
}

TEST_F(LoadMonitorTest, AShortfallOfMostSlotsReservesReconstructionsOnlyForAnUnreachableOne) {
  world_.RunFor(30s);
  membership_.peer_loads[0].set_capacity_share(0.5);
  world_.RunFor(1s);
  EXPECT_EQ(monitor_.GetChainClass(1), WorkClass::kScheduled);
  for (proto::NodeLoad& load : membership_.peer_loads) load.set_capacity_share(0.5);
  membership_.peer_loads[1].clear_reachable_slot_mask();
  world_.RunFor(1s);
  EXPECT_EQ(monitor_.GetChainClass(1), WorkClass::kExcess);
  EXPECT_EQ(monitor_.GetChainClass(2), WorkClass::kScheduled);
}

TEST_F(LoadMonitorTest, StalledStreamsUseTheOthersSlackOnlyOutsideAShortfall) {
  for (const bool is_shortfall : {true, false}) {
    for (proto::NodeLoad& load : membership_.peer_loads) load.set_capacity_share(is_shortfall ? 0.5F : 1);
    world_.RunFor(2s);
    bool has_read = false;
    QueueReads(1s, {WorkClass::kScheduled, node_.loop().Now() + 4s});
    QueueReads(kReadDuration, {WorkClass::kDeferred}, [&] { has_read = true; });
    world_.RunFor(500ms);
    EXPECT_NE(has_read, is_shortfall);
    world_.RunFor(1s);
  }
}

TEST_F(LoadMonitorTest, AnOverdueStartUsesTheSlackForAFailoverOnlyAfterSheddingInADegradedGroup) {
  for (int slot = 0; slot < 8; ++slot) membership_.config.add_slots();
  const std::vector<proto::NodeLoad> healthy_loads = membership_.peer_loads;
  for (const auto& [is_degraded, has_shed] : {std::pair(true, false), {false, true}, {true, true}}) {
    for (proto::NodeLoad& load : membership_.peer_loads) {
      load.set_is_late(has_shed);
      load.set_admission_cutoff(10);
    }
    world_.RunFor(5s);
    membership_.peer_loads = healthy_loads;
    if (is_degraded) membership_.peer_loads.pop_back();
    world_.RunFor(1s);
    bool has_read = false;
    QueueReads(3s, {WorkClass::kScheduled, node_.loop().Now() + 4s});
    QueueReads(kReadDuration, {WorkClass::kStartup, node_.loop().Now() - 6s}, [&] { has_read = true; });
    world_.RunFor(1s);
    EXPECT_EQ(has_read, is_degraded && has_shed);
    world_.RunFor(3s);
  }
}

TEST_F(LoadMonitorTest, OnlyALastingQueueOfStartsStopsAdmissions) {
  QueueReads(4s, {WorkClass::kStartup});
  world_.RunFor(1s);
  EXPECT_NEAR(ToSeconds(monitor_.EstimateStartupBacklog()), 3, 0.3);
  EXPECT_FALSE(monitor_.HasStartupBacklog());
  world_.RunFor(2s);
  EXPECT_TRUE(monitor_.HasStartupBacklog());
  world_.RunFor(2s);
  EXPECT_FALSE(monitor_.HasStartupBacklog());
}

TEST_F(LoadMonitorTest, ABacklogThatTakesHalfOfTheSlackStopsAdmissions) {
  QueueReads(1500ms, {WorkClass::kScheduled, node_.loop().Now() + 4s});
  EXPECT_FALSE(monitor_.HasStartupBacklog());
  QueueReads(1500ms, {WorkClass::kScheduled, node_.loop().Now() + 4s});
  EXPECT_TRUE(monitor_.HasStartupBacklog());
  world_.RunFor(4s);
  EXPECT_FALSE(monitor_.HasStartupBacklog());
}

TEST_F(LoadMonitorTest, AShortfallOfTheGroupStopsAdmissions) {
  membership_.peer_loads[0].set_capacity_share(0.5);
  world_.RunFor(1s);
  EXPECT_FALSE(monitor_.HasStartupBacklog());
  membership_.peer_loads[1].set_capacity_share(0.5);
  world_.RunFor(1s);
  EXPECT_TRUE(monitor_.HasStartupBacklog());
  membership_.peer_loads[1].set_capacity_share(1);
  world_.RunFor(4s);
  EXPECT_FALSE(monitor_.HasStartupBacklog());
}

}  // namespace
}  // namespace stripecast
