// What outlasts an operator's commands on the slots of a group whose nodes are down.
#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

Result<Json> ForceReplacement(CatalogCluster& run, const SimulatedServer& node) {
  const ApiRequest request{.method = "POST",
                           .target = "/v1/nodes/" + node.host().name + "/replace",
                           .body = {{"force", true}},
                           .is_command = true};
  return run.world.Await<Json>([&](auto done) { run.headends->Call(request, done); });
}

// One group with a position and a revoked URL, and a spare for each slot. The parameter is the group's size.
class ReplacedGroupTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
    stream_path = "/v1/streams/" +
                  run.CallApi("POST", "/v1/streams", {{"title", "film"}}).value().at("stream_id").get<std::string>();
    ASSERT_TRUE(run.CallApi("DELETE", "/v1/urls/" + kLinkId));
    run.world.RunFor(2s);
  }

  void StopAndReplaceAllNodes() {
    run.KillGroup(0);
    for (SimulatedServer* node : old_nodes) ASSERT_TRUE(ForceReplacement(run, *node));
    run.world.RunFor(1min);
  }

  static std::optional<ErrorCode> GetErrorCode(const ApiResult& result) {
    return result ? std::nullopt : std::optional(result.error().code);
  }
  std::optional<ErrorCode> LookUpStream() { return GetErrorCode(run.CallApi("GET", stream_path)); }
  std::optional<ErrorCode> CheckRevokedUrl() {
    return GetErrorCode(run.CallApi("POST", "/v1/url-checks", {{"link_id", kLinkId}}));
  }

  void ExpectRecordsAfterOldNodesReturn() {
    EXPECT_EQ(LookUpStream(), ErrorCode::kUnavailable);
    EXPECT_EQ(CheckRevokedUrl(), ErrorCode::kUnavailable);
    std::ranges::for_each(old_nodes, &SimulatedServer::Start);
    run.world.RunFor(1min);
    EXPECT_EQ(LookUpStream(), std::nullopt);
    EXPECT_EQ(CheckRevokedUrl(), ErrorCode::kPermissionDenied);
    EXPECT_EQ(run.CallApi("GET", "/v1/status").value().at("groups").at(0).at("redundancy"), "full");
  }

  static inline const std::string kLinkId = "00000000000000aa";
  CatalogCluster run{/*group_count=*/1, /*headend_count=*/1, /*spare_count=*/GetParam(), /*group_size=*/GetParam()};
  const std::vector<SimulatedServer*> old_nodes = run.cluster.ListSlotHolders(0);
  std::string stream_path;
};

INSTANTIATE_TEST_SUITE_P(GroupSizes, ReplacedGroupTest, testing::Values(3, 4, 8));

TEST_P(ReplacedGroupTest, RecordsReturnWithTheFormerHolders) {
  StopAndReplaceAllNodes();
  ExpectRecordsAfterOldNodesReturn();
}

// No title delays the end of the rebuild, after which the former holders are released.
TEST_P(ReplacedGroupTest, AGroupWithoutTitlesKeepsItsFormerHolders) {
  ASSERT_TRUE(run.CallApi("DELETE", stream_path));
  ASSERT_TRUE(run.CallApi("DELETE", "/v1/titles/film"));
  run.world.RunFor(2min);
  StopAndReplaceAllNodes();
  ExpectRecordsAfterOldNodesReturn();
}

TEST_P(ReplacedGroupTest, NodesStopInTurnBeforeAnySpareHasCopiedFromThem) {
  for (SimulatedServer* spare : run.cluster.ListServers("node")) {
    if (std::ranges::count(old_nodes, spare) != 0) continue;
    for (const SimulatedServer* node : old_nodes) spare->host().blocked_destinations.insert(node->host().name);
  }
  for (SimulatedServer* node : old_nodes) {
    node->Kill();
    run.world.RunFor(3s);
    ASSERT_TRUE(ForceReplacement(run, *node));
  }
  for (SimulatedServer* node : run.cluster.ListServers("node")) node->host().blocked_destinations.clear();
  run.world.RunFor(1min);
  ExpectRecordsAfterOldNodesReturn();
}

TEST_P(ReplacedGroupTest, TheGroupCanBeAbandonedIfTheFormerHoldersNeverReturn) {
  StopAndReplaceAllNodes();
  const ApiResult abandoned = run.CallApi("POST", "/v1/groups/0/abandon");
  ASSERT_TRUE(abandoned) << abandoned.error().message;
  run.world.RunFor(10s);
  ASSERT_TRUE(run.CallApi("POST", "/v1/groups", {{"count", 1}}));
  run.world.RunFor(10s);
  EXPECT_EQ(CheckRevokedUrl(), ErrorCode::kPermissionDenied);
}

// Group 1 is down during a command, and returns after a loss of etcd. The parameter is whether a snapshot is restored.
class UnreachedSlotCommandTest : public testing::TestWithParam<bool> {
 protected:
  void StopGroup() {
    run.world.RunFor(2s);
    run.KillGroup(1);
    snapshot = run.cluster.database();
  }

  void LoseEtcdAndStartGroup() {
    run.RestartHeadends();
    run.cluster.EraseMetadata();
    if (GetParam()) run.cluster.database() = snapshot;
    std::ranges::for_each(nodes, &SimulatedServer::Start);
    run.world.RunFor(15s);
  }

  Json GetNodeStatus(const SimulatedServer& node) {
    const auto entries = run.CallApi("GET", "/v1/status").value().at("nodes").get<std::vector<Json>>();
    return *std::ranges::find_if(entries, [&](const Json& entry) { return entry.at("name") == node.host().name; });
  }

  SimulatedServer& GetSpare() {
    const std::vector<SimulatedServer*> servers = run.cluster.ListServers("node");
    return **std::ranges::find_if(servers, [this](auto* node) { return GetNodeStatus(*node).at("state") == "spare"; });
  }

  CatalogCluster run{/*group_count=*/2, /*headend_count=*/1, /*spare_count=*/1};
  const std::vector<SimulatedServer*> nodes = run.cluster.ListSlotHolders(1);
  MemoryDatabase snapshot;
};

INSTANTIATE_TEST_SUITE_P(WipeAndSnapshot, UnreachedSlotCommandTest, testing::Bool());

TEST_P(UnreachedSlotCommandTest, TheEndOfMaintenanceSurvivesALossOfEtcd) {
  const std::string path = "/v1/nodes/" + nodes[0]->host().name + "/maintenance";
  ASSERT_TRUE(run.CallApi("PUT", path, {{"duration_s", 900}}));
  StopGroup();
  ASSERT_TRUE(run.CallApi("DELETE", path));
  LoseEtcdAndStartGroup();
  EXPECT_TRUE(GetNodeStatus(*nodes[0]).at("maintenance_remaining_s").is_null());

  ASSERT_TRUE(run.CallApi("PUT", path, {{"duration_s", 900}}));
  run.world.RunFor(5s);
  EXPECT_FALSE(GetNodeStatus(*nodes[0]).at("maintenance_remaining_s").is_null());
}

TEST_P(UnreachedSlotCommandTest, AForcedReplacementSurvivesALossOfEtcd) {
  const SimulatedServer& spare = GetSpare();
  StopGroup();
  ASSERT_TRUE(ForceReplacement(run, *nodes[0]));
  LoseEtcdAndStartGroup();
  EXPECT_EQ(run.cluster.GetGroupConfig(1).slots(0).node_name(), spare.host().name);
}

TEST_P(UnreachedSlotCommandTest, AForcedReplacementIsNotAcknowledgedUntilANodeStoresIt) {
  SimulatedServer& spare = GetSpare();
  StopGroup();
  spare.SetPaused(true);
  const Result<Json> result = ForceReplacement(run, *nodes[0]);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace stripecast
