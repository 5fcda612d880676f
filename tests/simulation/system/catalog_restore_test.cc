#include "protocol/storage.pb.h"
#include "rpc/rpc.h"
#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

TEST(CatalogRestoreTest, ErasesAReplicaWhoseOnlyMarkerWasOnAnUnreadNode) {
  CatalogCluster run(/*group_count=*/1);
  ASSERT_TRUE(run.world.Await<IngestResult>([&](auto done) {
    run.titles->IngestTitle({.name = "kept", .renditions = {[&] { return run.second_content.CreateSource(); }}}, done);
  }));
  run.world.RunFor(2s);
  const auto nodes = run.cluster.ListSlotHolders(0);
  const auto count_files = [](const SimulatedServer* node) {
    return node->host().file_system.ListDirectory("replicas").value().size();
  };
  const size_t kept_file_count = count_files(nodes[0]);
  {
    const auto client = run.cluster.CreateClient(run.process);
    const auto titles = TitleClient::Create(run.process.runtime(), *client, run.cluster.token());
    titles->IngestTitle(CatalogCluster::MakeReplacement(run.first_content), [](const auto&) {});
    ASSERT_TRUE(run.world.RunUntil([&] { return count_files(nodes[0]) > kept_file_count; }));
    for (const int slot : {1, 2}) run.world.GetHost("headend-0").blocked_destinations.insert(nodes[slot]->host().name);
    ASSERT_TRUE(run.world.RunUntil(
        [&] { return AsText(nodes[0]->host().file_system.ReadFile("markers.log").value()).contains("film"); }));
    run.world.RunFor(100ms);
  }
  std::ranges::for_each(run.cluster.ListServers(""), &SimulatedServer::CutPower);
  run.world.GetHost("headend-0").blocked_destinations.clear();
  run.cluster.EraseMetadata();
  for (SimulatedServer* server : run.cluster.ListServers("")) {
    if (server != nodes[0]) server->Start();
  }
  ASSERT_EQ(run.LocateFilm().error().code, ErrorCode::kNotFound);
  nodes[0]->Start();
  run.world.RunFor(90s);
  for (const SimulatedServer* node : nodes) EXPECT_EQ(count_files(node), kept_file_count);
}

TEST(CatalogRestoreTest, AdvisesAbandonmentOnlyForAGroupThatStaysUnreachable) {
  CatalogCluster run(/*group_count=*/3);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 1));
  for (SimulatedServer* node : run.cluster.ListSlotHolders(1)) node->host().network_delay = 400ms;
  run.KillGroup(2);
  run.cluster.EraseMetadata();
  run.RestartHeadends();
  std::string messages;
  for (const TimePoint end_time = run.process.loop().Now() + 20s; run.process.loop().Now() < end_time;) {
    const ApiRequest request{.target = "/v1/titles", .timeout = 1s};
    messages += run.world.Await<Json>([&](auto done) { run.headends->Call(request, done); }).error().message + "\n";
  }
  EXPECT_THAT(messages, testing::HasSubstr("is being restored from the nodes"));
  EXPECT_THAT(messages, testing::Not(testing::ContainsRegex("groups abandon [01]")));
  EXPECT_THAT(messages, testing::HasSubstr("groups abandon 2"));
}

TEST(CatalogRestoreTest, GroupsKeepTheirOwners) {
  CatalogCluster run(/*group_count=*/6, /*headend_count=*/3);
  const auto list_owners = [&run] {
    std::vector<std::string> owners;
    const Json status = run.CallApi("GET", "/v1/status").value();
    for (const Json& group : status.at("groups")) owners.push_back(group.at("owner"));
    return owners;
  };
  const std::vector<std::string> expected_owners = list_owners();
  for (int wipe_index = 0; wipe_index < 3; ++wipe_index) {
    run.cluster.EraseMetadata();
    run.world.RunFor(20s);
    EXPECT_EQ(list_owners(), expected_owners);
  }
}

Result<IngestResult> IngestTitle(CatalogCluster& run, const std::string& name, const SyntheticTitle& content) {
  const IngestRequest request{.name = name, .renditions = {[&content] { return content.CreateSource(); }}};
  return run.world.Await<IngestResult>([&](auto done) { run.titles->IngestTitle(request, done); });
}

// There are more titles than MarkerSender works on at a time.
TEST(CatalogRestoreTest, MarkersThatADeadNodeLacksDoNotHoldBackTheOthers) {
  CatalogCluster run(/*group_count=*/1);
  constexpr size_t kTitleCount = 150;
  for (size_t index = 0; index < kTitleCount; ++index) {
    ASSERT_TRUE(IngestTitle(run, std::to_string(index), run.first_content));
  }
  const auto count_titles = [&run](auto predicate) {
    const RangeResult records = run.cluster.database().ReadRange(MakePrefixRange("catalog/records/")).value();
    return std::ranges::count_if(records.entries, [&](const KeyValue& entry) {
      proto::TitleRecord record;
      return record.ParseFromString(entry.value) && predicate(record.replicas(0));
    });
  };
  SimulatedServer& node = *run.cluster.ListSlotHolders(0)[1];
  node.Kill();
  run.cluster.EraseMetadata();
  run.world.RunFor(20s);
  EXPECT_EQ(count_titles(
                [](auto& replica) { return replica.pending_marker_revision() != 0 && !replica.needs_marker_quorum(); }),
            kTitleCount);
  node.Start();
  run.world.RunFor(10s);
  EXPECT_EQ(count_titles([](auto& replica) { return replica.pending_marker_revision() == 0; }), kTitleCount);
}

TEST(CatalogRestoreTest, TheOwnerListsOnlyChangedMarkersUntilEtcdIsLost) {
  CatalogCluster run(/*group_count=*/1);
  const auto client =
      RpcClient::Create(run.process.runtime(), [&run] { return IssueToken(run.cluster.keys(), Role::kServer); });
  proto::ListGroupReplicasRequest request;
  const auto count_listed_markers = [&] {
    run.world.RunFor(15s);
    const std::string address = run.cluster.GetGroupConfig(0).owner().rpc_address();
    const auto page = run.world.Await<proto::MarkerPage>(
        [&](auto done) { client->Call<proto::MarkerPage>(address, request, 5s, done); });
    *request.mutable_known_state() = page.value().listed_state();
    return page->markers_size();
  };
  ASSERT_TRUE(IngestTitle(run, "first", run.first_content));
  EXPECT_EQ(count_listed_markers(), 1);
  EXPECT_EQ(count_listed_markers(), 0);
  ASSERT_TRUE(IngestTitle(run, "second", run.second_content));
  EXPECT_EQ(count_listed_markers(), 1);
  run.cluster.EraseMetadata();
  EXPECT_EQ(count_listed_markers(), 2);
}

// Version 0.1.0 left no stamps on the nodes. The parameter is whether etcd has a snapshot from before the removal.
using UnstampedRemovalTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Snapshot, UnstampedRemovalTest, testing::Bool());

TEST_P(UnstampedRemovalTest, TheGroupStaysRemovedAndItsIndexIsNotReused) {
  CatalogCluster run;
  const MemoryDatabase snapshot = run.cluster.database();
  ASSERT_TRUE(run.CallApi("PUT", "/v1/groups/1/drain"));
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/groups/1"));
  run.world.RunFor(5s);
  std::ranges::for_each(run.cluster.ListServers(""), &SimulatedServer::Kill);
  for (SimulatedServer* node : run.cluster.ListServers("node")) {
    ASSERT_TRUE(node->host().file_system.Remove("markers.log"));
  }
  run.cluster.database() = GetParam() ? snapshot : MemoryDatabase();
  std::ranges::for_each(run.cluster.ListServers(""), &SimulatedServer::Start);
  run.world.RunFor(5s);

  ASSERT_TRUE(run.CallApi("GET", "/v1/titles"));
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups", {{"count", 2}}));
  run.world.RunFor(2s);
  EXPECT_EQ(run.CallApi("GET", "/v1/status").value().at("groups").at(1).at("group"), 2);
}

TEST(CatalogRestoreTest, KeepsARetiredNodeOutOfTheCluster) {
  CatalogCluster run(/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/1);
  const std::string name = run.CallApi("GET", "/v1/status").value().at("nodes").back().at("name");
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/nodes/" + name));
  run.world.RunFor(3s);
  run.cluster.ListSlotHolders(0)[0]->Kill();
  run.cluster.EraseMetadata();
  run.world.RunFor(40s);
  const Json nodes = run.CallApi("GET", "/v1/status").value().at("nodes");
  EXPECT_EQ(std::ranges::count(nodes, name, [](const Json& node) -> std::string { return node.at("name"); }), 0);
}

TEST(CatalogRestoreTest, KeepsARetirementThatIsAcknowledgedJustBeforeTheLoss) {
  CatalogCluster run(/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/1);
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/nodes/node-3"));
  run.cluster.EraseMetadata();
  run.RestartHeadends();
  run.world.RunFor(20s);
  EXPECT_EQ(run.CallApi("GET", "/v1/status").value().at("spare_count"), 0);
}

// The parameter is whether the spare was retired.
using MissingMountTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Retirement, MissingMountTest, testing::Bool());

TEST_P(MissingMountTest, StopsANodeWithoutASlotAfterALossOfEtcd) {
  CatalogCluster run(/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/1);
  SimulatedServer& spare = *run.cluster.ListServers("node").back();
  const auto start_with_empty_disk = [&](const std::string& mount_point) {
    spare.Kill();
    spare.host().file_system = {};
    run.cluster.configure_node = [mount_point](NodeOptions& options) {
      options.data_directory = "/disk0/data";
      options.mount_point = mount_point;
    };
    spare.Start();
    run.world.RunFor(15s);
  };
  start_with_empty_disk("/disk0");
  if (GetParam()) {
    ASSERT_TRUE(run.CallApi("DELETE", "/v1/nodes/" + spare.host().name));
  }
  run.cluster.EraseMetadata();
  run.RestartHeadends();
  EXPECT_THAT([&] { start_with_empty_disk(""); },
              testing::ThrowsMessage<std::logic_error>(testing::HasSubstr("was mounted at \"/disk0\"")));
}

IngestRequest MakeIngestRequest(const SyntheticTitle& content) {
  return {.name = "film", .renditions = {[&content] { return content.CreateSource(); }}};
}

TEST(UnwitnessedTitleTest, IsNotReportedAbsentAfterASnapshotRestoreWhileItsGroupIsDown) {
  CatalogCluster run;
  run.KillGroup(0);
  run.world.RunFor(10s);
  const MemoryDatabase snapshot = run.cluster.database();
  ASSERT_TRUE(run.world.Await<IngestResult>(
      [&](auto done) { run.titles->IngestTitle(MakeIngestRequest(run.first_content), done); }));
  run.KillGroup(1);
  run.cluster.database() = snapshot;
  run.RestartHeadends();
  std::ranges::for_each(run.cluster.ListSlotHolders(0), &SimulatedServer::Start);
  run.world.RunFor(15s);

  for (const char* target : {"/v1/titles", "/v1/titles/film", "/v1/titles/film/preparation"}) {
    const ApiResult result = run.CallApi("GET", target);
    ASSERT_FALSE(result) << target;
    EXPECT_EQ(result.error().code, ErrorCode::kUnavailable) << target;
  }
  EXPECT_EQ(run.CallApi("GET", "/v1/titles?damaged=true").value().at("may_be_incomplete"), true);
  std::ranges::for_each(run.cluster.ListSlotHolders(1), &SimulatedServer::Start);
  EXPECT_EQ(run.CallApi("GET", "/v1/titles").value().at("titles").size(), 1);
}

TEST(UnwitnessedTitleTest, IsNotSavedWhileAMajorityOfTheWitnessesCouldListWithoutIt) {
  CatalogCluster run(/*group_count=*/3);
  run.KillGroup(0);
  run.RestartHeadends();
  EXPECT_TRUE(run.CallApi("GET", "/v1/titles"));
  run.KillGroup(1);
  EXPECT_FALSE(run.world.Await<IngestResult>(
      [&](auto done) { run.titles->IngestTitle(MakeIngestRequest(run.first_content), done); }));
}

}  // namespace
}  // namespace stripecast
