#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

// Returns the union of the slots that any node of group 0 suspects from now on.
std::shared_ptr<SlotMask> TrackSuspicion(ControlPlane& plane, uint32_t group_size) {
  auto mask = std::make_shared<SlotMask>(0);
  for (uint32_t slot = 0; slot < group_size; ++slot) {
    Membership& membership = plane.GetMembership(fmt::format("node-0-{}", slot));
    membership.AddObserver([mask, &membership] { *mask |= membership.GetSuspectedSlots(); });
  }
  return mask;
}

bool WaitForSuspectedSlots(ControlPlane& plane, Duration timeout, SlotMask expected) {
  return plane.WaitUntil(timeout, [&] { return plane.GetMembership("node-0-0").GetSuspectedSlots() == expected; });
}

class SuspicionTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(GroupSizes, SuspicionTest, testing::Values(3, 4, 8, 12));

TEST_P(SuspicionTest, OnlyThePausedNodeIsSuspected) {
  ControlPlane plane({.group_size = GetParam()});
  const auto ever_suspected = TrackSuspicion(plane, GetParam());
  plane.SetPaused("node-0-2", true);
  EXPECT_TRUE(WaitForSuspectedSlots(plane, 900ms, GetSlotBit(2)));
  plane.world.RunFor(3s);
  plane.SetPaused("node-0-2", false);
  EXPECT_TRUE(WaitForSuspectedSlots(plane, 500ms, 0));
  plane.world.RunFor(20s);
  EXPECT_EQ(*ever_suspected, GetSlotBit(2));
  EXPECT_EQ(plane.GetHolderName(0, 2), "node-0-2");
}

TEST(HeartbeatTest, ThoseThatAPartitionDelayedCauseNoLaterSuspicion) {
  for (const Duration duration : {8s, 15s, 27s}) {
    ControlPlane plane({.group_size = 3, .spare_count = 0});
    plane.BlockPackets("node-0-0", "node-0-2");
    plane.BlockPackets("node-0-1", "node-0-2");
    plane.BlockPackets("node-0-2", "node");
    plane.world.RunFor(duration);
    for (const char* name : {"node-0-0", "node-0-1", "node-0-2"}) plane.UnblockPackets(name);
    ASSERT_TRUE(WaitForSuspectedSlots(plane, 5s, 0));
    plane.world.RunFor(3s);
    const auto ever_suspected = TrackSuspicion(plane, 3);
    plane.world.RunFor(30s);
    EXPECT_EQ(*ever_suspected, 0);
  }
}

TEST_P(SuspicionTest, OnlyTheNodeBehindAOneWayPartitionIsSuspected) {
  for (const bool is_outbound : {true, false}) {
    ControlPlane plane({.group_size = GetParam()});
    const auto ever_suspected = TrackSuspicion(plane, GetParam());
    for (const auto& [name, host] : plane.world.hosts()) {
      plane.BlockPackets(is_outbound ? "node-0-2" : name, is_outbound ? name : "node-0-2");
    }
    EXPECT_TRUE(WaitForSuspectedSlots(plane, 900ms, GetSlotBit(2)));
    EXPECT_FALSE(WaitForSuspectedSlots(plane, 8s, 0));
    for (const auto& [name, host] : plane.world.hosts()) plane.UnblockPackets(name);
    EXPECT_TRUE(WaitForSuspectedSlots(plane, 4s, 0));
    plane.world.RunFor(5s);
    EXPECT_EQ(*ever_suspected, GetSlotBit(2));
  }
}

TEST_P(SuspicionTest, OneFailedLinkRaisesNoSuspicion) {
  ControlPlane plane({.group_size = GetParam()});
  const auto ever_suspected = TrackSuspicion(plane, GetParam());
  plane.BlockPackets("node-0-0", "node-0-2");
  plane.world.RunFor(20s);
  EXPECT_EQ(*ever_suspected, 0U);
}

TEST(MembershipTest, PeersLearnANewAddressWithoutAHeadend) {
  ControlPlane plane({});
  plane.KillProcess("headend-0");
  const auto get_address = [&](const std::string& name) {
    return plane.GetMembership(name).GetGroupConfig().slots(3).internal_address();
  };
  const std::string old_address = get_address("node-0-0");
  plane.StartNode("node-0-3");
  plane.world.RunFor(2s);
  EXPECT_EQ(plane.GetMembership("node-0-3").GetSlot(), 3U);
  EXPECT_NE(get_address("node-0-0"), old_address);
  EXPECT_EQ(get_address("node-0-0"), get_address("node-0-3"));
  EXPECT_EQ(plane.GetMembership("node-0-0").GetSuspectedSlots(), 0U);
}

TEST(MembershipTest, PeersFenceAReplacedNodeWithoutAHeadend) {
  ControlPlane plane({});
  plane.KillProcess("node-0-3");
  plane.world.RunFor(18s);
  plane.KillProcess("headend-0");
  plane.StartNode("node-0-3");
  plane.world.RunFor(50ms);
  EXPECT_EQ(plane.GetMembership("node-0-3").GetSlot(), std::nullopt);
}

TEST(MembershipTest, ADamagedConfigurationFileIsReplaced) {
  ControlPlane plane({});
  plane.world.GetHost("node-0-3").file_system.CorruptByte("group.config", 100);
  plane.StartNode("node-0-3");
  plane.world.RunFor(2s);
  EXPECT_EQ(plane.GetMembership("node-0-3").GetGroupConfig().SerializeAsString(),
            plane.GetMembership("node-0-0").GetGroupConfig().SerializeAsString());
  EXPECT_TRUE(plane.WaitForFullRedundancy(1s));
}

}  // namespace
}  // namespace stripecast
