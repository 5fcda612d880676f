#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/system/ingest_workload.h"

namespace stripecast {
namespace {

// An ingest avoids a new group until all its nodes have reported, and both titles would then go to the other one.
SimulatedCluster& WaitForGroups(SimulatedCluster& cluster) {
  cluster.world().RunFor(2s);
  return cluster;
}

// One title in group 0, which is copied with all mirror layers to group 1 while a node of each group is dead.
class DegradedCopyTest : public testing::TestWithParam<uint64_t> {
 protected:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

  void SetUp() override {
    ASSERT_GT(CountFiles(dead_source), 0);
    dead_source.Kill();
    dead_target.Kill();
    world.RunFor(3s);
    ASSERT_EQ(CallApi({"PUT", kPath, {{"viewers", 10'000'000}}}).at("groups"), Json({0, 1}));
    world.RunFor(20s);
    ASSERT_EQ(CallApi({"GET", kPath}).at("pending_replica_count"), 0);
  }

  Json CallApi(const ApiRequest& request) {
    return world.Await<Json>([&](auto done) { headends->Call(request, done); }).value();
  }
  static size_t CountFiles(const SimulatedServer& node) {
    return node.host().file_system.ListDirectory("replicas").value().size();
  }

  static constexpr const char* kPath = "/v1/titles/title-0/preparation";
  SimulatedWorld world{GetParam()};
  uint32_t group_size = world.random().DrawInteger(3, 8);
  SimulatedCluster cluster{world, {.group_count = 2, .headend = {.group_size = group_size}}};
  IngestWorkload library{WaitForGroups(cluster)};
  SimulatedServer& dead_source = *cluster.ListSlotHolders(0).at(world.random().DrawInteger(1, group_size - 1));
  SimulatedServer& dead_target = *cluster.ListSlotHolders(1).at(world.random().DrawInteger(1, group_size - 1));
  SimulatedProcess process{world, "client"};
  std::unique_ptr<HeadendClient> headends = cluster.CreateClient(process);
};
INSTANTIATE_TEST_SUITE_P(Seeds, DegradedCopyTest, testing::Range<uint64_t>(1, 7));

TEST_P(DegradedCopyTest, TheCopyReplacesItsSourceOnlyAfterTheRebuild) {
  const SimulatedServer& source = *cluster.ListSlotHolders(0).front();
  CallApi({"DELETE", kPath});
  CallApi({"PUT", "/v1/groups/0/drain"});
  world.RunFor(30s);
  EXPECT_EQ(CountFiles(source), group_size);  // A manifest and every layer.

  dead_target.Start();
  world.RunFor(30s);
  EXPECT_EQ(CountFiles(source), 0);
  EXPECT_EQ(CountFiles(dead_target), group_size + 2);  // Also the group's own title.
  cluster.ListSlotHolders(1).front()->Kill();
  library.CheckDurability();
}

}  // namespace
}  // namespace stripecast
