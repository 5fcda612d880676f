#include "tests/simulation/system/gateway_fixture.h"

namespace stripecast {
namespace {

// A crowd plays "premiere" through a gateway, and one unit for each of its players would take a node about 6 s. Other
// viewers play "film", through the library and through that gateway.
class GatewayCrowdTest : public GatewayFixture {
 protected:
  explicit GatewayCrowdTest(double link_mbit = kLinkMbit) : GatewayFixture(MakePlan(8, link_mbit)) {}

  // Adds the player to `players` unless it is refused any rendition.
  void AdmitPlayer(const std::string& title, int rendition_count, std::deque<GatewayPlayer>& players) {
    const auto claims = StartPlayback(*gateway_, title);
    if (claims && std::popcount(claims->renditions()) == rendition_count) players.emplace_back(*gateway_, *claims);
  }

  void StartViewers(double gateway_mbit, int rendition_count, int crowd_size, Duration start_interval = 300ms) {
    SaveRenditions("film", 1, 150);
    SaveRenditions("premiere", rendition_count, 55);
    gateway_.emplace(cluster_, "gateway", gateway_mbit);
    for (int index = 0; index < 16; ++index) {
      StartPlayer(1e8, 3000, 2s * index);
      world_.RunFor(900ms);
    }
    for (UnitIndex index = 0; index < 4; ++index) {
      AdmitPlayer("film", 1, film_players_);
      film_players_.back().Seek(10 * index);
      world_.RunFor(1300ms);
      film_players_.back().Unpause();
    }
    for (int index = 0; index < crowd_size; ++index) {
      AdmitPlayer("premiere", rendition_count, crowd_);
      world_.RunFor(start_interval);
    }
    world_.RunFor(2s);
    ASSERT_GE(crowd_.size(), 50);
  }

  void SeekCrowd(UnitIndex segment) {
    for (GatewayPlayer& player : crowd_) player.Seek(segment);
    ASSERT_TRUE(world_.RunUntil([&] { return std::ranges::all_of(crowd_, &GatewayPlayer::HasFullBuffer); }));
  }

  void PlayCrowd(Duration duration) {
    for (GatewayPlayer& player : crowd_) player.Unpause();
    world_.RunFor(duration);
  }

  void PrepareQualityChanges(const std::set<UnitIndex>& segments) {
    SeekCrowd(0);
    world_.RunFor(10s);
    for (GatewayPlayer& player : crowd_) player.set_quality_change_segments(segments);
  }

  void ExpectNoStall(int min_played_count) {
    ExpectContinuity(min_played_count);
    EXPECT_EQ(CountStalledPlayers(film_players_), 0);
    EXPECT_EQ(CountStalledPlayers(crowd_), 0);
    for (const GatewayPlayer& player : crowd_) EXPECT_GT(player.fetched_count(), 10);
  }

  static constexpr double kLinkMbit = 8;

  std::optional<SimulatedGateway> gateway_;
  std::deque<GatewayPlayer> film_players_;
  std::deque<GatewayPlayer> crowd_;
};

TEST_F(GatewayCrowdTest, PlayersThatChangeQualityTogetherDoNotStall) {
  StartViewers(/*gateway_mbit=*/1000, /*rendition_count=*/3, /*crowd_size=*/60);
  PrepareQualityChanges({5});
  PlayCrowd(25s);
  ExpectNoStall(20);
}

TEST_F(GatewayCrowdTest, PlayersThatFillTheirGatewayAndUnpauseTogetherDoNotStall) {
  StartViewers(/*gateway_mbit=*/33.3, /*rendition_count=*/1, /*crowd_size=*/66);
  SeekCrowd(10);
  world_.RunFor(5s);
  GetNode(3).Kill();
  PlayCrowd(35s);
  ExpectNoStall(20);
}

class DeadNodeGatewayCrowdTest : public GatewayCrowdTest, public testing::WithParamInterface<SlotIndex> {};

TEST_P(DeadNodeGatewayCrowdTest, PlayersThatChangeQualityTogetherDoNotStall) {
  StartViewers(/*gateway_mbit=*/1000, /*rendition_count=*/3, /*crowd_size=*/60);
  PrepareQualityChanges({5, 7, 10});
  GetNode(GetParam()).Kill();
  PlayCrowd(50s);
  ExpectNoStall(30);
}

INSTANTIATE_TEST_SUITE_P(Slots, DeadNodeGatewayCrowdTest, testing::Values(3, 4));

class LargeGatewayCrowdTest : public GatewayCrowdTest {
 protected:
  LargeGatewayCrowdTest() : GatewayCrowdTest(/*link_mbit=*/400) {}
};

TEST_F(LargeGatewayCrowdTest, TwoThousandPlayersChangeQualityTogetherBesideADeadNode) {
  StartViewers(/*gateway_mbit=*/2000, /*rendition_count=*/3, /*crowd_size=*/2000, /*start_interval=*/1ms);
  ASSERT_EQ(crowd_.size(), 2000);
  // The admissions take over the minute after which an unused one ends. A request fails if that happens while it runs.
  world_.RunFor(65s);
  PrepareQualityChanges({5, 7, 10});
  GetNode(3).Kill();
  const double fetch_count = gateway_->CountFetches();
  PlayCrowd(30s);
  ExpectNoStall(20);
  EXPECT_LT(gateway_->CountFetches() - fetch_count, 100);
}

}  // namespace
}  // namespace stripecast
