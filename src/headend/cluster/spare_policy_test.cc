#include "headend/cluster/spare_policy.h"

#include <gtest/gtest.h>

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

  const auto change = SparePolicy(state, 0s, kViewTime, wall_time).PlanChange(group);
  EXPECT_TRUE(change && change->config.slots(0).node_id() == 4);
  EXPECT_FALSE(SparePolicy(state, 0s, kViewTime + 2ms, wall_time).PlanChange(group));
}

}  // namespace
}  // namespace stripecast
