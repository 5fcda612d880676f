#include "protocol/title_tracks.h"
#include "tests/simulation/system/catalog_cluster.h"
#include "tests/simulation/system/move_faults.h"
#include "tests/simulation/system/synthetic_dub.h"

namespace stripecast {
namespace {

// The title has two prepared copies. Its replacement is in one group, from which no other can copy it.
class PendingReplacementTest : public testing::Test, public CatalogCluster {
 protected:
  PendingReplacementTest() : CatalogCluster(/*group_count=*/3) {
    world.Await<IngestResult>([&](auto done) { titles->IngestTitle(MakeReplacement(first_content), done); }).value();
    PrepareReplicas(cluster, *headends, "film", 2);
    for (const auto& [group, other] : {std::pair(0, 1), {0, 2}, {1, 2}}) {
      for (SimulatedServer* node : cluster.ListSlotHolders(group)) {
        std::vector<SimulatedHost*> peers;
        for (SimulatedServer* peer : cluster.ListSlotHolders(other)) peers.push_back(&peer->host());
        partitions_.push_back(PartitionHost(node->host(), peers, Direction::kBoth));
      }
    }
    titles->IngestTitle(MakeReplacement(second_content), [this](Result<IngestResult> result) { result_ = result; });
    world.RunFor(80s);  // Longer than one request.
  }

  void EndPartitions() {
    for (Callback<>& end_partition : partitions_) end_partition();
  }

  std::vector<GroupIndex> ListGroups(uint64_t version) {
    std::vector<GroupIndex> groups;
    for (const proto::TitleRecord record = ReadFirstRecord(); const proto::ReplicaRecord& replica : record.replicas()) {
      if (replica.version() == version &&
          (replica.state() == proto::REPLICA_STATE_SERVING || replica.state() == proto::REPLICA_STATE_RETIRING))
        groups.push_back(replica.info().group());
    }
    return groups;
  }

  std::vector<Callback<>> partitions_;
  std::optional<Result<IngestResult>> result_;
};

TEST_F(PendingReplacementTest, IsAcknowledgedWithItsSecondCopy) {
  EXPECT_FALSE(result_.has_value());
  EXPECT_EQ(ListGroups(1).size(), 2);
  EndPartitions();
  ASSERT_TRUE(world.RunUntil([this] { return result_.has_value(); }));
  EXPECT_EQ(result_->value().title.version(), 2);
  EXPECT_EQ(ListGroups(2).size(), 2);
  world.RunFor(10s);
  EXPECT_THAT(ListGroups(1), testing::IsEmpty());
}

TEST_F(PendingReplacementTest, FailsIfTheCopyNeverCompletes) {
  ASSERT_TRUE(world.RunUntil([this] { return result_.has_value(); }));
  EXPECT_THAT(result_->error().message, testing::HasSubstr("fewer than its 2 prepared copies"));
  EXPECT_EQ(ListGroups(1).size(), 2);
}

TEST_F(PendingReplacementTest, YieldsToThePreviousVersionIfItsGroupIsLost) {
  const GroupIndex group = ListGroups(2).at(0);
  KillGroup(group);
  EndPartitions();
  world.RunFor(30s);
  CallApi("POST", fmt::format("/v1/groups/{}/abandon", group)).value();
  world.RunFor(2min);
  EXPECT_FALSE(result_.has_value() && result_->has_value() && result_->value().title.version() == 2);
  EXPECT_EQ(ListGroups(LocateFilm().value().title().version()).size(), 2);
}

class CopyReleaseTest : public testing::Test, public CatalogCluster {};

TEST_F(CopyReleaseTest, ErasesAllTracksOfADrainedCopyTogether) {
  constexpr int kAddedTrackCount = 30;
  first_content.AddAudioTrack(/*has_equal_boundaries=*/true, world.random());
  world.Await<IngestResult>([&](auto done) { titles->IngestTitle(first_content.MakeIngestRequest(), done); }).value();
  CatalogApi catalog(*headends);
  const auto nodes = RpcClient::Create(process.runtime(), [this] { return cluster.token(); });
  const TitleContext context{process.loop(), *headends, catalog, *nodes};
  for (int index = 0; index < kAddedTrackCount; ++index) {
    proto::BeginIngestRequest request;
    request.set_name("film");
    request.set_base_version(1);
    request.set_base_track_revision(GetCurrentRevision(LocateFilm().value().title()).revision());
    const SyntheticTitle content = SyntheticTitle::Generate("film", world.random());
    SyntheticDub dub(content);
    const Task<IngestResult> addition = RunIngestAttempts(context, request, dub, /*on_progress=*/nullptr);
    ASSERT_TRUE(world.RunUntil([&] { return addition.IsDone(); }));
  }
  const auto count_retiring = [this] {
    return std::ranges::count(ReadFirstRecord().replicas(), proto::REPLICA_STATE_RETIRING,
                              &proto::ReplicaRecord::state);
  };
  CallApi("PUT", fmt::format("/v1/groups/{}/drain", ReadFirstRecord().replicas(0).info().group())).value();
  while (count_retiring() == 0 && world.Now().time_since_epoch() < 10min) world.RunFor(10ms);
  ASSERT_EQ(count_retiring(), kAddedTrackCount + 2);
  world.RunFor(3s);
  EXPECT_EQ(count_retiring(), 0);
}

}  // namespace
}  // namespace stripecast
