#include <gtest/gtest-spi.h>

#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

constexpr size_t kUnitLength = 100'000;
constexpr int kCrowdSize = 60;

// One unit for the whole crowd takes a node 6.5 s.
class AlignedCrowdTest : public ContinuityFixture {
 protected:
  AlignedCrowdTest() : ContinuityFixture(MakePlan(8, 8)) {}

  // Admits each viewer at another position of one of the titles, and plays for some seconds.
  void StartCrowd(int title_count = 1, const std::vector<size_t>& unit_lengths = std::vector(100, kUnitLength)) {
    for (int index = 0; index < title_count; ++index) SaveTitle(unit_lengths, 2s, std::to_string(index));
    for (int index = 0; index < kCrowdSize; ++index) {
      StartPlayer(1e8, 3000, 2s * index, std::to_string(index % title_count));
      world_.RunFor(200ms);
    }
    world_.RunFor(3s);
  }

  void PauseAt(Duration media_time) {
    for (const Player& player : players_) {
      player.viewer->Pause();
      player.viewer->Seek(media_time);
    }
    world_.RunFor(40s);
  }

  void UnpauseAll() {
    for (Player& player : players_) {
      player.events.played_count = 0;
      player.viewer->Unpause();
    }
  }
};

TEST_F(AlignedCrowdTest, ViewersThatUnpauseTogetherDoNotStall) {
  StartCrowd();
  PauseAt(10s);
  UnpauseAll();
  world_.RunFor(70s);
  ExpectContinuity(20);
  for (const Player& player : players_) EXPECT_EQ(player.events.unpause_count, 1);
}

TEST_F(AlignedCrowdTest, ViewersThatUnpauseAtNearbyPositionsDoNotStall) {
  StartCrowd();
  for (size_t index = 0; index < players_.size(); ++index) {
    players_[index].viewer->Pause();
    players_[index].viewer->Seek(2s * (index % 3));
  }
  world_.RunFor(40s);
  UnpauseAll();
  world_.RunFor(100s);
  ExpectContinuity(35);
}

TEST_F(AlignedCrowdTest, CrowdsOfSeveralTitlesDoNotStallEachOther) {
  StartCrowd(4);
  PauseAt(10s);
  UnpauseAll();
  world_.RunFor(120s);
  ExpectContinuity(45);
}

TEST_F(AlignedCrowdTest, ViewersThatSeekIntoALowBitrateSceneTogetherDoNotStall) {
  std::vector lengths(100, kUnitLength);
  std::fill_n(lengths.begin() + 70, 4, kUnitLength / 20);
  StartCrowd(1, lengths);
  for (Player& player : players_) {
    player.events.played_count = 0;
    player.viewer->Seek(140s);
  }
  world_.RunFor(50s);
  ExpectContinuity(10);
  for (const Player& player : players_) EXPECT_EQ(player.events.exclusion_reasons.size(), 0);
}

TEST_F(AlignedCrowdTest, ACancelledOrReplacedUnpauseLeavesTheViewerInItsLastState) {
  StartCrowd();
  PauseAt(10s);
  UnpauseAll();
  world_.RunFor(1s);
  std::vector<const Player*> waiting_players;
  for (const Player& player : players_) {
    if (player.events.unpause_count == 0) waiting_players.push_back(&player);
  }
  ASSERT_GE(waiting_players.size(), 2);
  const Player& paused = *waiting_players.front();
  const Player& seeking = *waiting_players.back();
  paused.viewer->Pause();
  seeking.viewer->Seek(100s);
  world_.RunFor(40s);
  EXPECT_EQ(paused.events.played_count, 0);
  EXPECT_EQ(paused.events.unpause_count, 0);
  EXPECT_GE(seeking.events.played_count, 18);
  EXPECT_EQ(seeking.events.unpause_count, 1);
}

TEST_F(AlignedCrowdTest, ASingleViewerOfACrowdUnpausesWithinARoundTrip) {
  StartCrowd();
  const Player& player = players_[kCrowdSize / 2];
  player.viewer->Pause();
  world_.RunFor(5s);
  player.viewer->Unpause();
  world_.RunFor(50ms);
  EXPECT_EQ(player.events.unpause_count, 1);
}

TEST_F(AlignedCrowdTest, ViewersThatRepeatTheirAdmissionsTogetherDoNotStall) {
  std::vector lengths(50, kUnitLength);
  std::fill_n(lengths.begin(), 4, kUnitLength / 20);
  SaveTitle(lengths, 2s);
  const auto headends = cluster_.CreateClient(ingest_process_);
  std::vector<AdmissionRequest> requests;
  for (int index = 0; index < kCrowdSize; ++index) {
    const AdmissionRequest request{.title = "film", .idempotency_key = std::to_string(index)};
    StreamApi(*headends).AdmitStream(request, [&requests, request](const AdmissionResult& grant) {
      if (grant) requests.push_back(request);
    });
    world_.RunFor(300ms);
  }
  for (const AdmissionRequest& request : requests) {
    Player& player = players_.emplace_back(world_, fmt::format("viewer-{}", players_.size()));
    player.headends = cluster_.CreateClient(player.process);
    StreamApi(*player.headends).AdmitStream(request, [&player](const AdmissionResult& grant) {
      player.viewer = Viewer::Start(player.process.runtime(), grant.value(), {}, {}, player.events);
    });
  }
  world_.RunFor(40s);
  ExpectContinuity(10);
}

class FaultyNodeCrowdTest : public AlignedCrowdTest, public testing::WithParamInterface<SlotIndex> {};

// One of the slots is the one that the viewers ask first.
TEST_P(FaultyNodeCrowdTest, ViewersThatUnpauseWhenANodeFallsSilentDoNotStall) {
  StartCrowd();
  PauseAt(10s);
  GetNode(GetParam()).SetPaused(true);
  UnpauseAll();
  world_.RunFor(45s);
  ExpectContinuity(7);
}

INSTANTIATE_TEST_SUITE_P(Slots, FaultyNodeCrowdTest, testing::Range<SlotIndex>(0, 8));

}  // namespace
}  // namespace stripecast
