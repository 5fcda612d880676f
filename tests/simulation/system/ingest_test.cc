#include <gmock/gmock.h>

#include "tests/simulation/system/ingest_run.h"

namespace stripecast {
namespace {

// The power is cut after every 10th event; the parameter selects a share of these runs.
constexpr int kShardCount = 8;
using IngestPowerLossTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Shards, IngestPowerLossTest, testing::Range(0, kShardCount));

TEST_P(IngestPowerLossTest, LeavesTheTitleAbsentOrComplete) {
  for (int event_count = 10 * GetParam();; event_count += 10 * kShardCount) {
    SCOPED_TRACE(event_count);
    IngestRun run;
    run.StartIngest();
    run.world.RunUntil([&, remaining = event_count]() mutable { return run.result || remaining-- <= 0; });
    run.RestartClient();
    for (SimulatedServer* server : run.cluster.ListServers("")) server->CutPower();
    for (SimulatedServer* server : run.cluster.ListServers("")) server->Start();
    const size_t durable_file_count = run.CountReplicaFiles();
    run.world.RunFor(10s);

    if (const auto verified = run.VerifyTitle()) {
      ASSERT_EQ(durable_file_count, 2 * run.cluster.ListSlotHolders(0).size());
      ASSERT_THAT(verified->problems, testing::IsEmpty());
      ASSERT_EQ(verified->damaged_piece_count, 0);
      if (run.result) break;
    } else {
      ASSERT_FALSE(run.result);
      ASSERT_EQ(verified.error().code, ErrorCode::kNotFound);
      for (int second = 0; second < 120 && run.CountReplicaFiles() > 0; ++second) run.world.RunFor(1s);
      ASSERT_EQ(run.CountReplicaFiles(), 0);
    }
  }
}

// The parameter is whether the client restarts, and then finds the title in the catalog.
using CommitMarkerTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(ClientRestart, CommitMarkerTest, testing::Bool());

TEST_P(CommitMarkerTest, IngestIsAcknowledgedOnlyAfterNodesHaveIt) {
  IngestRun run;
  run.StartIngest();
  ASSERT_TRUE(run.world.RunUntil([&] { return run.CountReplicaFiles() > 0; }));
  for (SimulatedServer* headend : run.cluster.ListServers("headend")) {
    for (SimulatedServer* node : run.cluster.ListServers("node"))
      headend->host().blocked_destinations.insert(node->host().name);
  }
  run.world.RunFor(1s);
  if (GetParam()) {
    run.RestartClient();
    run.StartIngest();
  }
  run.world.RunFor(3s);
  EXPECT_FALSE(run.result);
  for (SimulatedServer* headend : run.cluster.ListServers("headend")) headend->host().blocked_destinations.clear();
  ASSERT_TRUE(run.world.RunUntil([&] { return run.result.has_value(); }));
  EXPECT_TRUE(*run.result);
}

TEST(IngestTest, ContinuesSoonAfterEveryGroupHasFailedOnce) {
  IngestRun run;
  run.StartIngest();
  for (uint32_t group = 0; group < run.cluster.group_count(); ++group) {
    const size_t old_file_count = run.CountReplicaFiles();
    ASSERT_TRUE(run.world.RunUntil([&] { return run.CountReplicaFiles() > old_file_count; }));
    for (SimulatedServer* server : run.cluster.ListServers("")) server->CutPower();
    run.world.RunFor(11s);
    for (SimulatedServer* server : run.cluster.ListServers("")) server->Start();
  }
  ASSERT_FALSE(run.result);
  run.world.RunFor(14s);
  ASSERT_TRUE(run.result);
  EXPECT_TRUE(*run.result);
}

// The parameter selects the checksum that the catalog has of other content than the replica's.
using OtherContentTest = testing::TestWithParam<const std::string& (proto::RenditionInfo::*)() const>;
INSTANTIATE_TEST_SUITE_P(Checksums, OtherContentTest,
                         testing::Values(&proto::RenditionInfo::sha256, &proto::RenditionInfo::manifest_sha256));

TEST_P(OtherContentTest, FailsVerification) {
  IngestRun run;
  run.StartIngest();
  run.world.RunFor(10s);
  ASSERT_THAT(run.VerifyTitle()->problems, testing::IsEmpty());
  const std::string checksum = std::invoke(GetParam(), run.result->value().title.renditions(0));
  for (SimulatedServer* headend : run.cluster.ListServers("headend")) headend->Kill();
  KeyValue record = run.cluster.database().ReadRange(MakePrefixRange("catalog/records/"))->entries.at(0);
  record.value.replace(record.value.find(checksum), checksum.size(), checksum.size(), '0');
  ASSERT_TRUE(run.cluster.database().Commit({.mutations = {{record.key, record.value}}}));
  for (SimulatedServer* headend : run.cluster.ListServers("headend")) headend->Start();
  EXPECT_THAT(run.VerifyTitle()->problems, testing::ElementsAre(testing::HasSubstr("the title's content")));
}

TEST(IngestTest, AFullDiskFailsTheIngestAndLeavesNoFiles) {
  IngestRun run;
  run.title.units.front().data = Buffer::AllocateZeroed(8192);  // A random title may fit into the free space.
  for (SimulatedServer* node : run.cluster.ListServers("node")) {
    SimulatedFileSystem& file_system = node->host().file_system;
    file_system.SetCapacity(file_system.GetSpace().total_bytes - file_system.GetSpace().free_bytes + 4096);
  }
  run.StartIngest();
  ASSERT_TRUE(run.world.RunUntil([&] { return run.result.has_value(); }));
  ASSERT_FALSE(*run.result);
  EXPECT_EQ(run.result->error().code, ErrorCode::kResourceExhausted) << run.result->error().message;
  run.world.RunFor(30s);
  EXPECT_EQ(run.CountReplicaFiles(), 0);
}

}  // namespace
}  // namespace stripecast
