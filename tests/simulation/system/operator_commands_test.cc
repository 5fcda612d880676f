#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

TEST(CommandOrderTest, ALateRequestDoesNotUndoALaterCommand) {
  CatalogCluster run(/*group_count=*/2, /*headend_count=*/2, /*spare_count=*/1);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  const std::string node = "/v1/nodes/" + run.cluster.ListSlotHolders(0)[0]->host().name;
  const std::string query = "?command=" + run.CallApi("POST", "/v1/commands").value().at("command").dump();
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

}  // namespace
}  // namespace stripecast
