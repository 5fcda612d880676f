#include "headend/cluster/spare_policy.h"

#include <gtest/gtest.h>

#include "headend/cluster/operator_requests.h"

namespace stripecast {
namespace {

TEST(SparePolicyTest, KeepsAFailingHolderWhoseReportHasExpiredSinceTheViewWasMade) {
  constexpr TimePoint kViewTime(1h);
  const WallTime wall_time(1h);
  ClusterState state;
  GroupView group;
  for (const uint64_t node_id : {1, 2, 3}) group.config.add_slots()->set_node_id(node_id);
  group.slots.resize(3);
  group.slots[0].status.mutable_storage()->set_rebuild_failure_ms(60'000);
  state.nodes[NodeId{1}].receive_time = kViewTime - kReportTimeout + 1ms;

  state.records.nodes["spare"].value.mutable_properties()->set_name("spare");
  state.records.nodes["spare"].value.mutable_properties()->set_node_id(4);
  state.nodes[NodeId{4}].receive_time = kViewTime;
  state.nodes[NodeId{4}].report.set_is_spare(true);

  const auto change = SparePolicy(state, {}, kViewTime, wall_time).PlanChange(group);
  EXPECT_TRUE(change && change->config.slots(0).node_id() == 4);
  EXPECT_FALSE(SparePolicy(state, {}, kViewTime + 2ms, wall_time).PlanChange(group));
}

// Slot 0 is dead, and a spare is running.
struct GroupWithDeadNode {
  GroupWithDeadNode(int group_size, int restored_count) {
    state.get_wall_time = [] { return WallTime(1h); };
    group.slots.resize(group_size);
    group.suspected_slots = group.unreachable_slots = GetSlotBit(0);
    for (int slot = 0; slot < group_size; ++slot) {
      proto::SlotAssignment& assignment = *group.config.add_slots();
      assignment.set_node_id(slot + 1);
      assignment.set_node_name(fmt::format("node-{}", slot));
      if (slot == 0) continue;
      group.slots[slot].status.set_has_restored_log(slot <= restored_count);
      NodeObservation& node = state.nodes[NodeId{assignment.node_id()}];
      node.receive_time = kNow;
      node.report.add_suspicion_ms(60'000);
    }
    AddEmptyNode("spare", kSpareId);
  }

  void AddEmptyNode(const std::string& name, uint64_t node_id) {
    state.records.nodes[name].value.mutable_properties()->set_name(name);
    state.records.nodes[name].value.mutable_properties()->set_node_id(node_id);
    state.nodes[NodeId{node_id}].receive_time = kNow;
    state.nodes[NodeId{node_id}].report.set_is_spare(true);
  }

  [[nodiscard]] bool IsReplacementPlanned() const {
    return SparePolicy(state, {15s}, kNow, WallTime(1h)).PlanChange(group).has_value();
  }

  static constexpr TimePoint kNow{1h};
  static constexpr uint64_t kSpareId = 100;
  ClusterState state;
  GroupView group;
};

TEST(SparePolicyTest, KeepsADeadNodeOnlyIfItAndTheRestoredNodesAreAWriteQuorum) {
  for (const auto& [group_size, write_quorum] : {std::pair(3, 2), {4, 3}, {5, 4}, {8, 4}, {16, 4}}) {
    for (int restored_count = 0; restored_count < group_size; ++restored_count) {
      EXPECT_EQ(GroupWithDeadNode(group_size, restored_count).IsReplacementPlanned(), restored_count + 1 < write_quorum)
          << restored_count << " restored nodes of " << group_size;
    }
  }
}

TEST(SparePolicyTest, CountsNodesThatHaveNotStartedOnlyBesideARestoredNode) {
  for (const int restored_count : {0, 1}) {
    GroupWithDeadNode cluster(8, restored_count);
    cluster.group.unreachable_slots |= GetSlotBit(6) | GetSlotBit(7);
    EXPECT_EQ(cluster.IsReplacementPlanned(), restored_count == 0);
  }
}

TEST(SparePolicyTest, WaitsWhileAWriteQuorumOfALargeGroupIsDown) {
  GroupWithDeadNode cluster(12, /*restored_count=*/0);
  cluster.group.unreachable_slots |= GetSlotBit(10) | GetSlotBit(11);
  EXPECT_TRUE(cluster.IsReplacementPlanned());
  cluster.group.unreachable_slots |= GetSlotBit(9);
  EXPECT_FALSE(cluster.IsReplacementPlanned());
}

TEST(SparePolicyTest, GivesNoNewDiskTheSlotThatRestoredNodesNeed) {
  for (const int restored_count : {2, 3}) {
    GroupWithDeadNode cluster(8, restored_count);
    cluster.state.records.nodes.erase("spare");
    cluster.AddEmptyNode("node-0", GroupWithDeadNode::kSpareId);
    EXPECT_EQ(cluster.IsReplacementPlanned(), restored_count == 2);
  }
}

TEST(SparePolicyTest, OnlyAForcedRequestReplacesTheNodeThatRestoredNodesNeed) {
  const GroupWithDeadNode cluster(8, 7);
  const auto refused = PlanReplacement(cluster.state, cluster.group, 0, GroupWithDeadNode::kNow, /*is_forced=*/false);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().message.contains("nodes replace node-0 --force"));
  const auto forced = PlanReplacement(cluster.state, cluster.group, 0, GroupWithDeadNode::kNow, /*is_forced=*/true);
  EXPECT_EQ(forced.value().config.slots(0).node_id(), GroupWithDeadNode::kSpareId);
}

}  // namespace
}  // namespace stripecast
