#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

// A known issue: the expectation fails.
TEST_F(LostFormationTest, ADelayedFormationTakesNoNodeAfterItsReservationHasExpired) {
  DeliverLostFormationFirst(11s);
  plane.world.RunFor(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plane.GetNodeStatus("spare-0")["state"], "active"), "active");
}

}  // namespace
}  // namespace stripecast
