#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

// The parameter is whether etcd is wiped after the abandonment.
using AbandonmentTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(EtcdWipe, AbandonmentTest, testing::Bool());

void AbandonGroupOne(CatalogCluster& run, bool wipes_etcd) {
  run.KillGroup(1);
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups/1/abandon"));
  run.world.RunFor(5s);
  if (wipes_etcd) run.cluster.EraseMetadata();
  run.world.RunFor(15s);
}

TEST_P(AbandonmentTest, KeepsTheVersionBeforeAnUnacknowledgedReplacement) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  {
    const auto client = run.cluster.CreateClient(run.process);
    const auto titles = TitleClient::Create(run.process.runtime(), *client, run.cluster.token());
    titles->IngestTitle(CatalogCluster::MakeReplacement(run.second_content), [](const auto&) {});
    ASSERT_TRUE(run.world.RunUntil([&] { return run.ReadFirstRecord().current_version() == 2; }));
  }
  ASSERT_EQ(run.ReadFirstRecord().replicas().rbegin()->info().group(), 1);
  AbandonGroupOne(run, GetParam());

  EXPECT_EQ(run.LocateFilm().value().title().version(), 1);
  const auto verified = run.world.Await<VerifyResult>([&](auto done) { run.titles->VerifyTitle("film", done); });
  EXPECT_THAT(verified.value().problems, testing::IsEmpty());
  EXPECT_GT(run.IngestFilm(run.second_content, 0).value().title.version(), 2);
}

TEST_P(AbandonmentTest, KeepsTheVersionBeforeAReplacementThatNeverBecameReadable) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/1, /*spare_count=*/0, /*group_size=*/5);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  {
    const auto client = run.cluster.CreateClient(run.process);
    const auto titles = TitleClient::Create(run.process.runtime(), *client, run.cluster.token());
    titles->IngestTitle(CatalogCluster::MakeReplacement(run.second_content), [](const auto&) {});
    ASSERT_TRUE(run.world.RunUntil([&] { return run.ReadFirstRecord().current_version() == 2; }));
  }
  run.KillGroup(1);
  run.world.RunFor(5s);
  for (const SlotIndex slot : {0, 1, 2}) run.cluster.ListSlotHolders(1)[slot]->Start();
  run.world.RunFor(20s);
  AbandonGroupOne(run, GetParam());
  EXPECT_EQ(run.LocateFilm().value().title().version(), 1);
}

TEST_P(AbandonmentTest, DoesNotUndoAnAcknowledgedReplacement) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  ASSERT_TRUE(run.world.Await<IngestResult>(
      [&](auto done) { run.titles->IngestTitle(CatalogCluster::MakeReplacement(run.second_content), done); }));
  ASSERT_EQ(run.ReadFirstRecord().replicas().rbegin()->info().group(), 1);
  // The owner has not recorded in etcd that the nodes have the markers, and cannot until it has restarted.
  ASSERT_TRUE(run.ReadFirstRecord().replicas(0).needs_marker_quorum());
  run.KillGroup(1);
  run.RestartHeadends();
  AbandonGroupOne(run, GetParam());
  EXPECT_EQ(run.LocateFilm().error().code, ErrorCode::kNotFound);
  EXPECT_THAT(run.ReadFirstRecord().replicas(), testing::IsEmpty());
}

TEST_P(AbandonmentTest, KeepsTheIdAndVersionsOfALostTitle) {
  CatalogCluster run;
  const proto::TitleInfo lost = run.IngestFilm(run.first_content, 1).value().title;
  ASSERT_TRUE(run.CallApi("PUT", "/v1/titles/film/preparation", {{"viewers", 1}}));
  AbandonGroupOne(run, GetParam());
  EXPECT_EQ(run.CallApi("GET", "/v1/titles/film/preparation").error().code, ErrorCode::kNotFound);

  const proto::TitleInfo saved = run.IngestFilm(run.second_content, 0).value().title;
  EXPECT_EQ(saved.title_id(), lost.title_id());
  EXPECT_GT(saved.version(), lost.version());
  EXPECT_THAT(run.CallApi("GET", "/v1/titles?prepared=true").value().at("titles"), testing::IsEmpty());
}

TEST_P(AbandonmentTest, ARestoredTitleDoesNotContinueAFilmThatWasDeletedBefore) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/titles/film"));
  run.world.RunFor(5s);
  ASSERT_EQ(run.IngestFilm(run.second_content, 1).value().title.first_version(), 2);
  AbandonGroupOne(run, GetParam());
  EXPECT_GE(run.IngestFilm(run.second_content, 0).value().title.first_version(), 2);
}

TEST(AbandonedGroupTest, IsGoneWhenTheRequestIsAcknowledged) {
  CatalogCluster run;
  run.KillGroup(1);
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups/1/abandon"));
  EXPECT_EQ(run.CallApi("GET", "/v1/status").value().at("groups").size(), 1);
}

TEST(RepairedTitleTest, PassesVerificationWhileItsDamagedReplicaRetires) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 1));
  for (const SlotIndex slot : {0, 1}) run.cluster.ListSlotHolders(1)[slot]->Kill();
  run.world.RunFor(5s);
  const auto verify_film = [&run] {
    return run.world.Await<VerifyResult>([&](auto done) { run.titles->VerifyTitle("film", done); }).value().problems;
  };
  ASSERT_THAT(verify_film(), testing::Not(testing::IsEmpty()));
  IngestRequest repair = CatalogCluster::MakeReplacement(run.first_content);
  repair.replace = false;
  ASSERT_TRUE(run.world.Await<IngestResult>([&](auto done) { run.titles->IngestTitle(repair, done); }));
  ASSERT_EQ(run.LocateFilm().value().replicas_size(), 2);
  EXPECT_THAT(verify_film(), testing::IsEmpty());
}

TEST(StoredRecordTest, APreparedTitleThatVersion020LeftWithoutReplicasIsAbsent) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  run.world.RunFor(5s);
  proto::TitleRecord record = run.ReadFirstRecord();
  record.clear_replicas();
  record.clear_versions();
  record.set_prepared_viewer_count(100);
  ASSERT_TRUE(run.cluster.database().Commit({.mutations = {{run.ReadFirstEntry().key, record.SerializeAsString()}}}));
  run.RestartHeadends();
  run.world.RunFor(10s);
  EXPECT_EQ(run.CallApi("PUT", "/v1/titles/film/preparation", {{"viewers", 1}}).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(run.IngestFilm(run.second_content, 0).value().title.version(), 2);
}

TEST(StoredRecordTest, APreparationOfVersion020SurvivesALossOfEtcd) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  run.world.RunFor(3min);
  proto::TitleRecord record = run.ReadFirstRecord();
  record.set_prepared_viewer_count(1);
  ASSERT_TRUE(run.cluster.database().Commit({.mutations = {{run.ReadFirstEntry().key, record.SerializeAsString()}}}));
  // The nodes have the record's revision, in markers without the count.
  run.RestartHeadends();
  run.world.RunFor(10s);
  run.cluster.EraseMetadata();
  run.world.RunFor(15s);
  EXPECT_EQ(run.CallApi("GET", "/v1/titles/film/preparation").value().at("viewers"), 1);
}

TEST(PausedHeadendTest, DoesNotAnswerFromASnapshotThatLacksAChangeDuringItsPause) {
  for (Duration offset{}; offset < 400ms; offset += 100ms) {
    CatalogCluster run(/*group_count=*/2, /*headend_count=*/2);
    ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
    const auto headends = run.cluster.ListServers("headend");
    run.world.RunFor(offset);
    headends[1]->SetPaused(true);
    run.world.RunFor(10s);
    const MemoryDatabase snapshot = run.cluster.database();
    ASSERT_TRUE(run.CallApi("DELETE", "/v1/titles/film"));
    headends[0]->Kill();
    run.cluster.database() = snapshot;
    // The nodes answer this head-end later than etcd does.
    for (SimulatedServer* node : run.cluster.ListServers("node")) node->host().network_delay = 100ms;
    run.world.Schedule(2s, [&headends] { headends[1]->SetPaused(false); });
    EXPECT_FALSE(run.LocateFilm());
  }
}

TEST(PausedHeadendTest, DoesNotAnswerFromSuchASnapshotWhileTheNodesAreDown) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/2);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  const auto headends = run.cluster.ListServers("headend");
  headends[1]->SetPaused(true);
  run.world.RunFor(10s);
  const MemoryDatabase snapshot = run.cluster.database();
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/titles/film"));
  headends[0]->Kill();
  for (const GroupIndex group : {0, 1}) run.KillGroup(group);
  run.cluster.database() = snapshot;
  headends[1]->SetPaused(false);
  for (const char* target : {"/v1/titles/film", "/v1/titles", "/v1/titles/other"}) {
    const ApiResult result = run.CallApi("GET", target);
    ASSERT_FALSE(result) << target;
    EXPECT_EQ(result.error().code, ErrorCode::kUnavailable) << target;
  }
  std::ranges::for_each(run.cluster.ListServers("node"), &SimulatedServer::Start);
  EXPECT_EQ(run.LocateFilm().error().code, ErrorCode::kNotFound);
}

TEST(PausedHeadendTest, ExportsAndListsDamagedTitlesWithoutTheWitnesses) {
  CatalogCluster run(/*group_count=*/6);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 5));
  for (const GroupIndex group : {0, 1, 2}) run.KillGroup(group);
  run.world.RunFor(10s);
  EXPECT_TRUE(run.CallApi("GET", "/v1/titles"));
  run.cluster.ListServers("headend")[0]->SetPaused(true);
  run.world.RunFor(2s);
  run.cluster.ListServers("headend")[0]->SetPaused(false);

  const ExportRequest request{.name = "film", .sink = [](ByteSpan) { return Result<>(); }};
  EXPECT_TRUE(run.world.Await<proto::TitleInfo>([&](auto done) { run.titles->ExportTitle(request, done); }));
  EXPECT_EQ(run.CallApi("GET", "/v1/titles?damaged=true").value().at("may_be_incomplete"), true);
  EXPECT_FALSE(run.CallApi("GET", "/v1/titles"));
}

// The parameter is the number of nodes that the head-end cannot reach.
using AbandonmentGuardTest = testing::TestWithParam<SlotIndex>;
INSTANTIATE_TEST_SUITE_P(CutOffCounts, AbandonmentGuardTest, testing::Values(2, 4, 7));

TEST_P(AbandonmentGuardTest, RefusesAGroupWhosePeersReachTheNodesThatTheHeadendCannot) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/1, /*spare_count=*/0, /*group_size=*/8);
  for (SlotIndex slot = 0; slot < GetParam(); ++slot) {
    PartitionHost(run.cluster.ListSlotHolders(1)[slot]->host(), ListHosts(run.world, "headend"), Direction::kBoth);
  }
  run.world.RunFor(5s);
  EXPECT_THAT(run.CallApi("POST", "/v1/groups/1/abandon").error().message, testing::HasSubstr("reach the others"));
}

TEST(UnreachedGroupTest, IsNotAbandonedIfTheClientReachesOneOfItsNodes) {
  CatalogCluster run;
  for (const SimulatedServer* node : run.cluster.ListSlotHolders(1)) {
    PartitionHost(node->host(), ListHosts(run.world, "headend"), Direction::kBoth);
  }
  run.world.RunFor(10s);
  const ApiResult result = run.CallApi("POST", "/v1/groups/1/abandon", {{"readable_slots", 0b100}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("reach the others"));
}

TEST(UnreachedGroupTest, IsNotAbandonedIfANodeOfAnotherGroupReachesIt) {
  CatalogCluster run;
  for (const SimulatedServer* node : run.cluster.ListSlotHolders(1)) {
    PartitionHost(node->host(), ListHosts(run.world, "headend"), Direction::kBoth);
  }
  run.world.RunFor(10s);
  const ApiResult result = run.CallApi("POST", "/v1/groups/1/abandon");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("reach the others"));
}

TEST(UnreachedGroupTest, IsProbedThroughOtherNodesAfterALossOfEtcdAndOfItsFirstHolders) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/1, /*spare_count=*/3);
  for (SimulatedServer* node : run.cluster.ListSlotHolders(1)) {
    node->Kill();
    run.world.RunFor(40s);
  }
  for (const SimulatedServer* node : run.cluster.ListSlotHolders(1)) {
    PartitionHost(node->host(), ListHosts(run.world, "headend"), Direction::kBoth);
  }
  run.cluster.EraseMetadata();
  run.RestartHeadends();
  run.world.RunFor(20s);
  const ApiResult result = run.CallApi("POST", "/v1/groups/1/abandon");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("reach the others"));
}

int CountNodes(CatalogCluster& run, const std::string& state) {
  const Json nodes = run.CallApi("GET", "/v1/status").value().at("nodes");
  return static_cast<int>(std::ranges::count_if(nodes, [&](const Json& node) { return node.at("state") == state; }));
}

TEST_P(AbandonmentTest, NodesThatReturnWithAllTitlesKeepTheirFiles) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 1));
  const auto nodes = run.cluster.ListSlotHolders(1);
  run.KillGroup(1);
  EXPECT_TRUE(run.CallApi("POST", "/v1/groups/1/abandon").value().contains("warning"));
  if (GetParam()) run.cluster.EraseMetadata();
  run.cluster.ListSlotHolders(0)[0]->Kill();
  std::ranges::for_each(nodes, &SimulatedServer::Start);
  run.world.RunFor(60s);
  EXPECT_EQ(CountNodes(run, "orphaned"), 3);
  EXPECT_FALSE(run.CallApi("POST", "/v1/groups", {{"count", 2}}));
  const Json status = run.CallApi("GET", "/v1/status").value();
  EXPECT_EQ(status.at("spare_count"), 0);
  for (const Json& node : status.at("nodes")) EXPECT_EQ(node.at("stored_bytes") > 0, node.at("state") == "orphaned");
}

TEST(AbandonedGroupTest, ANodeThatAnswersBecomesASpare) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 1));
  const auto nodes = run.cluster.ListSlotHolders(1);
  for (const SlotIndex slot : {0, 1}) nodes[slot]->Kill();
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups/1/abandon"));
  for (const SlotIndex slot : {0, 1}) nodes[slot]->Start();
  run.world.RunFor(10s);
  EXPECT_EQ(CountNodes(run, "spare"), 1);
  EXPECT_EQ(CountNodes(run, "orphaned"), 2);
}

TEST(AbandonedGroupTest, NodesThatReturnWithTooFewFilesForATitleBecomeSpares) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/1, /*spare_count=*/0, /*group_size=*/4);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 1));
  const auto nodes = run.cluster.ListSlotHolders(1);
  for (const SlotIndex slot : {0, 1}) nodes[slot]->Kill();
  EXPECT_FALSE(run.CallApi("POST", "/v1/groups/1/abandon").value().contains("warning"));
  for (const SlotIndex slot : {0, 1}) nodes[slot]->Start();
  run.world.RunFor(10s);
  EXPECT_EQ(CountNodes(run, "spare"), 4);
}

}  // namespace
}  // namespace stripecast
