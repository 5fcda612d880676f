#include "cli/config/files.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(FindMountPointTest, ReturnsTheNearestAncestorOnAnotherDevice) {
  EXPECT_EQ(FindMountPoint(std::filesystem::canonical("/proc/self/task")), "/proc");
  EXPECT_EQ(FindMountPoint("/proc"), "/proc");
  EXPECT_EQ(FindMountPoint("/"), "");
}

}  // namespace
}  // namespace stripecast
