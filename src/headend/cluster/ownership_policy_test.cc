#include "headend/cluster/ownership_policy.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kNow(1h);

proto::GroupConfig MakeConfig(uint64_t version, const std::vector<uint64_t>& node_ids) {
  proto::GroupConfig config;
  config.set_group_id(7);
  config.set_version(version);
  for (const uint64_t node_id : node_ids) config.add_slots()->set_node_id(node_id);
  return config;
}

proto::NodeReport& AddReport(uint64_t node_id, const proto::GroupConfig& config, TimePoint time, ClusterState& state) {
  NodeObservation& node = state.nodes[NodeId{node_id}] = {.receive_time = time, .direct_receive_time = time};
  node.report.set_node_id(node_id);
  node.report.set_group_id(config.group_id());
  node.report.set_config_version(config.version());
  return node.report;
}

TEST(OwnershipPolicyTest, AdoptsNoConfigurationFromTheOldReportOfAReplacedNode) {
  const proto::GroupConfig old_config = MakeConfig(1, {1, 2, 3});
  const proto::GroupConfig current_config = MakeConfig(2, {1, 2, 4});
  ClusterState state;
  *AddReport(3, old_config, kNow - 30s, state).mutable_config() = old_config;
  for (const uint64_t node_id : {1, 2, 4}) AddReport(node_id, current_config, kNow, state);
  EXPECT_TRUE(PlanAdoptions(state, kNow).empty());

  *AddReport(1, current_config, kNow, state).mutable_config() = current_config;
  EXPECT_EQ(PlanAdoptions(state, kNow).at(0).config.slots(2).node_id(), 4);
}

}  // namespace
}  // namespace stripecast
