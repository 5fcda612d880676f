#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/system/ingest_workload.h"

namespace stripecast {
namespace {

class MarkerRebuildTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, MarkerRebuildTest, testing::Range<uint64_t>(1, 9));

// Each disk in turn is replaced, by an empty one or by its own state from before the deletion.
TEST_P(MarkerRebuildTest, ADeletionOutlivesEveryDiskThatStoredIt) {
  spdlog::set_level(spdlog::level::off);
  SimulatedWorld world(GetParam());
  const auto group_size = static_cast<uint32_t>(world.random().DrawInteger(3, 8));
  SimulatedCluster cluster(world, {.headend = {.group_size = group_size}});
  IngestWorkload library(cluster);
  library.StartIngest(std::nullopt);
  world.RunFor(10s);
  const auto holders = cluster.ListSlotHolders(0);
  std::vector<SimulatedFileSystem> replacements;
  for (const SimulatedServer* node : holders) {
    const bool is_stale = node == holders.back() || world.random().DrawBoolean(0.3);
    replacements.push_back(is_stale ? node->host().file_system.CreateSnapshot() : SimulatedFileSystem());
  }
  library.DeleteTitle();
  ASSERT_EQ(library.saved_titles().size(), 1);
  world.RunFor(20s);

  for (SlotIndex slot = 0; slot < group_size; ++slot) {
    holders[slot]->CutPower();
    holders[slot]->host().file_system = replacements[slot];
    holders[slot]->Start();
    world.RunFor(20s);
  }
  cluster.EraseMetadata();
  world.RunFor(30s);
  library.CheckDurability();
  for (const SimulatedServer* node : holders) {
    EXPECT_THAT(node->host().file_system.ListDirectory("replicas").value(), testing::SizeIs(2));
  }
}

}  // namespace
}  // namespace stripecast
