#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

void SetReadOnly(ControlPlane& plane, const std::string& name, bool is_read_only = true) {
  plane.world.GetHost(name).file_system.SetReadOnly(is_read_only);
}

TEST(FailedDiskTest, AReadOnlyDiskLosesItsSlotAndIsNoSpare) {
  ControlPlane plane({});
  SetReadOnly(plane, "node-0-3");
  plane.world.RunFor(6s);
  EXPECT_FALSE(plane.GetMembership("node-0-3").IsHealthy());
  EXPECT_EQ(plane.GetStatus()["groups"][0]["redundancy"], "degraded");
  EXPECT_TRUE(plane.WaitForFullRedundancy(40s));
  EXPECT_EQ(plane.GetHolderName(0, 3), "spare-0");
  plane.KillProcess("spare-0");
  plane.world.RunFor(20s);
  EXPECT_EQ(plane.GetHolderName(0, 3), "spare-0");
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "disk_failed");
}

TEST(FailedDiskTest, ADiskThatRecoversOrIsFullKeepsItsSlot) {
  ControlPlane plane({});
  SimulatedFileSystem& full_disk = plane.world.GetHost("node-0-4").file_system;
  ASSERT_TRUE(full_disk.Remove("disk.probe"));
  full_disk.SetCapacity(0);
  SetReadOnly(plane, "node-0-3");
  plane.world.RunFor(8s);
  SetReadOnly(plane, "node-0-3", false);
  EXPECT_TRUE(plane.WaitForFullRedundancy(6s));
  EXPECT_EQ(plane.GetNodeStatus("spare-0")["state"], "spare");
}

TEST(FailedDiskTest, ViewersAreToldToExcludeOnlyOneSlot) {
  ControlPlane plane({.spare_count = 0});
  for (const char* name : {"node-0-3", "node-0-5"}) SetReadOnly(plane, name);
  plane.world.RunFor(6s);
  EXPECT_EQ(plane.GetMembership("node-0-0").GetSuspectedSlots(), GetSlotBit(3));
  plane.KillProcess("node-0-6");
  plane.world.RunFor(1s);
  EXPECT_EQ(plane.GetMembership("node-0-0").GetSuspectedSlots(), GetSlotBit(6));
}

TEST(FailedDiskTest, ADiskThatIsUnmountedInUseFailsWithoutAWrite) {
  ControlPlane plane({});
  const SimulatedFileSystem& mount_point = plane.world.GetHost("node-0-3").file_system = {};
  plane.world.RunFor(6s);
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "disk_failed");
  EXPECT_THAT(mount_point.ListDirectory(".").value(), testing::IsEmpty());
}

class MountPointTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(RestartNode("/disk0", files)); }

  // Returns whether the node keeps running.
  bool RestartNode(const std::string& mount_point, const SimulatedFileSystem& content) {
    plane.KillProcess("node-0-3");
    plane.fatal_errors.clear();
    files = content.CreateSnapshot();
    plane.configure_node = [mount_point](NodeOptions& options) {
      options.data_directory = "/disk0/data";
      options.mount_point = mount_point;
    };
    plane.StartNode("node-0-3");
    plane.world.RunFor(10s);
    return plane.fatal_errors.empty();
  }

  ControlPlane plane{{.spare_count = 0}};
  SimulatedFileSystem& files = plane.world.GetHost("node-0-3").file_system;
  const SimulatedFileSystem files_below_mount = files.CreateSnapshot();
};

TEST_F(MountPointTest, ANodeStopsUnlessItsDiskOrAReplacementIsMounted) {
  EXPECT_FALSE(RestartNode("", {}));
  EXPECT_THAT(plane.fatal_errors["node-0-3"].message, testing::HasSubstr("was mounted at \"/disk0\""));
  EXPECT_FALSE(RestartNode("", files_below_mount));
  EXPECT_FALSE(RestartNode("", files));
  EXPECT_TRUE(RestartNode("/disk0", {}));
  EXPECT_EQ(plane.GetNodeStatus("node-0-3")["state"], "rebuilding");
}

TEST_F(MountPointTest, TheMountPointSurvivesALossOfEtcd) {
  plane.database = {};
  RestartNode("", {});
  plane.world.RunFor(20s);
  EXPECT_EQ(plane.GetMembership("node-0-3").GetSlot(), std::nullopt);
}

TEST_F(MountPointTest, DataThatWasMovedOffItsDiskIsAccepted) {
  EXPECT_TRUE(RestartNode("", files));
  EXPECT_TRUE(plane.WaitForFullRedundancy(1s));
}

}  // namespace
}  // namespace stripecast
