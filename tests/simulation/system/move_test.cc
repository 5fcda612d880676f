#include <gtest/gtest-spi.h>

#include "auth/credentials.h"
#include "client/api/catalog_api.h"
#include "tests/simulation/system/gateway_fixture.h"
#include "tests/simulation/system/move_faults.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

// Three groups of eight. The viewers start while "film" is in one of them, and it is copied afterwards.
class MoveTest : public GatewayFixture {
 protected:
  static ClusterPlan MakeThreeGroups() {
    ClusterPlan plan = MakePlan(8, 50);
    plan.group_count = 3;
    return plan;
  }

  MoveTest() : GatewayFixture(MakeThreeGroups()) {
    SaveRenditions("film", /*rendition_count=*/1, /*unit_count=*/150);
    const Admission grant = AdmitStream().value();
    origin_ = grant.group.group();
    EXPECT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
  }

  Result<Admission> AdmitStream() {
    return world_.Await<Admission>([&](auto done) { api_.AdmitStream({.title = "film"}, done); });
  }

  proto::StreamInfo LookUpStream(StreamId id) {
    return world_.Await<proto::StreamInfo>([&](auto done) { api_.LookUpStream(id, done); }).value();
  }

  void DrainOrigin() {
    ASSERT_TRUE(world_.Await([&](auto done) { CatalogApi(*backend_).SetGroupDraining(origin_, true, done); }));
  }

  void KillOriginNodes(size_t node_count) {
    for (size_t slot = 0; slot < node_count; ++slot) cluster_.ListSlotHolders(origin_).at(slot)->Kill();
  }

  // The player reports nothing, and has a buffer of 6 s.
  GatewayPlayer& StartGatewayPlayer() {
    claims_ = StartPlayback(gateway_, "film").value();
    GatewayPlayer& player = gateway_players_.emplace_back(gateway_, claims_);
    player.Seek(0);
    EXPECT_TRUE(world_.RunUntil([&] { return player.HasFullBuffer(); }));
    player.Unpause();
    return player;
  }

  int CountMovedPlayers() {
    return static_cast<int>(std::ranges::count_if(players_, [](auto& player) { return player.events.move_count > 0; }));
  }

  void ExpectProgress() {
    std::vector<std::pair<int, int>> counts;
    for (Player& player : players_) counts.emplace_back(player.events.played_count, player.events.stall_count);
    world_.RunFor(10s);
    for (size_t index = 0; index < players_.size(); ++index) {
      EXPECT_GE(players_[index].events.played_count, counts[index].first + 4);
      EXPECT_EQ(players_[index].events.stall_count, counts[index].second);
    }
  }

  StreamApi api_{*backend_};
  GroupIndex origin_ = 0;
  SimulatedGateway gateway_{cluster_, "gateway", 1000};
  proto::PlaybackClaims claims_;
  std::deque<GatewayPlayer> gateway_players_;
};

TEST_F(MoveTest, ADrainStallsNoViewerAndNeedsNoRequestOfTheirs) {
  // These downlinks are busy for 80% of the time, so most moves interrupt a unit.
  for (int index = 0; index < 12; ++index) {
    StartPlayer(1.25 * kUnitLength / 2, 3000, 2s * index);
    world_.RunFor(170ms);
  }
  const GatewayPlayer& gateway_player = StartGatewayPlayer();
  world_.RunFor(10s);
  players_.front().viewer->Pause();
  for (Player& player : players_) PartitionHost(player.process.host(), ListHosts(world_, "headend"), Direction::kBoth);
  PartitionHost(gateway_.process.host(), ListHosts(world_, "headend"), Direction::kBoth);

  DrainOrigin();
  ASSERT_TRUE(world_.RunUntil([&] { return CountMovedPlayers() == 12; }, 60s));
  players_.front().viewer->Unpause();
  const UnitIndex fetched_count = gateway_player.fetched_count();
  world_.RunFor(10s);
  KillOriginNodes(8);
  ExpectProgress();
  ExpectContinuity(12);
  for (Player& player : players_) {
    EXPECT_EQ(player.events.discarded_byte_count, 0);
    EXPECT_TRUE(player.events.exclusion_reasons.empty());
  }
  EXPECT_FALSE(gateway_player.has_stalled());
  EXPECT_GE(gateway_player.fetched_count(), fetched_count + 9);
}

class LostGroupTest : public MoveTest, public testing::WithParamInterface<size_t> {};

TEST_P(LostGroupTest, StreamsContinueOnTheOtherReplica) {
  for (int index = 0; index < 10; ++index) StartPlayer(1e7, 3000, 2s * index);
  const GatewayPlayer& gateway_player = StartGatewayPlayer();
  PrepareReplicas(cluster_, *backend_, "film", 2);
  KillOriginNodes(GetParam());
  world_.RunFor(6s);
  EXPECT_EQ(CountMovedPlayers(), 10);
  EXPECT_NE(LookUpStream(StreamId{claims_.stream_id()}).group(), origin_);
  const UnitIndex fetched_count = gateway_player.fetched_count();
  ExpectProgress();
  EXPECT_GE(gateway_player.fetched_count(), fetched_count + 4);
}

INSTANTIATE_TEST_SUITE_P(DeadNodeCounts, LostGroupTest, testing::Values(2, 4, 8));

TEST_F(MoveTest, ARenewalNeedsTheViewersPositionAndStoresIt) {
  const Admission grant = AdmitStream().value();
  PrepareReplicas(cluster_, *backend_, "film", 2);
  KillOriginNodes(8);
  const auto renew_grant = [&](const GrantRequest& request) {
    return world_.Await<StreamGrant>([&](auto done) { api_.CreateGrantRenewer()(request, done); });
  };
  EXPECT_EQ(renew_grant(grant.ticket).error().code, ErrorCode::kUnavailable);
  const uint64_t epoch = ReadUnverifiedTicket(grant.ticket).value().resume_epoch();
  EXPECT_NE(renew_grant({grant.ticket, ViewerPosition{40s, epoch, 1, 5}}).value().group.group(), origin_);
  EXPECT_EQ(LookUpStream(grant.stream_id).position_s(), 40);
}

TEST_F(MoveTest, AMoveKeepsTheStepBackOfACmcdPlayer) {
  claims_ = StartPlayback(gateway_, "film").value();
  const auto fetch_segment = [this](UnitIndex segment) {
    ASSERT_TRUE(world_.Await<Playback::File>([&](auto done) {
      gateway_.playbacks.GetPlayback(claims_).ReadFile(fmt::format("0/0/{}.m4s", segment), claims_,
                                                       Cmcd{.buffer_length = 0s}, MakeOpenConnection(), done);
    }));
  };
  fetch_segment(100);
  PrepareReplicas(cluster_, *backend_, "film", 2);
  world_.RunFor(31s);  // The shard has that position.
  fetch_segment(10);
  world_.RunFor(50ms);
  KillOriginNodes(8);
  world_.RunFor(10s);
  const proto::StreamInfo stream = LookUpStream(StreamId{claims_.stream_id()});
  EXPECT_NE(stream.group(), origin_);
  EXPECT_LE(stream.position_s(), 20);
}

TEST_F(MoveTest, TheViewersThatAShortfallShedsMove) {
  for (int index = 0; index < 60; ++index) StartPlayer(1e7, 3000, 2s * index);
  PrepareReplicas(cluster_, *backend_, "film", 2);
  world_.RunFor(10s);
  // The viewers need 3 Mbit/s of each node.
  for (SimulatedServer* node : cluster_.ListSlotHolders(origin_)) node->host().link_mbit = 2;
  // The links' queues stall nearly all viewers before a node misses a deadline.
  world_.RunFor(12s);
  EXPECT_GE(CountMovedPlayers(), 20);
  ExpectProgress();
  world_.RunFor(3s);
  ExpectProgress();
}

// A known issue: an idle group cannot measure its links, and is tried last only for a minute after it has shed streams.
TEST_F(MoveTest, ExpectedFailureALastingShortfallAttractsNoNewStreams) {
  for (int index = 0; index < 60; ++index) StartPlayer(1e7, 3000, 1s * index);
  PrepareReplicas(cluster_, *backend_, "film", 2);
  for (SimulatedServer* node : cluster_.ListSlotHolders(origin_)) node->host().link_mbit = 2;
  const auto count_starts_in_origin = [this] {
    int count = 0;
    for (int index = 0; index < 20; ++index) count += AdmitStream().value().group.group() == origin_ ? 1 : 0;
    return count;
  };
  world_.RunFor(30s);
  EXPECT_EQ(count_starts_in_origin(), 0);
  // Other groups then have the title's remaining viewers.
  for (Player& player : players_) {
    if (player.events.move_count == 0) player.process.Kill();
  }
  world_.RunFor(90s);
  const int start_count = count_starts_in_origin();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(start_count, 0), "start_count");
}

// A known issue: a playback's URL names only the group in which it started.
TEST_F(MoveTest, ExpectedFailureAColdGatewayFindsAMovedStreamWithoutHeadends) {
  StartGatewayPlayer();
  PrepareReplicas(cluster_, *backend_, "film", 2);
  KillOriginNodes(8);
  world_.RunFor(10s);
  ASSERT_NE(LookUpStream(StreamId{claims_.stream_id()}).group(), origin_);
  gateway_.process.Kill();
  cluster_.ListServers("headend").front()->Kill();
  SimulatedGateway cold_gateway(cluster_, "cold-gateway", 1000);
  const auto fetch_segment = [&] {
    return world_.Await<Playback::File>([&](auto done) { RequestSegment(cold_gateway, claims_, 0, 0, done); });
  };
  const bool is_served = fetch_segment().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
  cluster_.ListServers("headend").front()->Start();
  EXPECT_TRUE(fetch_segment());
}

TEST_F(MoveTest, AGroupAdmitsNobodyOnceHalfOfItsNodesAreDead) {
  KillOriginNodes(4);
  const Result<Admission> grant = AdmitStream();
  EXPECT_TRUE(!grant && grant.error().code == ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace stripecast
