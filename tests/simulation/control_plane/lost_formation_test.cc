#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

// etcd loses the commit of a second group, which headend-0 has yet to send to some of its nodes.
class LostFormationTest : public testing::Test {
 protected:
  void SetUp() override {
    plane.has_titles = false;
    // The polls that follow a commit must still be on the link when RunAtCommit blocks them.
    for (const char* headend : {"headend-0", "headend-1"}) plane.world.GetHost(headend).link_mbit = 10;
    plane.KillProcess("headend-1");
    plane.world.RunFor(5s);
    snapshot = plane.database;
  }

  // Runs `action` once etcd has the second group, and before its head-end learns that.
  void RunAtCommit(Callback<> action) {
    if (!plane.database.ReadRange(MakePrefixRange("cluster/groups/1"))->entries.empty()) return action();
    plane.world.Schedule(20us, [this, action = std::move(action)]() mutable { RunAtCommit(std::move(action)); });
  }

  void CutOffFromSpares(const std::string& headend) {
    for (const char* spare : {"spare-0", "spare-1"}) plane.BlockPackets(headend, spare);
  }

  // The lost formation reaches two nodes `delay` after the commit of the next one, which reaches them later still.
  void DeliverLostFormationFirst(Duration delay) {
    RunAtCommit([this] { plane.BlockPackets("headend-0", "spare"); });
    ASSERT_TRUE(plane.CallApi("POST", "/v1/groups", {{"count", 2}}));
    for (const char* destination : {"etcd", "client", "headend", "node"}) plane.BlockPackets("headend-0", destination);
    plane.database = snapshot;
    plane.StartHeadend("headend-1");
    plane.world.RunFor(15s);

    RunAtCommit([this] { CutOffFromSpares("headend-1"); });
    ASSERT_TRUE(plane.CallApi("POST", "/v1/groups", {{"count", 2}}));
    plane.world.RunFor(delay);
    for (const char* spare : {"spare-0", "spare-1"}) plane.world.GetHost("headend-0").blocked_destinations.erase(spare);
    plane.world.RunFor(5s);
    plane.KillProcess("headend-0");
    plane.UnblockPackets("headend-1");
  }

  void ExpectTwoWorkingGroups() {
    plane.world.RunFor(20s);
    EXPECT_TRUE(plane.CallApi("POST", "/v1/groups", {{"count", 2}}));
    plane.world.RunFor(5s);
    for (const char* spare : {"spare-0", "spare-1", "spare-2"})
      EXPECT_EQ(plane.GetNodeStatus(spare)["state"], "active");
  }

  ControlPlane plane{{.group_size = 3, .spare_count = 3, .headend_count = 2}};
  MemoryDatabase snapshot;
};

TEST_F(LostFormationTest, AFormationThatHasReachedOnlyAMinorityIsCompleted) {
  RunAtCommit([this] { CutOffFromSpares("headend-0"); });
  ASSERT_TRUE(plane.CallApi("POST", "/v1/groups", {{"count", 2}}));
  ASSERT_TRUE(plane.WaitUntil(1s, [this] { return plane.GetMembership("spare-2").GetSlot().has_value(); }));
  plane.KillProcess("headend-0");
  plane.database = snapshot;
  plane.StartHeadend("headend-1");
  ExpectTwoWorkingGroups();
}

TEST_F(LostFormationTest, ADelayedFormationTakesNoNodeOfALaterOne) {
  DeliverLostFormationFirst(0s);
  ExpectTwoWorkingGroups();
}

TEST_F(LostFormationTest, ADelayedFormationTakesNoNodeAfterItsReservationHasExpired) {
  DeliverLostFormationFirst(11s);
  ExpectTwoWorkingGroups();
}

TEST_F(LostFormationTest, ANodeWithFilesNeverLeavesItsGroup) {
  plane.has_titles = true;
  DeliverLostFormationFirst(11s);
  const uint64_t group_id = plane.GetMembership("spare-0").GetGroupConfig().group_id();
  ASSERT_NE(group_id, plane.GetMembership("spare-2").GetGroupConfig().group_id());
  plane.world.RunFor(20s);
  EXPECT_EQ(plane.GetMembership("spare-0").GetGroupConfig().group_id(), group_id);
}

TEST_F(LostFormationTest, ANodeLeavesALostFormationWhoseOtherNodesHaveTakenSlots) {
  RunAtCommit([this] { plane.BlockPackets("headend-0", "spare"); });
  ASSERT_TRUE(plane.CallApi("POST", "/v1/groups", {{"count", 2}}));
  for (const char* destination : {"etcd", "client", "headend", "node"}) plane.BlockPackets("headend-0", destination);
  plane.database = snapshot;
  plane.StartHeadend("headend-1");
  plane.world.RunFor(15s);
  for (const std::string name : {"node-0-0", "node-0-1"}) {
    plane.KillProcess(name);
    plane.world.RunFor(90s);
  }
  const auto spares = {"spare-0", "spare-1", "spare-2"};
  const auto is_spare = [this](const char* name) { return !plane.GetMembership(name).GetSlot(); };
  ASSERT_EQ(std::ranges::count_if(spares, is_spare), 1);
  const char* last_spare = *std::ranges::find_if(spares, is_spare);

  plane.world.GetHost("headend-0").blocked_destinations.erase(last_spare);
  ASSERT_TRUE(plane.WaitUntil(20s, [&] { return !is_spare(last_spare); }));
  plane.KillProcess("headend-0");
  plane.world.RunFor(10s);
  EXPECT_EQ(plane.GetNodeStatus(last_spare)["state"], "spare");
}

}  // namespace
}  // namespace stripecast
