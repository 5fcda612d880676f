#include "node/membership/membership_files.h"

#include <gmock/gmock.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

Result<NodeId> LoadIdentityAndCutPower(SimulatedWorld& world, const std::string& cluster_id, NodeId new_id) {
  SimulatedProcess process(world, "node");
  auto id = world.Await<NodeId>([&](auto done) { LoadIdentity(process.disk(), cluster_id, new_id, done); });
  process.CutPower();
  return id;
}

TEST(IdentityTest, SurvivesPowerLossAndBelongsToOneCluster) {
  SimulatedWorld world;
  EXPECT_EQ(LoadIdentityAndCutPower(world, "first", NodeId{1}), NodeId{1});
  EXPECT_THAT(LoadIdentityAndCutPower(world, "second", NodeId{2}).error().message,
              testing::HasSubstr("belongs to cluster first, not second"));
  EXPECT_EQ(LoadIdentityAndCutPower(world, "first", NodeId{3}), NodeId{1});
}

TEST(IdentityTest, SurvivesAFlippedBitAnywhereInEitherFile) {
  SimulatedWorld world;
  SimulatedFileSystem& files = world.GetHost("node").file_system;
  ASSERT_TRUE(files.Write("identity.json", 0,
                          AsBytes(R"({"cluster_id":"a","format_version":1,"node_id":"00000000000000aa"})")));
  EXPECT_EQ(LoadIdentityAndCutPower(world, "a", NodeId{1}), NodeId{0xaa});
  for (size_t offset = 0; offset < files.ReadFile("identity.json").value().size(); ++offset) {
    for (const char* path : {"identity.json", "identity.copy"}) {
      files.CorruptByte(path, offset);
      ASSERT_EQ(LoadIdentityAndCutPower(world, "a", NodeId{1}), NodeId{0xaa}) << path << " at " << offset;
    }
  }
  for (const char* path : {"identity.json", "identity.copy"}) files.CorruptByte(path, 20);
  EXPECT_THAT(LoadIdentityAndCutPower(world, "a", NodeId{1}).error().message, testing::HasSubstr("damaged"));
}

TEST(IdentityTest, RefusesADamagedFileAndALaterFormat) {
  for (const auto& [content, expected] :
       {std::pair("{", "damaged"), {R"({"format_version": 2})", "format_version 2"}}) {
    SimulatedWorld world;
    ASSERT_TRUE(world.GetHost("node").file_system.Write("identity.json", 0, AsBytes(content)));
    EXPECT_THAT(LoadIdentityAndCutPower(world, "first", NodeId{1}).error().message, testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace stripecast
