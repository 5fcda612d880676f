#include <gtest/gtest-spi.h>

#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

std::string TakeCommandQuery(CatalogCluster& run) {
  return "?command=" + run.CallApi("POST", "/v1/commands").value().at("command").dump();
}

TEST(CommandOrderTest, ALateRequestDoesNotUndoALaterCommand) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/2, /*spare_count=*/1);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  const std::string node = "/v1/nodes/" + run.cluster.ListSlotHolders(0)[0]->host().name;
  const std::string query = TakeCommandQuery(run);
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/groups/1/drain"));
  ASSERT_TRUE(run.CallApi("PUT", "/v1/titles/film/preparation", {{"viewers", 1}}));
  ASSERT_TRUE(run.CallApi("PUT", node + "/maintenance", {{"duration_s", 900}}));

  for (const auto& [method, path] :
       std::initializer_list<std::pair<std::string, std::string>>{{"PUT", "/v1/groups/1/drain"},
                                                                  {"DELETE", "/v1/titles/film/preparation"},
                                                                  {"DELETE", node + "/maintenance"},
                                                                  {"POST", node + "/replace"}}) {
    const ApiResult result = run.CallApi(method, path + query);
    ASSERT_FALSE(result) << path;
    EXPECT_THAT(result.error().message, testing::HasSubstr("the later command"));
  }
  run.cluster.EraseMetadata();
  run.world.RunFor(10s);
  EXPECT_THAT(run.CallApi("PUT", "/v1/groups/1/drain" + query).error().message, testing::HasSubstr("later command"));
  EXPECT_TRUE(run.CallApi("PUT", "/v1/groups/1/drain"));
  EXPECT_EQ(run.CallApi("GET", "/v1/titles/film/preparation").value().at("viewers"), 1);
}

TEST(CommandOrderTest, ANumberIsRefusedForAnotherRequestThanItsFirst) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/1, /*spare_count=*/1);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  const std::string query = TakeCommandQuery(run);
  const auto call_api = [&](const ApiRequest& request) {
    return run.CallApi(request.method, request.target + query, request.body);
  };
  for (const ApiRequest& request : {ApiRequest{"PUT", "/v1/nodes/node-0/maintenance", {{"duration_s", 900}}},
                                    ApiRequest{"PUT", "/v1/titles/film/preparation", {{"viewers", 1}}},
                                    ApiRequest{"DELETE", "/v1/groups/1/drain"}}) {
    EXPECT_TRUE(call_api(request)) << request.target;
    EXPECT_TRUE(call_api(request)) << request.target;
  }
  for (const ApiRequest& request :
       {ApiRequest{"PUT", "/v1/nodes/node-1/maintenance", {{"duration_s", 900}}},
        ApiRequest{"PUT", "/v1/nodes/node-0/maintenance", {{"duration_s", 60}}},
        ApiRequest{"DELETE", "/v1/nodes/node-0/maintenance"}, ApiRequest{"POST", "/v1/nodes/node-0/replace"},
        ApiRequest{"PUT", "/v1/titles/film/preparation", {{"viewers", 2}}}, ApiRequest{"PUT", "/v1/groups/1/drain"}}) {
    const ApiResult result = call_api(request);
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("has used that number")) << request.target;
  }
}

// The parameter is whether the request is a release.
using UnstoredPreparationTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Release, UnstoredPreparationTest, testing::Bool());

TEST_P(UnstoredPreparationTest, IsAcknowledgedOnlyWhenItSurvivesALossOfEtcd) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 1));
  ASSERT_TRUE(run.CallApi("PUT", "/v1/titles/film/preparation", {{"viewers", 1}}));
  const std::string target = "/v1/titles/film/preparation" + TakeCommandQuery(run);
  const auto send_request = [&] {
    return GetParam() ? run.CallApi("DELETE", target) : run.CallApi("PUT", target, {{"viewers", 2}});
  };
  const auto nodes = run.cluster.ListSlotHolders(1);
  run.KillGroup(1);
  run.world.RunFor(5s);
  const ApiResult result = send_request();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);

  std::ranges::for_each(nodes, &SimulatedServer::Start);
  ASSERT_TRUE(send_request());
  run.cluster.EraseMetadata();
  run.world.RunFor(15s);
  EXPECT_EQ(run.CallApi("GET", "/v1/titles/film/preparation").value().at("viewers"), GetParam() ? 0 : 2);
}

TEST(UnstoredRebalanceTest, IsNotAcknowledged) {
  CatalogCluster run;
  run.KillGroup(0);
  run.KillGroup(1);
  EXPECT_FALSE(run.CallApi("POST", "/v1/catalog/rebalance"));
}

// The parameter is whether the head-end restarts when etcd is wiped.
using UnregisteredSpareTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Restart, UnregisteredSpareTest, testing::Bool());

TEST_P(UnregisteredSpareTest, AFormationWaitsForTheSparesThatEtcdHasLost) {
  CatalogCluster run(/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/3);
  SimulatedServer& spare = *run.cluster.ListServers("node").back();
  // Its first attempt to register again times out.
  spare.host().blocked_destinations.insert("headend-0");
  run.world.Schedule(GetParam() ? 2200ms : 2900ms, [&spare] { spare.host().blocked_destinations.clear(); });
  run.cluster.EraseMetadata();
  if (GetParam()) run.RestartHeadends();
  const ApiResult result = run.CallApi("POST", "/v1/groups", {{"count", 2}});
  EXPECT_TRUE(result) << result.error().message;
  EXPECT_EQ(run.CallApi("POST", "/v1/groups", {{"count", 3}}).error().code, ErrorCode::kFailedPrecondition);
}

// A known issue: no node has completed its first catch-up, so all three slots count as lacking their data.
TEST(FormationTest, ExpectedFailureAGroupOfThreeSurvivesAPowerLossAndALostDiskAtOnce) {
  CatalogCluster run(/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/3);
  std::vector<SimulatedServer*> nodes = run.cluster.ListServers("node");
  for (SimulatedServer* holder : run.cluster.ListSlotHolders(0)) std::erase(nodes, holder);
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups", {{"count", 2}}));
  std::ranges::for_each(nodes, &SimulatedServer::CutPower);
  nodes.front()->host().file_system = SimulatedFileSystem();
  std::ranges::for_each(nodes, &SimulatedServer::Start);
  const auto get_redundancy = [&run] {
    run.world.RunFor(30s);
    return run.CallApi("GET", "/v1/status").value().at("groups").at(1).at("redundancy").get<std::string>();
  };
  const std::string redundancy = get_redundancy();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(redundancy, "full"), "unavailable");

  std::ranges::for_each(nodes, &SimulatedServer::Kill);
  run.world.RunFor(10s);
  const ApiResult abandoned = run.CallApi("POST", "/v1/groups/1/abandon");
  ASSERT_TRUE(abandoned) << abandoned.error().message;
  std::ranges::for_each(nodes, &SimulatedServer::Start);
  run.world.RunFor(10s);
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups", {{"count", 2}}));
  EXPECT_EQ(get_redundancy(), "full");
}

TEST(ForcedReplacementTest, GivesTheSlotToTheNewDiskOfItsHolder) {
  CatalogCluster run(/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/0, /*group_size=*/8);
  // Without a full stripe, slot 0 may have no piece, and then completes its rebuild without slot 1.
  while (run.first_content.units.size() < 7) run.first_content = SyntheticTitle::Generate("film", run.world.random());
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  const auto nodes = run.cluster.ListSlotHolders(0);
  for (SimulatedServer* node : {nodes[0], nodes[1]}) {
    node->Kill();
    node->host().file_system = {};
  }
  nodes[0]->Start();
  run.world.RunFor(10s);
  const uint64_t lost_id = run.cluster.GetGroupConfig(0).slots(1).node_id();
  nodes[1]->Start();
  run.world.RunFor(10s);
  ASSERT_EQ(run.cluster.GetGroupConfig(0).slots(1).node_id(), lost_id);
  const ApiResult result = run.CallApi("POST", "/v1/nodes/" + nodes[1]->host().name + "/replace", {{"force", true}});
  EXPECT_TRUE(result) << result.error().message;
  EXPECT_NE(run.cluster.GetGroupConfig(0).slots(1).node_id(), lost_id);
}

TEST(DrainFenceTest, NoHeadendPlacesAnIngestInAGroupAfterItsDrainIsAcknowledged) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/3);
  for (int round = 0; round < 20; ++round) {
    const int group = round % 2;
    const std::string drain_path = fmt::format("/v1/groups/{}/drain", group);
    ASSERT_TRUE(run.CallApi("PUT", drain_path));
    run.headends = run.cluster.CreateClient(run.process);  // It starts at a random head-end.
    const ApiResult grant = run.CallApi("POST", "/v1/titles/film/ingests", {{"rendition_count", 1}});
    EXPECT_NE(grant.value().at("group").at("group"), group);
    ASSERT_TRUE(run.CallApi("DELETE", drain_path));
    run.world.RunFor(1s);
  }
}

// The parameter is whether etcd is wiped before the late request.
class LateCommandTest : public testing::TestWithParam<bool> {
 protected:
  ApiResult SendLateRequest(const std::string& method, const std::string& target, const Json& body = {}) {
    if (GetParam()) run.cluster.EraseMetadata();
    run.world.RunFor(15s);
    return run.CallApi(method, target, body);
  }

  CatalogCluster run{/*group_count=*/2, /*headend_count=*/2, /*spare_count=*/1};
  std::string query = TakeCommandQuery(run);
};
INSTANTIATE_TEST_SUITE_P(EtcdWipe, LateCommandTest, testing::Bool());

TEST_P(LateCommandTest, AFormationDoesNotUndoALaterRemoval) {
  ASSERT_TRUE(run.CallApi("PUT", "/v1/groups/1/drain"));
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/groups/1"));
  const ApiResult result = SendLateRequest("POST", "/v1/groups" + query, {{"count", 2}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("the later command"));
  EXPECT_TRUE(run.CallApi("POST", "/v1/groups" + TakeCommandQuery(run), {{"count", 2}}));
}

TEST_P(LateCommandTest, ARemovalDoesNotFollowALaterDrain) {
  ASSERT_TRUE(run.CallApi("PUT", "/v1/groups/1/drain"));
  const ApiResult result = SendLateRequest("DELETE", "/v1/groups/1" + query);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("the later command"));
}

TEST_P(LateCommandTest, AReleaseDoesNotUndoALaterPreparation) {
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  ASSERT_TRUE(run.CallApi("PUT", "/v1/titles/film/preparation", {{"viewers", 1}}));
  EXPECT_FALSE(SendLateRequest("DELETE", "/v1/titles/film/preparation" + query));
  EXPECT_TRUE(run.CallApi("DELETE", "/v1/titles/film/preparation"));
}

TEST_P(LateCommandTest, ARepeatedReplacementSucceeds) {
  ASSERT_TRUE(run.CallApi("POST", "/v1/nodes/node-0/replace" + query));
  EXPECT_TRUE(SendLateRequest("POST", "/v1/nodes/node-0/replace" + query));
}

TEST_P(LateCommandTest, ARebalanceDoesNotStartAgain) {
  const auto is_rebalancing = [this] -> bool { return run.CallApi("GET", "/v1/catalog").value().at("is_rebalancing"); };
  ASSERT_TRUE(run.CallApi("POST", "/v1/catalog/rebalance" + query));
  EXPECT_TRUE(is_rebalancing());
  ASSERT_TRUE(SendLateRequest("POST", "/v1/catalog/rebalance" + query));
  EXPECT_FALSE(is_rebalancing());
  ASSERT_TRUE(run.CallApi("POST", "/v1/catalog/rebalance"));
  EXPECT_TRUE(is_rebalancing());
}

TEST_P(LateCommandTest, ARetirementSparesTheNodeThatHasRejoinedWithAnEmptyDisk) {
  const auto count_spares = [this] -> int { return run.CallApi("GET", "/v1/status").value().at("spare_count"); };
  SimulatedServer& spare = *run.cluster.ListServers("node").back();
  const std::string path = "/v1/nodes/" + spare.host().name;
  ASSERT_TRUE(run.CallApi("DELETE", path + query));
  spare.Kill();
  spare.host().file_system = {};
  spare.Start();
  EXPECT_TRUE(SendLateRequest("DELETE", path + query));
  run.world.RunFor(2s);
  EXPECT_EQ(count_spares(), 1);
  ASSERT_TRUE(run.CallApi("DELETE", path + TakeCommandQuery(run)));
  run.world.RunFor(2s);
  EXPECT_EQ(count_spares(), 0);
}

TEST(AbortedRequestTest, ARequestWithoutANumberOrVersionIsDroppedOnceItsClientHasGone) {
  CatalogCluster run;
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  SimulatedServer& headend = *run.cluster.ListServers("headend").front();
  headend.SetPaused(true);
  {
    const auto client = run.cluster.CreateClient(run.process);
    client->Call({"DELETE", "/v1/titles/film"}, [](const auto&) {});
    client->Call({"PUT", "/v1/groups/1/drain"}, [](const auto&) {});
    run.world.RunFor(200ms);
  }
  run.world.RunFor(200ms);
  headend.SetPaused(false);
  run.world.RunFor(3s);
  EXPECT_TRUE(run.LocateFilm());
  EXPECT_FALSE(run.cluster.GetGroupConfig(1).is_draining());
}

// The parameter is whether the command starts a drain or cancels it.
using UnreachedDrainTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(StartAndCancel, UnreachedDrainTest, testing::Bool());

TEST_P(UnreachedDrainTest, SurvivesALossOfEtcd) {
  for (const bool restores_snapshot : {false, true}) {
    CatalogCluster run;
    ASSERT_TRUE(run.CallApi(GetParam() ? "DELETE" : "PUT", "/v1/groups/1/drain"));
    run.world.RunFor(2s);
    const auto nodes = run.cluster.ListSlotHolders(1);
    run.KillGroup(1);
    const MemoryDatabase snapshot = run.cluster.database();
    ASSERT_TRUE(run.CallApi(GetParam() ? "PUT" : "DELETE", "/v1/groups/1/drain"));
    run.RestartHeadends();
    run.cluster.EraseMetadata();
    if (restores_snapshot) run.cluster.database() = snapshot;
    std::ranges::for_each(nodes, &SimulatedServer::Start);
    const auto is_draining = [&run] {
      run.world.RunFor(15s);
      return run.CallApi("GET", "/v1/status").value().at("groups").at(1).at("is_draining").get<bool>();
    };
    EXPECT_EQ(is_draining(), GetParam());
    ASSERT_TRUE(run.CallApi(GetParam() ? "DELETE" : "PUT", "/v1/groups/1/drain"));
    EXPECT_EQ(is_draining(), !GetParam());
  }
}

TEST_P(UnreachedDrainTest, IsNotAcknowledgedIfNoNodeStoresIt) {
  CatalogCluster run(/*group_count=*/1);
  run.KillGroup(0);
  const ApiResult result = run.CallApi(GetParam() ? "PUT" : "DELETE", "/v1/groups/0/drain");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace stripecast
