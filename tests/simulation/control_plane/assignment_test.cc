#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

bool WaitForHolder(ControlPlane& plane, Duration timeout, int slot, const std::string& name) {
  return plane.WaitUntil(timeout, [&] { return plane.GetHolderName(0, slot) == name; });
}

TEST(AssignmentTest, ASlowSpareIsTakenOnlyIfNoOtherExists) {
  ControlPlane plane({.spare_count = 0});
  plane.configure_node = [](NodeOptions& options) {
    if (options.name == "spare-0") options.link_mbit /= 10;
    if (options.name == "spare-1") options.disk_mib_s /= 2;
  };
  for (const char* name : {"spare-0", "spare-1", "spare-2"}) {
    plane.StartNode(name);
    plane.world.RunFor(1s);
  }
  for (const char* name : {"spare-2", "spare-1", "spare-0"}) {
    plane.KillProcess(plane.GetHolderName(0, 3));
    EXPECT_TRUE(WaitForHolder(plane, 18s, 3, name));
  }
}

TEST(AssignmentTest, ASpareTakesOneOfTwoSlotsThatComeToShareAFailureDomain) {
  ControlPlane plane({.spare_count = 0});
  plane.configure_node = [](NodeOptions& options) { options.failure_domain = "rack-4"; };
  plane.StartNode("node-0-3");
  plane.configure_node = nullptr;
  plane.world.RunFor(5s);
  EXPECT_EQ(plane.GetStatus()["groups"][0]["has_shared_failure_domain"], true);
  plane.StartNode("spare-0", "rack-4");
  EXPECT_FALSE(WaitForHolder(plane, 5s, 3, "spare-0"));
  plane.StartNode("spare-1", "rack-3");
  EXPECT_TRUE(WaitForHolder(plane, 3s, 3, "spare-1"));
  EXPECT_EQ(plane.GetStatus()["groups"][0]["has_shared_failure_domain"], false);
}

TEST(AssignmentTest, AGroupWhoseSlotsShareAHostGetsASpareOfThatHost) {
  ControlPlane plane({.spare_count = 0});
  plane.KillProcess("node-0-3");
  plane.configure_node = [](NodeOptions& options) { options.failure_domain = "host"; };
  for (const char* name : {"node-0-0", "node-0-1", "spare-0"}) plane.StartNode(name);
  EXPECT_TRUE(WaitForHolder(plane, 20s, 3, "spare-0"));
}

TEST(AssignmentTest, ACopyOfASparesDiskNeverTakesTheSlotOfItsOriginal) {
  ControlPlane plane({});
  plane.world.GetHost("copy").file_system = plane.world.GetHost("spare-0").file_system.CreateSnapshot();
  plane.StartNode("copy");
  plane.world.RunFor(6s);
  EXPECT_THAT(plane.fatal_errors["copy"].message, testing::HasSubstr("is a copy"));
  ASSERT_TRUE(plane.CallApi("POST", "/v1/nodes/node-0-3/replace"));
  ASSERT_TRUE(plane.WaitForFullRedundancy(30s));

  plane.SetPaused("spare-0", true);
  plane.world.RunFor(3s);
  plane.StartNode("copy");  // As its supervisor does.
  EXPECT_FALSE(WaitForHolder(plane, 6s, 3, "copy"));
  plane.SetPaused("spare-0", false);
  EXPECT_TRUE(plane.WaitForFullRedundancy(5s));
  EXPECT_FALSE(plane.fatal_errors.contains("spare-0"));
}

TEST(AssignmentTest, ANodeInMaintenanceTakesItsNameBackFromADuplicate) {
  ControlPlane plane({.spare_count = 0});
  const Json node_id = plane.GetNodeStatus("node-0-3")["node_id"];
  ASSERT_TRUE(plane.CallApi("PUT", "/v1/nodes/node-0-3/maintenance", {{"duration_s", 100}}));
  plane.KillProcess("node-0-3");
  plane.configure_node = [](NodeOptions& options) { options.name = "node-0-3"; };
  plane.StartNode("duplicate", "rack-3");
  plane.world.RunFor(30s);
  plane.StartNode("node-0-3");
  plane.world.RunFor(12s);
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["node_id"], node_id);
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "active");
  EXPECT_THAT(plane.fatal_errors["duplicate"].message, testing::HasSubstr("also named"));
}

TEST(AssignmentTest, AnUnreadableDiskIsASecondFaultButAReadOnlyOneIsNot) {
  ControlPlane plane({.spare_count = 0});
  SimulatedFileSystem& files = plane.world.GetHost("node-0-3").file_system;
  plane.KillProcess("node-0-5");
  files.SetReadOnly(true);
  plane.world.RunFor(8s);
  EXPECT_EQ(plane.GetStatus()["groups"][0]["redundancy"], "degraded");
  files.MakeUnreadable("identity.json");
  plane.world.RunFor(4s);
  EXPECT_EQ(plane.GetStatus()["groups"][0]["redundancy"], "unavailable");
}

// Whether stale reports circulate depends on the phases of the head-ends' timers.
class DeposedOwnerTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Phases, DeposedOwnerTest, testing::Range(0, 10));

TEST_P(DeposedOwnerTest, ItsReportsDoNotKeepADeadNodeActive) {
  ControlPlane plane({.spare_count = 0, .headend_count = 2});
  const std::string previous_owner = plane.GetOwners(0).at(0);
  const std::string owner = previous_owner == "headend-0" ? "headend-1" : "headend-0";
  plane.world.GetHost(previous_owner).blocked_destinations.insert("etcd");
  plane.world.RunFor(12s + (GetParam() * 50ms));
  plane.StartHeadend(owner);
  plane.world.RunFor(3s);
  plane.KillProcess("node-0-3");
  plane.world.RunFor(3s);
  EXPECT_FALSE(plane.WaitUntil(5s, [&] {
    return plane.GetOwners(0) != std::vector{owner} ||
           !HasSlot(plane.GetView(owner).FindGroup(0)->unreachable_slots, 3);
  }));
}

TEST(AssignmentTest, AFormerHolderIsNotRetiredAtAnyTimeAfterALossOfEtcd) {
  ControlPlane plane({});
  ASSERT_TRUE(plane.CallApi("POST", "/v1/nodes/node-0-3/replace"));
  plane.database = {};
  for (const TimePoint end_time = plane.world.Now() + 8s; plane.world.Now() < end_time; plane.world.RunFor(50ms)) {
    const auto retired = plane.CallApi("DELETE", "/v1/nodes/node-0-3");
    ASSERT_FALSE(retired);
    EXPECT_EQ(retired.error().code, ErrorCode::kFailedPrecondition) << retired.error().message;
  }
}

}  // namespace
}  // namespace stripecast
