#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "headend/catalog/records.pb.h"
#include "ingest/title_client.h"
#include "tests/simulation/system/ingest_workload.h"
#include "tests/simulation/system/server_faults.h"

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
  const size_t kept_replica_count = library.saved_titles().front()->audio_units.empty() ? 1 : 2;
  for (const SimulatedServer* node : holders) {
    EXPECT_THAT(node->host().file_system.ListDirectory("replicas").value(), testing::SizeIs(2 * kept_replica_count));
  }
}

// Without group 0, the head-end cannot confirm the replacement in group 1, so no node has its commit marker.
TEST(WithheldMarkerTest, ARebuildIsIncompleteWithoutAPublishedReplica) {
  spdlog::set_level(spdlog::level::off);
  SimulatedWorld world;
  SimulatedCluster cluster(world, {.group_count = 2, .spare_count = 1, .headend = {.group_size = 3}});
  SimulatedProcess process(world, "client");
  const auto headends = cluster.CreateClient(process);
  const auto client = TitleClient::Create(process.runtime(), *headends, cluster.token());
  ASSERT_TRUE(world.Await<Json>([&](auto done) { headends->Call({"PUT", "/v1/groups/0/drain"}, done); }));
  const SyntheticTitle title = SyntheticTitle::Generate("film", world.random());
  const IngestRequest request{
      .name = title.name, .renditions = {[&] { return title.CreateSource(); }}, .replace = true};
  ASSERT_TRUE(world.Await<IngestResult>([&](auto done) { client->IngestTitle(request, done); }));

  std::optional<Result<IngestResult>> replacement;
  client->IngestTitle(request, [&](Result<IngestResult> result) { replacement = std::move(result); });
  proto::TitleRecord record;
  ASSERT_TRUE(world.RunUntil([&] {
    record.ParseFromString(cluster.database().ReadRange(MakePrefixRange("catalog/records/"))->entries.at(0).value);
    return record.current_version() == 2;
  }));
  ASSERT_EQ(record.replicas().rbegin()->info().group(), 1);
  std::vector<Callback<>> heal_callbacks;
  for (SimulatedServer* node : cluster.ListSlotHolders(0)) {
    heal_callbacks.push_back(PartitionHost(node->host(), ListHosts(world, "headend"), Direction::kBoth));
  }
  for (const SlotIndex slot : {0, 1}) {
    const std::string target = fmt::format("/v1/nodes/{}/replace", cluster.ListSlotHolders(1)[slot]->host().name);
    const auto replaced = world.Await<Json>([&](auto done) { headends->Call({"POST", target}, done); });
    EXPECT_EQ(replaced.has_value(), slot == 0);
    world.RunFor(5s);
  }
  for (Callback<>& heal : heal_callbacks) heal();
  world.RunFor(30s);

  ASSERT_TRUE(replacement && *replacement);
  const auto verified = world.Await<VerifyResult>([&](auto done) { client->VerifyTitle(title.name, done); });
  EXPECT_THAT(verified.value().problems, testing::IsEmpty());
}

}  // namespace
}  // namespace stripecast
