#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

// Two groups on eight machines with two disks each. The groups have different owners.
ControlPlaneShape MakeShape(uint32_t parity_count = 2) {
  return {.group_count = 2, .spare_count = 4, .headend_count = 2, .parity_count = parity_count, .has_machines = true};
}

void KillMachine(ControlPlane& plane, int index) {
  for (const int group : {0, 1}) plane.KillProcess(fmt::format("node-{}-{}", group, index));
}

int CountSpares(ControlPlane& plane) { return plane.GetStatus()["spare_count"]; }

TEST(MachineTest, NoGroupHasTwoSlotsOnOneMachine) {
  ControlPlane plane(MakeShape());
  const Json status = plane.GetStatus();
  std::set<std::pair<int, std::string>> groups_and_machines;
  for (const Json& node : status["nodes"]) {
    if (!node["group"].is_null()) groups_and_machines.emplace(node["group"], node["machine"]);
  }
  EXPECT_EQ(groups_and_machines.size(), 16);
  EXPECT_EQ(status["machines"].size(), 8 + 4);
  EXPECT_EQ(status["machines"][0]["node_count"], 2);
  EXPECT_EQ(status["machines"][8]["name"], "spare-0");
}

TEST(MachineTest, ARebootTakesNoSpareAlthoughTheNodesStartAtDifferentTimes) {
  ControlPlane plane(MakeShape());
  KillMachine(plane, 3);
  plane.world.RunFor(200s);
  EXPECT_EQ(plane.GetStatus()["machines"][3]["state"], "down");
  plane.StartNode("node-0-3");
  plane.world.RunFor(10s);
  EXPECT_EQ(plane.GetStatus()["machines"][3]["state"], "degraded");
  plane.StartNode("node-1-3");
  EXPECT_TRUE(plane.WaitForFullRedundancy(30s));
  EXPECT_EQ(plane.GetStatus()["machines"][3]["state"], "up");
  EXPECT_EQ(plane.GetHolderName(0, 3), "node-0-3");
  EXPECT_EQ(plane.GetHolderName(1, 3), "node-1-3");
}

TEST(MachineTest, SparesReplaceAMachineAfterItsDelay) {
  ControlPlane plane(MakeShape());
  KillMachine(plane, 3);
  plane.world.RunFor(299s);
  EXPECT_EQ(CountSpares(plane), 4);
  plane.world.RunFor(6s);
  EXPECT_EQ(CountSpares(plane), 2);
}

TEST(MachineTest, ANodeThatStaysDownAfterARebootGetsTheDelayOfANode) {
  ControlPlane plane(MakeShape());
  KillMachine(plane, 3);
  plane.world.RunFor(60s);
  plane.StartNode("node-0-3");
  plane.world.RunFor(20s);
  EXPECT_EQ(plane.GetHolderName(0, 3), "node-0-3");
  EXPECT_THAT(plane.GetHolderName(1, 3), testing::StartsWith("spare-"));
}

TEST(MachineTest, AGroupThatSurvivesNoFurtherFaultDoesNotWaitForTheMachine) {
  ControlPlane single_parity(MakeShape(/*parity_count=*/1));
  KillMachine(single_parity, 3);
  single_parity.world.RunFor(20s);
  EXPECT_EQ(CountSpares(single_parity), 2);

  ControlPlane plane(MakeShape());
  KillMachine(plane, 3);
  plane.world.RunFor(60s);
  plane.KillProcess("node-1-5");
  plane.world.RunFor(5s);
  EXPECT_EQ(plane.GetHolderName(0, 3), "node-0-3");
  EXPECT_THAT(plane.GetHolderName(1, 3), testing::StartsWith("spare-"));
}

TEST(MachineTest, ASpareOnAMachineInMaintenanceIsTheLastChoice) {
  ControlPlane plane(MakeShape());
  plane.configure_node = [](NodeOptions& options) { options.machine = "machine-3"; };
  plane.StartNode("spare-0");
  plane.world.RunFor(2s);
  plane.configure_node = nullptr;
  // The least recently registered spare would be the first choice.
  for (const char* name : {"spare-1", "spare-2", "spare-3"}) plane.StartNode(name);
  plane.world.RunFor(2s);
  ASSERT_TRUE(plane.CallApi("PUT", "/v1/nodes/node-0-3/maintenance", {{"duration_s", 600}}));
  plane.KillProcess("node-1-3");
  plane.world.RunFor(20s);
  EXPECT_THAT(plane.GetHolderName(1, 3), testing::AnyOf("spare-1", "spare-2", "spare-3"));
}

}  // namespace
}  // namespace stripecast
