#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

const std::string kOriginal = "node-0-1";

class CopiedDiskTest : public testing::TestWithParam<uint32_t> {
 protected:
  static void StartCopy(ControlPlane& plane, const std::string& name) {
    plane.world.GetHost(name).file_system = plane.world.GetHost(kOriginal).file_system.CreateSnapshot();
    plane.StartNode(name, "rack-1");
  }

  // Expects that the process on `host` holds the slot, for itself, for each peer and for the head-end.
  static void ExpectHolder(ControlPlane& plane, const std::string& host) {
    EXPECT_FALSE(plane.fatal_errors.contains(host));
    EXPECT_EQ(plane.GetMembership(host).GetSlot(), 1U);
    const auto is_on_host = testing::StartsWith(host + ":");
    EXPECT_THAT(plane.GetView("headend-0").FindGroup(0)->config.slots(1).internal_address(), is_on_host);
    for (uint32_t slot = 0; slot < GetParam(); ++slot) {
      if (slot == 1) continue;
      const Membership& peer = plane.GetMembership(fmt::format("node-0-{}", slot));
      EXPECT_THAT(peer.GetGroupConfig().slots(1).viewer_address(), is_on_host);
    }
    EXPECT_TRUE(plane.WaitForFullRedundancy(1s));
  }
};
INSTANTIATE_TEST_SUITE_P(GroupSizes, CopiedDiskTest, testing::Values(3, 4, 8));

TEST_P(CopiedDiskTest, ACopyNeverHoldsTheSlotOfALiveNode) {
  ControlPlane plane({.group_size = GetParam()});
  int change_count = 0;
  plane.GetMembership("node-0-0").AddObserver([&] { ++change_count; });
  StartCopy(plane, "copy");
  plane.world.RunFor(20ms);
  EXPECT_FALSE(plane.world.RunUntil([&] { return plane.GetMembership("copy").IsHealthy(); }, 10s));
  EXPECT_THAT(plane.fatal_errors["copy"].message, testing::HasSubstr("is a copy of its disk"));
  EXPECT_EQ(change_count, 0);
  ExpectHolder(plane, kOriginal);
}

TEST_P(CopiedDiskTest, ACopyWithTheSameNameCannotRegisterFirstAfterALossOfEtcd) {
  ControlPlane plane({.group_size = GetParam()});
  plane.database = {};
  plane.StartHeadend("headend-0");
  plane.configure_node = [](NodeOptions& options) { options.name = kOriginal; };
  StartCopy(plane, "copy");
  plane.world.RunFor(15s);
  EXPECT_TRUE(plane.fatal_errors.contains("copy"));
  ExpectHolder(plane, kOriginal);
}

TEST_P(CopiedDiskTest, APausedNodeIsFencedAfterItsCopyHasTakenOver) {
  ControlPlane plane({.group_size = GetParam()});
  plane.SetPaused(kOriginal, true);
  StartCopy(plane, "copy");
  plane.world.RunFor(4s);
  plane.SetPaused(kOriginal, false);
  plane.world.RunFor(300ms);
  EXPECT_EQ(plane.GetMembership(kOriginal).GetSlot(), std::nullopt);
  plane.world.RunFor(10s);
  EXPECT_TRUE(plane.fatal_errors.contains(kOriginal));
  ExpectHolder(plane, "copy");
}

TEST_P(CopiedDiskTest, TheHeadendFollowsThePeersChoiceAlthoughItReachesBothProcesses) {
  ControlPlane plane({.group_size = GetParam()});
  plane.BlockPackets(kOriginal, "node");
  StartCopy(plane, "copy");
  plane.world.RunFor(12s);
  ExpectHolder(plane, "copy");
}

TEST_P(CopiedDiskTest, OneOfSeveralCopiesWins) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    ControlPlane plane({.group_size = GetParam(), .seed = seed});
    plane.KillProcess(kOriginal);
    plane.world.RunFor(plane.world.random().DrawDuration(0s, 2s));
    std::vector<std::string> names{"copy-0", "copy-1", "copy-2"};
    for (const std::string& name : names) {
      plane.world.GetHost(name).network_jitter = 20ms;
      StartCopy(plane, name);
    }
    plane.world.RunFor(14s);
    std::erase_if(names, [&](const std::string& name) { return plane.fatal_errors.contains(name); });
    ASSERT_EQ(names.size(), 1);
    ExpectHolder(plane, names.front());
  }
}

}  // namespace
}  // namespace stripecast
