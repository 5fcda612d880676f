#include "protocol/title_tracks.h"
#include "tests/simulation/system/catalog_cluster.h"
#include "tests/simulation/system/synthetic_dub.h"

namespace stripecast {
namespace {

// The title has a copy in each of three groups, which cannot copy tracks from each other.
class IncompleteCopyTest : public testing::Test, public CatalogCluster {
 protected:
  IncompleteCopyTest() : CatalogCluster(/*group_count=*/3) {
    first_content.AddAudioTrack(/*has_equal_boundaries=*/true, world.random());
    world.Await<IngestResult>([&](auto done) { titles->IngestTitle(first_content.MakeIngestRequest(), done); }).value();
    CallApi("PUT", "/v1/titles/film/preparation", {{"replicas", 3}}).value();
    world.RunFor(2min);
    for (const auto& [group, other] : {std::pair(0, 1), {0, 2}, {1, 0}, {2, 0}, {1, 2}, {2, 1}}) {
      for (SimulatedServer* node : cluster.ListSlotHolders(group)) BlockGroup(node->host(), other);
    }
  }

  void BlockGroup(SimulatedHost& host, GroupIndex group) {
    for (SimulatedServer* node : cluster.ListSlotHolders(group)) host.blocked_destinations.insert(node->host().name);
  }

  // Returns the id of the track, whether or not its addition is acknowledged.
  uint64_t AddTrack() {
    const proto::TitleInfo base = LocateFilm().value().title();
    proto::BeginIngestRequest request;
    request.set_name("film");
    request.set_base_version(base.version());
    request.set_base_track_revision(GetCurrentRevision(base).revision());
    const SyntheticTitle content = SyntheticTitle::Generate("film", world.random());
    SyntheticDub dub(content);
    const Task<IngestResult> addition = RunIngestAttempts(context_, request, dub, /*on_progress=*/nullptr);
    EXPECT_TRUE(world.RunUntil([&] { return addition.IsDone(); }));
    return dub.track_id();
  }

  // Returns the group that serves exactly `tracks`. It throws if there is none.
  GroupIndex FindGroup(const std::set<uint32_t>& tracks) {
    std::map<GroupIndex, std::set<uint32_t>> tracks_by_group;
    for (const proto::TitleRecord record = ReadFirstRecord(); const proto::ReplicaRecord& replica : record.replicas()) {
      if (replica.state() == proto::REPLICA_STATE_SERVING)
        tracks_by_group[replica.info().group()].insert(replica.info().track());
    }
    std::map<std::set<uint32_t>, GroupIndex> groups;
    for (const auto& [group, served_tracks] : tracks_by_group) groups[served_tracks] = group;
    return groups.at(tracks);
  }

  void RestartGroup(GroupIndex group) {
    std::ranges::for_each(cluster.ListSlotHolders(group), &SimulatedServer::Start);
    world.RunFor(20s);
  }

  CatalogApi catalog_{*headends};
  std::unique_ptr<RpcClient> nodes_ = RpcClient::Create(process.runtime(), [this] { return cluster.token(); });
  TitleContext context_{process.loop(), *headends, catalog_, *nodes_};
};

TEST_F(IncompleteCopyTest, AChangeOfTracksWaitsForTheCopyThatLacksTheTracksOfBothOthers) {
  const uint64_t track_id = AddTrack();
  AddTrack();
  const GroupIndex first_group = FindGroup({0, 1, 2, 3});
  KillGroup(first_group);
  world.RunFor(20s);
  AddTrack();
  RestartGroup(first_group);
  ASSERT_NE(FindGroup({0, 1, 4}), FindGroup({0, 1, 2, 3}));
  const GroupIndex last_group = FindGroup({0, 1});

  const proto::TitleInfo base = LocateFilm().value().title();
  proto::RemoveTracksRequest request;
  request.set_base_version(base.version());
  request.set_base_track_revision(GetCurrentRevision(base).revision());
  request.add_track_ids(track_id);
  const auto remove_track = [&] {
    return world.Await<proto::TitleInfo>([&](auto done) { catalog_.RemoveTracks("film", request, done); });
  };
  KillGroup(last_group);
  EXPECT_FALSE(remove_track());
  RestartGroup(last_group);
  EXPECT_TRUE(remove_track());
}

}  // namespace
}  // namespace stripecast
