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

}  // namespace
}  // namespace stripecast
