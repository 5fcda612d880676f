#include "node/push/health_monitor.h"

#include <list>

#include "node/push/load_monitor.h"
#include "tests/simulation/node/data_path_fixture.h"
#include "tests/simulation/node/flow_receiver.h"

namespace stripecast {
namespace {

class HealthMonitorTest : public DataPathFixture {
 protected:
  // Connects eight viewers and three peers, and sends them the data of 10 s of reads in turn.
  void StartTraffic() {
    const Priority priority{WorkClass::kScheduled, node_.loop().Now() + 1min};
    for (int index = 0; index < 11; ++index) {
      receivers_.emplace_back(node_, data_path_.egress(), fmt::format("receiver-{}", index),
                              FlowReceiver::Options{priority, /*initial_byte_count=*/0, /*is_peer=*/index >= 8});
    }
    QueueReads(10s, priority, [this] {
      receivers_.splice(receivers_.end(), receivers_, receivers_.begin());
      receivers_.front().transfer().AddBytes(kReadLength);
    });
    world_.RunFor(500ms);
  }

  void PartitionViewers() {
    for (int index = 0; index < 8; ++index) node_.host().blocked_destinations.insert(fmt::format("receiver-{}", index));
  }

  bool LagsWithin(Duration duration) {
    const TimePoint end_time = world_.Now() + duration;
    while (!membership_.is_lagging && world_.Now() < end_time) world_.RunFor(kHeartbeatInterval / 2);
    return membership_.is_lagging;
  }

  int partition_count_ = 0;
  HealthMonitor monitor_{context_,
                         membership_,
                         store_,
                         data_path_,
                         {.probe_viewers = [] {}, .on_partitioned = [this] { ++partition_count_; }}};
  InputScheduler input_scheduler_{node_.loop()};
  LoadMonitor load_monitor_{node_.loop(), membership_, data_path_, input_scheduler_,
                            [this](const proto::NodeLoad& load) { monitor_.Update(load); }};
  std::list<FlowReceiver> receivers_;
};

TEST_F(HealthMonitorTest, ABusyNodeDoesNotLag) {
  StartTraffic();
  EXPECT_FALSE(LagsWithin(12s));
}

TEST_F(HealthMonitorTest, ASlowDiskLags) {
  StartTraffic();
  node_.host().disk_mib_s = 3;
  EXPECT_TRUE(LagsWithin(2s));
}

TEST_F(HealthMonitorTest, ASlowLinkLagsAlthoughItsQueueDropsSilently) {
  StartTraffic();
  node_.host().link_mbit = 25;
  node_.host().queue.max_delay = 20ms;
  node_.host().reports_local_drops = false;
  EXPECT_TRUE(LagsWithin(4s));
  EXPECT_EQ(partition_count_, 0);
}

// A node that has just lost its slot for lagging. Its probes reach no peer.
class ReplacedNodeTest : public HealthMonitorTest {
 protected:
  void SetUp() override {
    const auto creation = directory_.CreateDirectory();
    ASSERT_TRUE(world_.RunUntil([&] { return creation.IsDone(); }, 1s));
    const auto write = directory_.ReplaceFile(GetLayerFile({ReplicaId{1}, 0, 0}, 0), Buffer::AllocateZeroed(1 << 20));
    ASSERT_TRUE(world_.RunUntil([&] { return write.IsDone(); }, 1s));
    ASSERT_EQ(store_.ListLayerFiles().size(), 1);  // Without a file, each probe passes.
    for (int slot = 0; slot < 8; ++slot) membership_.config.add_slots()->set_internal_address("absent:1");
    for (proto::NodeLoad& load : membership_.peer_loads) load.set_egress_bytes_per_second(1e6);
    StartTraffic();
    node_.host().disk_mib_s = 3;
    ASSERT_TRUE(LagsWithin(2s));
    membership_.own_slot.reset();
    node_.host().disk_mib_s = 10;
  }
};

TEST_F(ReplacedNodeTest, UnconfirmedBytesDoNotPassItsProbe) {
  // Fills the link for over a minute.
  data_path_.egress().SendPaced(1 << 30, {WorkClass::kRebuild, world_.Now()}, [](size_t, size_t) {}, [] {});
  EXPECT_FALSE(world_.RunUntil([&] { return !membership_.is_lagging; }, 1min));
}

TEST_F(ReplacedNodeTest, TheLoadOfTheIdleSpareAloneDoesNotSetTheProbeRate) {
  membership_.peer_loads.assign(1, proto::NodeLoad());
  world_.RunFor(30s);
  EXPECT_TRUE(membership_.is_lagging);
  // In an idle group it is fast enough.
  membership_.peer_loads.resize(5);
  world_.RunFor(2s);
  EXPECT_FALSE(membership_.is_lagging);
}

TEST_F(HealthMonitorTest, APartitionFromTheViewersLagsForAShortTime) {
  StartTraffic();
  PartitionViewers();
  EXPECT_TRUE(LagsWithin(2s));
  world_.RunFor(4s);
  EXPECT_FALSE(membership_.is_lagging);
  EXPECT_EQ(partition_count_, 1);
}

TEST_F(HealthMonitorTest, ViewersThatNoPeerReachesAreNoPartition) {
  StartTraffic();
  PartitionViewers();
  for (proto::NodeLoad& load : membership_.peer_loads) load.clear_reachable_slot_mask();
  EXPECT_FALSE(LagsWithin(5s));
  // The peers' connections recover first.
  for (proto::NodeLoad& load : membership_.peer_loads) load.set_reachable_slot_mask(2);
  EXPECT_FALSE(LagsWithin(2s));
}

TEST_F(HealthMonitorTest, AMessageFromBeforeAnOutageDoesNotMakeAViewerReachable) {
  FlowReceiver viewer(node_, data_path_.egress(), "receiver-0", {{WorkClass::kScheduled}, /*initial_byte_count=*/0});
  viewer.channel().Send(proto::RpcRequest());
  world_.RunFor(1s);
  PartitionViewers();
  viewer.transfer().AddBytes(kReadLength);
  world_.RunFor(400ms);
  EXPECT_EQ(membership_.load.reachable_slot_mask(), 0);
}

TEST_F(HealthMonitorTest, LagsOnlyIfMostReadsFail) {
  for (int index = 0; index < 100; ++index) monitor_.RecordRead(ReplicaId{1}, index, /*has_failed=*/index % 2 == 0);
  EXPECT_FALSE(LagsWithin(1s));
  for (int index = 0; index < 8; ++index) monitor_.RecordRead(ReplicaId{1}, index, /*has_failed=*/true);
  EXPECT_TRUE(LagsWithin(1s));
  world_.RunFor(21s);
  EXPECT_FALSE(membership_.is_lagging);
}

TEST_F(HealthMonitorTest, RetriesOfOneLostUnitAreNoDiskFault) {
  for (int index = 0; index < 100; ++index) monitor_.RecordRead(ReplicaId{1}, 5, /*has_failed=*/true);
  EXPECT_FALSE(LagsWithin(1s));
}

TEST_F(HealthMonitorTest, ANodeThatWasReplacedForItsDiskKeepsLagging) {
  for (int index = 0; index < 8; ++index) monitor_.RecordRead(ReplicaId{1}, index, /*has_failed=*/true);
  world_.RunFor(1s);
  membership_.own_slot.reset();
  world_.RunFor(1min);
  EXPECT_TRUE(membership_.is_lagging);
}

}  // namespace
}  // namespace stripecast
