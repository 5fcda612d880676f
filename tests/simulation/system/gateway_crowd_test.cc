#include <gtest/gtest-spi.h>

#include "packaging/segmenter/test_movie_header.h"
#include "tests/simulation/system/continuity_fixture.h"
#include "tests/simulation/system/gateway_player.h"

namespace stripecast {
namespace {

constexpr size_t kUnitLength = 100'000;

// The units have no samples, which a gateway does not notice.
SyntheticTitle CreateRendition(size_t unit_length, int64_t unit_count) {
  proto::MediaDescription description;
  description.set_format_version(kMediaDescriptionVersion);
  description.set_movie_header(WriteMovieHeader());
  proto::MediaTrack& track = *description.add_tracks();
  track.set_track_id(1);
  track.set_end_decode_time(2 * unit_count);
  for (int64_t unit = 0; unit < unit_count; ++unit) {
    description.add_unit_offsets(unit * unit_length);
    track.add_decode_times(2 * unit);
    track.add_sample_counts(1);
    track.add_byte_counts(unit_length);
  }
  return {.units = std::vector<SourceUnit>(unit_count, {Buffer::AllocateZeroed(unit_length), 2s}),
          .media_description = description.SerializeAsString()};
}

int CountStalledPlayers(const std::deque<GatewayPlayer>& players) {
  return static_cast<int>(std::ranges::count_if(players, &GatewayPlayer::has_stalled));
}

// A crowd plays "premiere" through a gateway, and one unit for all of it takes a node about 6 s. Other viewers play
// "film", through the library and through that gateway.
class GatewayCrowdTest : public ContinuityFixture {
 protected:
  GatewayCrowdTest() : ContinuityFixture(MakePlan(8, 8)) {}

  void SaveRenditions(const std::string& name, int rendition_count, int unit_count) {
    std::deque<SyntheticTitle> titles;
    IngestRequest request{name};
    for (int index = 0; index < rendition_count; ++index) {
      const SyntheticTitle& title = titles.emplace_back(CreateRendition(kUnitLength * (10 - index) / 10, unit_count));
      request.renditions.emplace_back([&title] { return title.CreateSource(); });
    }
    const auto client = TitleClient::Create(gateway_.runtime(), *headends_, cluster_.token());
    ASSERT_TRUE(world_.Await<IngestResult>([&](auto done) { client->IngestTitle(request, done); }));
  }

  // Adds the player to `players` unless it is refused any rendition.
  void AdmitPlayer(const std::string& title, MediaCache& media, std::deque<GatewayPlayer>& players) {
    const AdmissionRequest request{.title = title, .adaptivity = {.is_adaptive = true}};
    StreamApi(*headends_).AdmitStream(request, [&, this](const AdmissionResult& admission) {
      if (!admission || admission->renditions.size() < admission->rendition_count) return;
      players.emplace_back(PlaybackContext{gateway_.runtime(), *headends_, *link_budget_, media}, *admission);
    });
    world_.RunFor(300ms);
  }

  void StartViewers(double gateway_mbit, int rendition_count, int crowd_size) {
    world_.RunFor(5s);
    SaveRenditions("film", 1, 150);
    SaveRenditions("premiere", rendition_count, 55);
    link_budget_.emplace(gateway_mbit, /*takeover_reserve_mbit=*/0);
    gateway_.host().link_mbit = gateway_mbit;
    for (int index = 0; index < 16; ++index) {
      StartPlayer(1e8, 3000, 2s * index);
      world_.RunFor(900ms);
    }
    for (UnitIndex index = 0; index < 4; ++index) {
      AdmitPlayer("film", film_media_, film_players_);
      film_players_.back().Seek(10 * index);
      world_.RunFor(1s);
      film_players_.back().Unpause();
    }
    for (int index = 0; index < crowd_size; ++index) AdmitPlayer("premiere", premiere_media_, crowd_);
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

  void StartCrowdThatChangesQuality(const std::set<UnitIndex>& segments) {
    StartViewers(/*gateway_mbit=*/1000, /*rendition_count=*/3, /*crowd_size=*/60);
    SeekCrowd(0);
    world_.RunFor(10s);
    for (GatewayPlayer& player : crowd_) player.set_quality_change_segments(segments);
  }

  SimulatedProcess gateway_{world_, "gateway"};
  std::unique_ptr<HeadendClient> headends_ = cluster_.CreateClient(gateway_);
  std::optional<LinkBudget> link_budget_;
  MediaCache film_media_;
  MediaCache premiere_media_;
  std::deque<GatewayPlayer> film_players_;
  std::deque<GatewayPlayer> crowd_;
};

// A known issue: the first unit of the new rendition is on one node for all of them.
TEST_F(GatewayCrowdTest, ExpectedFailurePlayersThatChangeQualityTogetherDoNotStall) {
  StartCrowdThatChangesQuality({5});
  PlayCrowd(25s);
  ExpectContinuity(20);
  EXPECT_EQ(CountStalledPlayers(film_players_), 0);
  const int stall_count = CountStalledPlayers(crowd_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stall_count, 0), "stall_count");
}

// A known issue: their starts have used the gateway's spare capacity, so they get no prefetch.
TEST_F(GatewayCrowdTest, ExpectedFailurePlayersThatFillTheirGatewayAndUnpauseTogetherDoNotStall) {
  StartViewers(/*gateway_mbit=*/33.3, /*rendition_count=*/1, /*crowd_size=*/66);
  SeekCrowd(10);
  world_.RunFor(5s);
  GetNode(3).Kill();
  PlayCrowd(35s);
  const int stall_count = CountStalledPlayers(crowd_) + CountStalledPlayers(film_players_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stall_count, 0), "stall_count");
}

class DeadNodeGatewayCrowdTest : public GatewayCrowdTest, public testing::WithParamInterface<SlotIndex> {};

TEST_P(DeadNodeGatewayCrowdTest, PlayersThatChangeQualityTogetherDoNotStallOtherTitles) {
  StartCrowdThatChangesQuality({5, 7, 10});
  GetNode(GetParam()).Kill();
  PlayCrowd(50s);
  ExpectContinuity(30);
  EXPECT_EQ(CountStalledPlayers(film_players_), 0);
  for (const GatewayPlayer& player : crowd_) EXPECT_GT(player.fetched_count(), 10);
}

INSTANTIATE_TEST_SUITE_P(Slots, DeadNodeGatewayCrowdTest, testing::Values(3, 4));

}  // namespace
}  // namespace stripecast
