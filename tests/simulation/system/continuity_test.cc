#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

constexpr size_t kUnitLength = 200'000;

class ContinuityTest : public ContinuityFixture {};

class FirstUnitTest : public ContinuityTest, public testing::WithParamInterface<size_t> {};

TEST_P(FirstUnitTest, AUnitThatFitsInAShapersBurstDoesNotStartPlaybackTooEarly) {
  std::vector<size_t> lengths(10, kUnitLength);
  lengths.front() = GetParam();
  SaveTitle(lengths, 2s);
  for (const double ratio : {1.25, 1.4, 2.0})
    StartPlayer(ratio * kUnitLength / 2, 1.1 * static_cast<double>(GetParam()) + 8000);
  world_.RunFor(20s);
  ExpectContinuity(7);
}

TEST_F(ContinuityTest, AFirstUnitThatMostlyFitsInABurstPredictsNothing) {
  std::vector<size_t> lengths(10, 500'000);
  lengths.front() = 275'000;
  SaveTitle(lengths, 2s);
  for (const double burst_length : {256e3, 512e3}) StartPlayer(1.37 * 250e3, burst_length);
  world_.RunFor(20s);
  ExpectContinuity(7);
}

TEST_F(ContinuityTest, ABurstOfSeveralUnitsStallsNoStartOrSeek) {
  SaveTitle(std::vector<size_t>(20, 1'000'000), 2s);
  for (const double burst_length : {0.8e6, 1e6, 1.2e6, 1.5e6, 2e6, 3e6}) StartPlayer(1.27 * 500e3, burst_length);
  world_.RunFor(20s);
  ExpectContinuity(8);
  for (const Player& player : players_) player.viewer->Seek(2s);
  world_.RunFor(20s);
  ExpectContinuity(16);
}

INSTANTIATE_TEST_SUITE_P(Lengths, FirstUnitTest, testing::Values(3000, 12'000, 50'000, kUnitLength));

TEST_F(ContinuityTest, UnitsOfThreeSecondsSurviveAPauseOnTheSlowestSufficientDownlink) {
  std::vector<size_t> lengths(40, kUnitLength);
  for (size_t index = 0; index < lengths.size(); index += 3) lengths[index] /= 4;
  SaveTitle(lengths, 3s);
  for (int index = 0; index < 16; ++index) {
    StartPlayer(1.03 * kUnitLength / 3, 3000, 3s * (index + 1));
    world_.RunFor(190ms);
  }
  world_.RunFor(20s);
  GetNode(1).SetPaused(true);
  world_.RunFor(4s);
  GetNode(1).SetPaused(false);
  world_.RunFor(12s);
  ExpectContinuity(9);
}

TEST_F(ContinuityTest, LongFramesPlayOnASufficientDownlinkThroughAPauseOfTheViewer) {
  SaveTitle(std::vector(10, kUnitLength), 8s);
  for (const double ratio : {1.25, 2.0, 3.0, 100.0}) StartPlayer(ratio * kUnitLength / 8);
  world_.RunFor(27s);
  for (const Player& player : players_) player.viewer->Pause();
  world_.RunFor(10s);
  for (const Player& player : players_) player.viewer->Unpause();
  world_.RunFor(30s);
  ExpectContinuity(6);
  for (const Player& player : players_) EXPECT_EQ(player.events.discarded_byte_count, 0);
}

TEST_F(ContinuityTest, SlowStartsOnALongPathAreNoSlowDownlink) {
  SaveTitle(std::vector<size_t>(20, 1'000'000), 2s);
  for (const Duration round_trip : {200ms, 300ms, 350ms}) {
    SimulatedHost& host = StartPlayer().process.host();
    host.network_delay = round_trip / 2;
    host.receive_window = 4 << 20;
  }
  world_.RunFor(35s);
  ExpectContinuity(12);
  for (const Player& player : players_) EXPECT_EQ(player.events.hedge_count, 0);
}

TEST_F(ContinuityTest, TightDownlinksOnALongPathWithAShortQueueDoNotStall) {
  SaveTitle(std::vector<size_t>(20, 1'000'000), 2s);
  for (const Duration round_trip : {200ms, 300ms, 400ms}) {
    SimulatedHost& host = StartPlayer(1.3 * 500e3).process.host();
    host.network_delay = round_trip / 2;
    host.receive_window = 4 << 20;
    host.queue.max_delay = 100ms;
  }
  world_.RunFor(40s);
  ExpectContinuity(14);
}

TEST_F(ContinuityTest, FailoverAfterAKeyRotationNeedsNoHeadend) {
  SaveTitle(std::vector<size_t>(60, 10'000), 2s);
  StartPlayer();
  world_.RunFor(5s);
  KeyRing& keys = cluster_.keys();
  keys.active_key_id = keys.AddKey();
  world_.RunFor(15s);
  keys.keys.erase(1);
  for (SimulatedServer* headend : cluster_.ListServers("headend")) headend->Kill();
  GetNode(1).Kill();
  GetNode(1).Start();
  world_.RunFor(15s);
  GetNode(2).Kill();
  world_.RunFor(30s);
  ExpectContinuity(30);
}

TEST_F(ContinuityTest, AnOutageOfMostViewersDisconnectsNoOtherViewer) {
  SaveTitle(std::vector<size_t>(150, 2000), 2s);
  for (int index = 0; index < 110; ++index) {
    StartPlayer(1e8, 3000, 2s * index);
    world_.RunFor(37ms);
  }
  world_.RunFor(10s);
  constexpr size_t kConnectedCount = 6;
  for (SimulatedServer* node : cluster_.ListServers("node")) {
    for (size_t index = kConnectedCount; index < players_.size(); ++index) {
      node->host().blocked_destinations.insert(players_[index].process.host().name);
    }
  }
  world_.RunFor(12s);
  for (size_t index = 0; index < kConnectedCount; ++index) {
    EXPECT_EQ(players_[index].events.exclusion_reasons, std::vector<std::string>());
  }
}

class SlowFirstSenderTest : public ContinuityTest, public testing::WithParamInterface<std::tuple<SlotIndex, double>> {};

// Until a second node has sent something, the viewer cannot tell such a node from a slow downlink.
TEST_P(SlowFirstSenderTest, AStartWaitsLessThanSixSeconds) {
  const auto [slot, rate_share] = GetParam();
  constexpr double kMbit = 8;
  SaveTitle(std::vector(6, static_cast<size_t>(3 * kMbit * 1e6 / 8)), 3s);
  // The node's heartbeats pass, but the viewer's window limits its transfers.
  constexpr Duration kRoundTrip = 60ms;
  GetNode(slot).host().network_delay = kRoundTrip / 2;
  Player& player = StartPlayer();
  player.process.host().receive_window = static_cast<size_t>(rate_share * kMbit * 1e6 / 8 * ToSeconds(kRoundTrip));
  const TimePoint start_time = world_.Now();
  ASSERT_TRUE(world_.RunUntil([&] { return player.events.played_count > 0; }));
  EXPECT_LT(ToSeconds(world_.Now() - start_time), 6);
  world_.RunFor(10s);
  ExpectContinuity(3);
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowFirstSenderTest,
                         testing::Combine(testing::Range<SlotIndex>(0, 4), testing::Values(0.22, 0.26, 0.3, 0.35)));

class LapsedReservationTest : public ContinuityFixture {
 protected:
  static ClusterPlan MakePlanWithShortPauses() {
    ClusterPlan plan = MakePlan(4);
    plan.headend.admission.max_pause = 4s;
    return plan;
  }

  LapsedReservationTest() : ContinuityFixture(MakePlanWithShortPauses()) {}
};

TEST_F(LapsedReservationTest, ACloseAtAnyStageOfTheRenewalEndsTheNewReservation) {
  SaveTitle(std::vector<size_t>(30, 10'000), 2s);
  for (Duration delay = 0ms; delay < 2s; delay += 100ms) {
    Player& player = players_.emplace_back(world_, fmt::format("viewer-{}", players_.size()));
    player.process.host().network_delay = 60ms;
    player.headends = cluster_.CreateClient(player.process);
    StreamApi api(*player.headends);
    StreamId id{};
    api.AdmitStream({.title = "film"}, [&](const AdmissionResult& grant) {
      id = grant.value().stream_id;
      player.viewer = Viewer::Start(player.process.runtime(), *grant, api.CreateGrantRenewer(), {}, player.events);
    });
    world_.RunFor(6s);
    player.viewer->Pause();
    world_.RunFor(15s);
    player.viewer->Unpause();
    world_.RunFor(delay);
    player.viewer->Close();
    player.viewer.reset();
    world_.RunFor(2s);
    const auto stream = world_.Await<proto::StreamInfo>([&](auto done) { api.LookUpStream(id, done); });
    EXPECT_EQ(stream.value().state(), "stopped") << ToSeconds(delay);
    EXPECT_GE(stream.value().position_s(), 2) << ToSeconds(delay);
  }
}

TEST_F(LapsedReservationTest, AnUnpauseWaitsUntilNodesStoreThePositionAgain) {
  SaveTitle(std::vector<size_t>(30, 10'000), 2s);
  Player& player = StartPlayer();
  world_.RunFor(5s);
  player.viewer->Pause();
  world_.RunFor(15s);
  for (SimulatedServer* headend : cluster_.ListServers("headend")) headend->Kill();
  player.events.played_count = 0;
  player.viewer->Unpause();
  for (int index = 0; index < 10; ++index) {
    world_.RunFor(1s);
    player.viewer->Pause();
    world_.RunFor(100ms);
    player.viewer->Unpause();
  }
  world_.RunFor(3s);
  EXPECT_EQ(player.events.played_count, 0);
  EXPECT_EQ(player.events.unpause_count, 0);
  for (SimulatedServer* headend : cluster_.ListServers("headend")) headend->Start();
  world_.RunFor(20s);
  EXPECT_EQ(player.events.unpause_count, 1);
  ExpectContinuity(5);
}

}  // namespace
}  // namespace stripecast
