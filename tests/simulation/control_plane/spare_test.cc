#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

bool WaitForHolder(ControlPlane& plane, Duration timeout, int slot, const std::string& name) {
  return plane.WaitUntil(timeout, [&] { return plane.GetHolderName(0, slot) == name; });
}

// Kills the holder of `slot` and returns the name of the spare that replaces it.
std::string ReplaceHolder(ControlPlane& plane, int slot) {
  plane.KillProcess(plane.GetHolderName(0, slot));
  plane.world.RunFor(17s);
  std::string holder = plane.GetHolderName(0, slot);
  EXPECT_THAT(holder, testing::StartsWith("spare-"));
  return holder;
}

TEST(SpareTest, ReplacesADeadNodeAfterTheDelayAndTheOldHolderBecomesASpare) {
  ControlPlane plane({});
  plane.KillProcess("node-0-3");
  EXPECT_FALSE(WaitForHolder(plane, 15s, 3, "spare-0"));
  EXPECT_EQ(plane.GetStatus()["groups"][0]["redundancy"], "degraded");
  EXPECT_TRUE(WaitForHolder(plane, 2s, 3, "spare-0"));
  plane.world.RunFor(10s);
  EXPECT_NEAR(plane.GetNodeStatus("spare-0")["rebuild"]["remaining_s"].get<double>(), 10, 1.5);
  EXPECT_TRUE(plane.WaitForFullRedundancy(12s));
  plane.StartNode("node-0-3");
  plane.world.RunFor(3s);
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "spare");
}

TEST(SpareTest, TheDelayIncludesAnOutageOfTheHeadends) {
  ControlPlane plane({});
  plane.KillProcess("headend-0");
  plane.KillProcess("node-0-3");
  plane.world.RunFor(16s);
  plane.StartHeadend("headend-0");
  EXPECT_TRUE(WaitForHolder(plane, 1s, 3, "spare-0"));
}

TEST(SpareTest, ANodeThatOnlyTheHeadendCannotReachKeepsItsSlot) {
  ControlPlane plane({});
  plane.BlockPackets("node-0-3", "headend");
  EXPECT_FALSE(WaitForHolder(plane, 40s, 3, "spare-0"));
}

TEST(SpareTest, ANodeThatOnlyTheHeadendCanReachIsReplacedAndNotReinstated) {
  ControlPlane plane({});
  plane.BlockPackets("node-0-3", "node");
  EXPECT_TRUE(WaitForHolder(plane, 17s, 3, "spare-0"));
  EXPECT_FALSE(WaitForHolder(plane, 25s, 3, "node-0-3"));
}

TEST(SpareTest, ForceKeepsAHealthyNodeThatMayHaveTheLastCopyOfAPosition) {
  ControlPlane plane({.spare_count = 4});
  const auto replace_node = [&plane](int slot) {
    return plane.CallApi("POST", fmt::format("/v1/nodes/node-0-{}/replace", slot), {{"force", true}});
  };
  for (const int slot : {0, 1, 2}) ASSERT_TRUE(replace_node(slot));
  const auto refused = replace_node(3);
  EXPECT_TRUE(!refused && refused.error().code == ErrorCode::kFailedPrecondition);
  plane.KillProcess("node-0-3");
  plane.world.RunFor(10s);
  EXPECT_TRUE(replace_node(3));
}

TEST(SpareTest, ASecondSlotWaitsForTheRebuildUnlessForced) {
  ControlPlane plane({.spare_count = 2});
  ReplaceHolder(plane, 3);
  plane.KillProcess("node-0-5");
  plane.world.RunFor(60s);
  EXPECT_EQ(plane.GetHolderName(0, 5), "node-0-5");
  EXPECT_EQ(plane.CallApi("POST", "/v1/nodes/node-0-5/replace").error().code, ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(plane.CallApi("POST", "/v1/nodes/node-0-5/replace", {{"force", true}}));
  EXPECT_THAT(plane.GetHolderName(0, 5), testing::StartsWith("spare-"));
}

TEST(SpareTest, ASpareThatDiesIsReplacedAndTheFirstHolderCanStillReturn) {
  ControlPlane plane({.spare_count = 2});
  const std::string first_spare = ReplaceHolder(plane, 3);
  const std::string second_spare = ReplaceHolder(plane, 3);
  EXPECT_NE(first_spare, second_spare);
  plane.StartNode("node-0-3");
  EXPECT_TRUE(WaitForHolder(plane, 3s, 3, "node-0-3"));
  EXPECT_TRUE(plane.WaitUntil(3s, [&] { return plane.GetNodeStatus(second_spare)["state"] == "spare"; }));
}

TEST(SpareTest, AFormerHolderIsNotGivenToAnotherGroupUntilItsSlotIsRebuilt) {
  ControlPlane plane({.group_count = 2});
  ASSERT_TRUE(plane.CallApi("POST", "/v1/nodes/node-0-3/replace"));
  plane.KillProcess("node-1-3");
  plane.world.RunFor(18s);
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "replaced");
  plane.world.RunFor(5s);
  EXPECT_EQ(plane.GetHolderName(0, 3), "spare-0");
  EXPECT_EQ(plane.GetHolderName(1, 3), "node-0-3");
}

TEST(SpareTest, ARebuildWithDamageKeepsBothDisksAndOffersTheFormerOneAsASource) {
  ControlPlane plane({});
  plane.damaged_node_names = {"spare-0", "node-0-5"};
  ReplaceHolder(plane, 3);
  ASSERT_TRUE(plane.WaitForFullRedundancy(25s));
  plane.world.RunFor(5s);
  EXPECT_THAT(plane.GetMembership("spare-0").ListFormerHolderAddresses(), testing::IsEmpty());
  plane.StartNode("node-0-3");
  EXPECT_FALSE(WaitForHolder(plane, 20s, 3, "node-0-3"));
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "replaced");
  EXPECT_THAT(plane.GetMembership("spare-0").ListFormerHolderAddresses(),
              testing::ElementsAre(testing::StartsWith("node-0-3:")));
}

TEST(SpareTest, ARepairReleasesTheFormerHolder) {
  ControlPlane plane({});
  plane.damaged_node_names = {"spare-0"};
  ReplaceHolder(plane, 3);
  plane.world.RunFor(30s);
  EXPECT_FALSE(plane.CallApi("DELETE", "/v1/nodes/node-0-3"));
  plane.damaged_node_names.clear();
  plane.world.RunFor(2s);
  EXPECT_TRUE(plane.CallApi("DELETE", "/v1/nodes/node-0-3"));
}

TEST(SpareTest, ALaggingNodeIsReinstatedOnlyAfterASecondFailure) {
  ControlPlane plane({});
  plane.GetMembership("node-0-3").SetLagging(true);
  EXPECT_TRUE(WaitForHolder(plane, 17s, 3, "spare-0"));
  EXPECT_FALSE(WaitForHolder(plane, 5s, 3, "node-0-3"));
  plane.KillProcess("node-0-5");
  EXPECT_TRUE(WaitForHolder(plane, 3s, 3, "node-0-3"));
}

TEST(SpareTest, ANodeThatNoLongerLagsIsReinstated) {
  ControlPlane plane({});
  plane.GetMembership("node-0-3").SetLagging(true);
  EXPECT_TRUE(WaitForHolder(plane, 17s, 3, "spare-0"));
  plane.GetMembership("node-0-3").SetLagging(false);
  EXPECT_TRUE(WaitForHolder(plane, 3s, 3, "node-0-3"));
}

TEST(SpareTest, ANodeWithAnEmptyDiskRebuildsItsOwnSlotWithoutASpare) {
  ControlPlane plane({.group_count = 2, .spare_count = 0});
  plane.KillProcess("node-1-3");
  plane.KillProcess("node-0-3");
  plane.world.RunFor(20s);
  plane.world.GetHost("node-1-3").file_system = {};
  plane.StartNode("node-1-3");
  plane.world.RunFor(2s);
  EXPECT_EQ(plane.GetNodeStatus("node-1-3")["state"], "rebuilding");
  EXPECT_EQ(plane.GetNodeStatus("node-1-3")["group"], 1);
}

TEST(SpareTest, ASpareMustNotShareAFailureDomainWithAnotherSlot) {
  ControlPlane plane({.spare_count = 0});
  plane.StartNode("spare-0", "rack-4");
  plane.KillProcess("node-0-3");
  EXPECT_FALSE(WaitForHolder(plane, 20s, 3, "spare-0"));
  plane.StartNode("spare-1", "rack-3");
  EXPECT_TRUE(WaitForHolder(plane, 2s, 3, "spare-1"));
}

TEST(SpareTest, OwnersThatCompeteForSparesNeverShareOne) {
  ControlPlane plane({.group_count = 6, .group_size = 4, .spare_count = 3, .headend_count = 3});
  for (GroupIndex group = 0; group < 6; ++group) plane.KillProcess(fmt::format("node-{}-3", group));
  plane.world.RunFor(19s);
  std::vector<std::string> assigned_spares;
  for (GroupIndex group = 0; group < 6; ++group) {
    if (const auto name = plane.GetHolderName(group, 3); name.starts_with("spare")) assigned_spares.push_back(name);
  }
  EXPECT_THAT(assigned_spares, testing::UnorderedElementsAre("spare-0", "spare-1", "spare-2"));
}

TEST(SpareTest, MaintenanceDefersTheSpareAndIsRefusedWhileDegraded) {
  ControlPlane plane({.headend_count = 2});
  const auto start_maintenance = [&](const std::string& name) {
    return plane.CallApi("PUT", "/v1/nodes/" + name + "/maintenance", {{"duration_s", 40}});
  };
  ASSERT_TRUE(start_maintenance("node-0-3"));
  EXPECT_EQ(start_maintenance("node-0-4").error().code, ErrorCode::kFailedPrecondition);
  plane.KillProcess("node-0-3");
  EXPECT_FALSE(WaitForHolder(plane, 39s, 3, "spare-0"));
  EXPECT_TRUE(WaitForHolder(plane, 3s, 3, "spare-0"));
  EXPECT_EQ(start_maintenance("node-0-4").error().code, ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace stripecast
