#include <gmock/gmock.h>

#include "metadata/group_fence.h"
#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

using testing::Each;
using testing::ElementsAre;

std::vector<int> CountOwnedGroups(ControlPlane& plane) {
  std::vector<int> counts;
  const Json headends = plane.GetStatus()["headends"];
  for (const Json& headend : headends) counts.push_back(headend["group_count"]);
  return counts;
}

uint64_t GetTerm(ControlPlane& plane) { return plane.GetMembership("node-0-0").GetGroupConfig().owner().term(); }

bool WaitForOwners(ControlPlane& plane, Duration timeout, const std::vector<std::string>& expected) {
  return plane.WaitUntil(timeout, [&] { return plane.GetOwners(0) == expected; });
}

TEST(OwnershipTest, GroupsAreSharedEvenlyAmongTheLiveHeadends) {
  ControlPlane plane({.group_count = 6, .group_size = 3, .headend_count = 3});
  EXPECT_THAT(CountOwnedGroups(plane), Each(2));
  plane.KillProcess("headend-0");
  plane.world.RunFor(3500ms);
  EXPECT_THAT(CountOwnedGroups(plane), ElementsAre(0, 3, 3));
  plane.StartHeadend("headend-0");
  plane.world.RunFor(5s);
  EXPECT_THAT(CountOwnedGroups(plane), Each(2));
}

TEST(OwnershipTest, RestartedOwnerReservesForARebuildUntilItsSpareFailsToAnswer) {
  ControlPlane plane({});
  const auto owns_without_reserve = [&] {
    const GroupView* group = plane.GetView("headend-0").FindGroup(0);
    return group != nullptr && group->is_owned && !group->may_rebuild;
  };
  plane.world.GetHost("spare-0").network_delay = 100ms;
  plane.StartHeadend("headend-0");
  EXPECT_FALSE(plane.world.RunUntil(owns_without_reserve, 10s));
  plane.KillProcess("spare-0");
  plane.StartHeadend("headend-0");
  EXPECT_TRUE(plane.world.RunUntil(owns_without_reserve, 3s));
}

TEST(OwnershipTest, NoNodeAppearsDownWhileTheOwnerChanges) {
  ControlPlane plane({.headend_count = 2});
  plane.KillProcess("headend-0");
  EXPECT_FALSE(plane.WaitUntil(10s, [&] { return plane.GetView("headend-1").FindGroup(0)->GetFaultySlots() != 0; }));
}

TEST(OwnershipTest, SlotsAreSilentOnlyIfTheReportingNodesDoNotHearThem) {
  ControlPlane plane({});
  const auto get_silent_slots = [&] { return plane.GetView("headend-0").FindGroup(0)->silent_slots; };
  plane.BlockPackets("headend-0", "node");
  EXPECT_FALSE(plane.WaitUntil(4s, [&] { return get_silent_slots() != 0; }));
  plane.UnblockPackets("headend-0");
  EXPECT_FALSE(plane.WaitUntil(10s, [&] { return get_silent_slots() != 0; }));
  for (int slot = 0; slot < 4; ++slot) plane.KillProcess(plane.GetHolderName(0, slot));
  EXPECT_TRUE(plane.WaitUntil(3s, [&] { return get_silent_slots() == 0b1111; }));
}

TEST(OwnershipTest, ARestartedHeadendResumesItsGroupsAtOnce) {
  ControlPlane plane({.headend_count = 3});
  const uint64_t term = GetTerm(plane);
  plane.StartHeadend("headend-0");
  EXPECT_TRUE(WaitForOwners(plane, 100ms, {"headend-0"}));
  EXPECT_EQ(GetTerm(plane), term + 1);
}

TEST(OwnershipTest, APausedOwnerIsDeposedAndItsWritesAreFenced) {
  ControlPlane plane({.headend_count = 2});
  const proto::GroupConfig config = plane.GetView("headend-0").FindGroup(0)->config;
  EXPECT_TRUE(plane.database.Commit({.conditions = {MakeOwnerCondition(config)}}));
  plane.SetPaused("headend-0", true);
  EXPECT_TRUE(WaitForOwners(plane, 3s, {"headend-0", "headend-1"}));
  EXPECT_FALSE(plane.database.Commit({.conditions = {MakeOwnerCondition(config)}}));
  EXPECT_TRUE(plane.database.Commit({.conditions = {MakeAssignmentCondition(config)}}));
  plane.world.RunFor(10s);
  plane.SetPaused("headend-0", false);
  EXPECT_TRUE(WaitForOwners(plane, 100ms, {"headend-1"}));
  plane.world.RunFor(10s);
  EXPECT_EQ(GetTerm(plane), config.owner().term() + 1);

  ASSERT_TRUE(plane.CallApi("POST", "/v1/nodes/node-0-3/replace"));
  EXPECT_FALSE(plane.database.Commit({.conditions = {MakeAssignmentCondition(config)}}));
}

TEST(OwnershipTest, AnOutageOfEtcdChangesNoOwner) {
  ControlPlane plane({.headend_count = 2});
  const uint64_t term = GetTerm(plane);
  for (const char* name : {"headend-0", "headend-1"}) plane.BlockPackets(name, "etcd");
  EXPECT_FALSE(WaitForOwners(plane, 60s, {}));
  EXPECT_EQ(plane.GetStatus()["is_metadata_available"], false);
  for (const char* name : {"headend-1", "headend-0"}) {
    plane.UnblockPackets(name);
    plane.world.RunFor(5s);
  }
  EXPECT_EQ(GetTerm(plane), term);
}

TEST(OwnershipTest, AnOwnerWithoutEtcdLearnsOfItsSuccessorFromTheNodes) {
  ControlPlane plane({.headend_count = 2});
  plane.BlockPackets("headend-0", "etcd");
  EXPECT_TRUE(WaitForOwners(plane, 10s, {"headend-1"}));
}

TEST(OwnershipTest, AnOwnerThatCannotReachItsNodesLosesItsGroupsUntilItCan) {
  ControlPlane plane({.group_count = 4, .group_size = 3, .headend_count = 2});
  plane.BlockPackets("headend-0", "node");
  EXPECT_TRUE(plane.WaitUntil(4500ms, [&] { return plane.GetView("headend-1").FindGroup(0)->is_owned; }));
  plane.world.RunFor(2s);
  EXPECT_FALSE(plane.WaitUntil(20s, [&] { return CountOwnedGroups(plane)[0] != 0; }));
  plane.UnblockPackets("headend-0");
  EXPECT_TRUE(plane.WaitUntil(8s, [&] { return CountOwnedGroups(plane)[0] == 2; }));
}

TEST(AdoptionTest, GroupsReturnWithHigherTermsAfterEtcdIsWipedOrRestored) {
  for (const bool is_wiped : {true, false}) {
    ControlPlane plane({.group_count = 2, .headend_count = 2});
    const MemoryDatabase backup = is_wiped ? MemoryDatabase() : plane.database;
    ASSERT_TRUE(plane.CallApi("POST", "/v1/nodes/node-0-3/replace"));
    plane.KillProcess("node-1-5");
    plane.world.RunFor(1s);
    const uint64_t term = GetTerm(plane);

    plane.database = backup;
    plane.StartHeadend("headend-1");
    plane.world.RunFor(6s);
    EXPECT_GT(GetTerm(plane), term);
    EXPECT_THAT(CountOwnedGroups(plane), Each(1));
    EXPECT_EQ(plane.GetHolderName(0, 3), "spare-0");
    EXPECT_EQ(plane.GetHolderName(1, 5), "node-1-5");
    EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "replaced");
    EXPECT_EQ(plane.GetNodeStatus("node-1-5")["link_mbit"], 1000);
    EXPECT_FALSE(plane.CallApi("POST", "/v1/groups", {{"count", 3}}));
  }
}

TEST(NodeRecordTest, ANodeCorrectsARecordThatASnapshotHasRestored) {
  ControlPlane plane({.group_size = 3});
  // The snapshot has the node's present address, so the polls never stop.
  MemoryDatabase snapshot = plane.database;
  for (const std::string name : {"node-0-1", "spare-0"}) {
    const std::string key = "cluster/nodes/" + name;
    proto::NodeRecord record;
    ASSERT_TRUE(record.ParseFromString(snapshot.ReadRange(MakePrefixRange(key)).value().entries.at(0).value));
    record.mutable_properties()->set_link_mbit(25'000);
    record.mutable_properties()->set_viewer_address("former-host:2");
    ASSERT_TRUE(snapshot.Commit({.mutations = {{key, record.SerializeAsString()}}}));
  }
  plane.database = snapshot;
  plane.StartHeadend("headend-0");
  plane.world.RunFor(6s);
  EXPECT_EQ(plane.GetNodeStatus("node-0-1")["link_mbit"], 1000);
  EXPECT_EQ(plane.GetNodeStatus("spare-0")["link_mbit"], 1000);
  EXPECT_EQ(plane.GetView("headend-0").FindGroup(0)->config.slots(1).viewer_address(), "node-0-1:2");
}

TEST(GrowthTest, ARemovedGroupFreesItsNodesAndItsIndexIsNotReused) {
  ControlPlane plane({.group_count = 2, .group_size = 3});
  bool is_empty = false;
  plane.GetView("headend-0").AddRemovalCheck([&](GroupIndex) -> Result<> {
    return is_empty ? Result<>() : MakeError(ErrorCode::kFailedPrecondition, "replicas remain");
  });
  EXPECT_THAT(plane.CallApi("DELETE", "/v1/groups/1").error().message, testing::HasSubstr("drain it first"));
  ASSERT_TRUE(plane.CallApi("PUT", "/v1/groups/1/drain"));
  EXPECT_EQ(plane.CallApi("DELETE", "/v1/groups/1").error().message, "replicas remain");
  EXPECT_FALSE(plane.CallApi("DELETE", "/v1/nodes/node-1-0"));
  is_empty = true;
  ASSERT_TRUE(plane.CallApi("DELETE", "/v1/groups/1"));
  ASSERT_TRUE(plane.CallApi("DELETE", "/v1/nodes/node-1-0"));
  plane.world.RunFor(5s);
  EXPECT_TRUE(plane.GetNodeStatus("node-1-0").is_null());
  ASSERT_TRUE(plane.CallApi("POST", "/v1/groups", {{"count", 2}}));
  EXPECT_EQ(plane.GetHolderName(2, 0), "node-1-1");
  EXPECT_TRUE(plane.WaitForFullRedundancy(2s));
}

}  // namespace
}  // namespace stripecast
