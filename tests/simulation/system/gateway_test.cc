#include <random>

#include "tests/simulation/system/gateway_fixture.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

class GatewayTest : public GatewayFixture {
 protected:
  explicit GatewayTest(const ClusterPlan& plan = MakePlan(8)) : GatewayFixture(plan) { SaveRenditions("film", 1, 150); }

  Result<Playback::File> FetchSegment(SimulatedGateway& gateway, const proto::PlaybackClaims& claims,
                                      UnitIndex segment) {
    return world_.Await<Playback::File>([&](auto done) { RequestSegment(gateway, claims, 0, segment, done); });
  }

  Result<> Report(SimulatedGateway& gateway, const proto::PlaybackClaims& claims, Duration position,
                  PlayerState state) {
    const PlayerReport report{.presentation_time = position,
                              .state = state,
                              .receive_time = gateway.process.loop().Now(),
                              .is_aborted = MakeOpenConnection()};
    return world_.Await<void>([&](auto done) { gateway.playbacks.GetPlayback(claims).ReportPosition(report, done); });
  }

  proto::StreamInfo LookUpStream(const proto::PlaybackClaims& claims) {
    return world_
        .Await<proto::StreamInfo>(
            [&](auto done) { StreamApi(*backend_).LookUpStream(StreamId{claims.stream_id()}, done); })
        .value();
  }

  // Returns the time until the acknowledgement.
  Duration RevokeStream(const proto::PlaybackClaims& claims) {
    const TimePoint start_time = ingest_process_.loop().Now();
    EXPECT_TRUE(
        world_.Await<void>([&](auto done) { StreamApi(*backend_).RevokeStream(StreamId{claims.stream_id()}, done); }));
    return ingest_process_.loop().Now() - start_time;
  }

  // Plays for a minute on `gateway_`, and calls `inject_fault` after 10 s.
  void ExpectNoStallThrough(const std::function<void()>& inject_fault) {
    std::deque<GatewayPlayer> players;
    for (UnitIndex index = 0; index < 8; ++index) {
      players.emplace_back(gateway_, StartPlayback(gateway_, "film").value()).Seek(13 * index);
      world_.RunFor(1300ms);
      players.back().Unpause();
    }
    world_.RunFor(10s);
    inject_fault();
    world_.RunFor(50s);
    EXPECT_EQ(CountStalledPlayers(players), 0);
    for (const GatewayPlayer& player : players) EXPECT_GE(player.fetched_count(), 30);
    gateway_.process.Kill();
  }

  SimulatedGateway gateway_{cluster_, "gateway-0", 1000};
  SimulatedGateway other_gateway_{cluster_, "gateway-1", 1000};
};

TEST_F(GatewayTest, FetchesAUnitOnceForAllPlaybacks) {
  std::vector<proto::PlaybackClaims> playbacks;
  for (int index = 0; index < 10; ++index) playbacks.push_back(StartPlayback(gateway_, "film").value());
  size_t served_count = 0;
  for (const proto::PlaybackClaims& claims : playbacks)
    RequestSegment(gateway_, claims, 0, 0, [&](const auto& segment) { served_count += segment ? 1 : 0; });
  world_.RunFor(1s);
  EXPECT_EQ(served_count, playbacks.size());
  EXPECT_EQ(gateway_.CountFetches(), 2);  // The next segment is fetched ahead.
}

TEST_F(GatewayTest, AColdGatewayServesAndStoresPositionsWithoutHeadends) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  gateway_.process.Kill();
  cluster_.ListServers("headend").front()->Kill();
  GetNode(claims.stream_id() % 8).Kill();  // The first whose address the token has.
  for (UnitIndex segment = 0; segment < 16; ++segment) EXPECT_TRUE(FetchSegment(other_gateway_, claims, segment));
  EXPECT_TRUE(Report(other_gateway_, claims, 20s, PlayerState::kStopped));
  cluster_.ListServers("headend").front()->Start();
  world_.RunFor(20s);
  EXPECT_EQ(LookUpStream(claims).position_s(), 20);
  EXPECT_EQ(LookUpStream(claims).state(), "stopped");
}

TEST_F(GatewayTest, APlaybackThatStartsStraightAfterAPowerLossWithADeadNodeGetsEverySegment) {
  for (SimulatedServer* server : cluster_.ListServers("")) server->CutPower();
  SimulatedServer& dead_node = GetNode(4);
  for (SimulatedServer* server : cluster_.ListServers("")) {
    if (server != &dead_node) server->Start();
  }
  auto claims = StartPlayback(gateway_, "film");
  for (int attempt = 0; !claims && attempt < 100; ++attempt, world_.RunFor(100ms))
    claims = StartPlayback(gateway_, "film");
  ASSERT_TRUE(claims) << claims.error().message;
  for (UnitIndex segment = 0; segment < 16; ++segment)
    EXPECT_TRUE(FetchSegment(segment % 2 == 0 ? gateway_ : other_gateway_, *claims, segment));
}

TEST_F(GatewayTest, ProgressThatIsLostWithTheConnectionsIsSentAgain) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  for (const Duration position : {31s, 33s}) {
    ASSERT_TRUE(Report(gateway_, claims, position, PlayerState::kPlaying));
    world_.RunFor(2s);
  }
  std::multiset<std::string>& blocked_names = gateway_.process.host().blocked_destinations;
  for (SimulatedServer* node : cluster_.ListServers("node")) blocked_names.insert(node->host().name);
  ASSERT_TRUE(Report(gateway_, claims, 35s, PlayerState::kPlaying));  // The lease is still valid.
  world_.RunFor(25s);
  ASSERT_EQ(LookUpStream(claims).position_s(), 32);
  blocked_names.clear();
  ASSERT_TRUE(FetchSegment(gateway_, claims, 18));
  EXPECT_EQ(LookUpStream(claims).position_s(), 34);
}

// An unused reservation ends before the gateway's request does, as after a failure of its group.
class ShortGraceGatewayTest : public GatewayTest {
 protected:
  ShortGraceGatewayTest() : GatewayTest(MakeShortGracePlan()) {}

  static ClusterPlan MakeShortGracePlan() {
    ClusterPlan plan = MakePlan(8);
    plan.headend.admission.reconnect_grace = 5s;
    return plan;
  }
};

TEST_F(ShortGraceGatewayTest, AStartContinuesInTheNewVersionIfItsTitleIsReplacedAndItsFirstReservationEndsUnused) {
  std::multiset<std::string>& blocked_names = gateway_.process.host().blocked_destinations;
  for (SimulatedServer* node : cluster_.ListServers("node")) blocked_names.insert(node->host().name);
  proto::LinkClaims link;
  link.set_link_id(1);
  link.set_title("film");
  std::optional<Result<uint64_t>> version;
  gateway_.starter.StartPlayback(link, StreamId{}, {MakeOpenConnection()}, [&](const auto& started) {
    version = started ? Result<uint64_t>(started->claims.title_version()) : std::unexpected<Error>(started.error());
  });
  world_.RunFor(500ms);
  gateway_.process.SetPaused(true);
  SaveRenditions("film", 1, 100, /*replace=*/true);
  world_.RunFor(15s);
  blocked_names.clear();
  gateway_.process.SetPaused(false);
  ASSERT_TRUE(world_.RunUntil([&] { return version.has_value(); }));
  ASSERT_TRUE(*version) << version->error().message;
  EXPECT_EQ(**version, 2);
}

TEST_F(GatewayTest, ARevocationHoldsAtOnceInTheCacheAndWaitsForNoLease) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  ASSERT_TRUE(FetchSegment(gateway_, claims, 0));
  EXPECT_LT(RevokeStream(claims), 200ms);
  EXPECT_EQ(FetchSegment(gateway_, claims, 0).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(GatewayTest, AGatewayThatWasPausedThroughARevocationServesNothing) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  const proto::PlaybackClaims other_claims = StartPlayback(gateway_, "film").value();
  ASSERT_TRUE(FetchSegment(gateway_, claims, 0));
  gateway_.process.SetPaused(true);
  // This request runs before the gateway reads the nodes' notices.
  std::optional<Result<Playback::File>> segment;
  RequestSegment(gateway_, claims, 0, 0, [&](auto result) { segment = std::move(result); });
  RevokeStream(claims);
  gateway_.process.SetPaused(false);
  ASSERT_TRUE(world_.RunUntil([&] { return segment.has_value(); }));
  ASSERT_FALSE(*segment);
  EXPECT_EQ(segment->error().code, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(FetchSegment(gateway_, other_claims, 0));
}

TEST_F(GatewayTest, ReportsWithoutNumbersKeepTheirOrderAcrossGatewaysWithWrongClocks) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  gateway_.process.loop().ShiftWallClock(1h);
  for (const int position_s : {100, 20, 60, 10}) {
    SimulatedGateway& gateway = position_s >= 60 ? gateway_ : other_gateway_;
    ASSERT_TRUE(Report(gateway, claims, position_s * 1s, PlayerState::kPaused));
    EXPECT_EQ(LookUpStream(claims).position_s(), position_s);
  }
}

TEST_F(GatewayTest, EstimatesKeepTheirOrderAcrossGatewaysWithWrongClocks) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  gateway_.process.loop().ShiftWallClock(1h);
  for (const int segment : {100, 20, 60, 10}) {
    SimulatedGateway& gateway = segment >= 60 ? gateway_ : other_gateway_;
    // The nodes do not tell a gateway of the later estimates of one that has taken its playback.
    for (const int index : {segment - 5, segment}) {
      ASSERT_TRUE(world_.Await<Playback::File>([&](auto done) {
        gateway.playbacks.GetPlayback(claims).ReadFile(fmt::format("0/0/{}.m4s", index), claims,
                                                       Cmcd{.buffer_length = 2s}, MakeOpenConnection(), done);
      }));
      world_.RunFor(2s);
      EXPECT_EQ(LookUpStream(claims).position_s(), 2 * (index - 3));
    }
  }
}

TEST_F(GatewayTest, HeadRequestsDoNotExtendAReservation) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  for (int segment = 0; segment < 50; ++segment) {
    EXPECT_TRUE(world_.Await<Playback::File>([&](auto done) {
      gateway_.playbacks.GetPlayback(claims).InspectFile(fmt::format("0/0/{}.m4s", segment), claims,
                                                         MakeOpenConnection(), done);
    }));
  }
  // The last fetch keeps the reservation for 40 s at the nodes. Downloads of these segments would keep it for 160 s.
  world_.RunFor(50s);
  EXPECT_EQ(LookUpStream(claims).state(), "stopped");
}

TEST_F(GatewayTest, TheRevocationOfAViewerFailsNoDownloadWhoseFetchItHasJoined) {
  proto::LinkClaims link;
  link.set_link_id(++last_link_id_);
  link.set_title("film");
  link.set_is_download(true);
  const auto download = world_.Await<proto::PlaybackClaims>([&](auto done) {
    gateway_.starter.StartPlayback(link, StreamId{}, {MakeOpenConnection()},
                                   [done](const auto& started) mutable { done(started.value().claims); });
  });
  const proto::PlaybackClaims viewer = StartPlayback(gateway_, "film").value();
  gateway_.process.host().link_mbit = 1;  // A unit takes about a second.
  std::optional<Result<Playback::File>> segment;
  RequestSegment(gateway_, *download, 0, 7, [&](Result<Playback::File> file) { segment = std::move(file); });
  world_.RunFor(20ms);
  RequestSegment(gateway_, viewer, 0, 7, [](const auto&) {});
  world_.RunFor(20ms);
  RevokeStream(viewer);
  world_.RunFor(20s);
  EXPECT_TRUE(segment.value()) << segment->error().message;
}

TEST_F(GatewayTest, ASegmentRequestDoesNotUndoAStopThatArrivesWhileItsGatewayLoadsTheTitle) {
  SyntheticTitle title = CreateRendition(kUnitLength, 10);
  proto::MediaDescription description;
  description.ParseFromString(title.media_description);
  description.GetReflection()->MutableUnknownFields(&description)->AddLengthDelimited(1000, std::string(300'000, 'x'));
  title.name = "large description";
  title.media_description = description.SerializeAsString();
  SaveTitle(title);
  const proto::PlaybackClaims claims = StartPlayback(gateway_, title.name).value();

  other_gateway_.process.host().link_mbit = 2;  // The description takes 1.2 s.
  std::optional<Result<Playback::File>> segment;
  RequestSegment(other_gateway_, claims, 0, 3, [&](Result<Playback::File> file) { segment = std::move(file); });
  world_.RunFor(300ms);
  ASSERT_TRUE(Report(gateway_, claims, 10s, PlayerState::kStopped));
  ASSERT_TRUE(world_.RunUntil([&] { return segment.has_value(); }));
  EXPECT_FALSE(*segment);
  EXPECT_EQ(LookUpStream(claims).state(), "stopped");
}

TEST_F(GatewayTest, ASegmentRequestThatAStopHasOvertakenRestartsTheStreamOnlyIfThePlayerAwaitsIt) {
  for (const bool is_abandoned : {true, false}) {
    const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
    ASSERT_TRUE(Report(gateway_, claims, 10s, PlayerState::kStopped));
    const auto is_aborted = std::make_shared<std::atomic<bool>>(false);
    std::optional<Result<Playback::File>> segment;
    gateway_.playbacks.GetPlayback(claims).ReadFile("0/0/3.m4s", claims, std::nullopt, is_aborted,
                                                    [&](Result<Playback::File> file) { segment = std::move(file); });
    world_.RunFor(200ms);
    *is_aborted = is_abandoned;
    world_.RunFor(3s);
    EXPECT_EQ(segment.value().has_value(), !is_abandoned);
    EXPECT_EQ(LookUpStream(claims).state(), is_abandoned ? "stopped" : "playing");
    EXPECT_DOUBLE_EQ(gateway_.capacity.GetStatus().reserved_mbit, is_abandoned ? 0 : 0.4);
  }
}

// The other gateway reaches no node, so it asks a head-end after 2 s, and no notice wakes its request.
TEST_F(GatewayTest, AnAbortedSegmentRequestDoesNotUndoAStopAtAnotherGateway) {
  PartitionHost(other_gateway_.process.host(), ListHosts(world_, "node"), Direction::kBoth);
  other_gateway_.process.host().network_delay = 30ms;
  for (Duration abort_delay = 2s; abort_delay < 2300ms; abort_delay += 20ms) {
    const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
    const auto is_aborted = std::make_shared<std::atomic<bool>>(false);
    other_gateway_.playbacks.GetPlayback(claims).ReadFile("0/0/3.m4s", claims, std::nullopt, is_aborted,
                                                          [](const auto&) {});
    world_.RunFor(abort_delay);
    *is_aborted = true;
    ASSERT_TRUE(Report(gateway_, claims, 10s, PlayerState::kStopped));
    world_.RunFor(2s);
    EXPECT_EQ(LookUpStream(claims).state(), "stopped") << ToSeconds(abort_delay);
  }
}

TEST_F(GatewayTest, OnlyTheGatewayWithTheLatestRequestReservesCapacity) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  for (SimulatedGateway* gateway : {&other_gateway_, &gateway_, &other_gateway_}) {
    ASSERT_TRUE(FetchSegment(*gateway, claims, 0));
    world_.RunFor(2s);
    EXPECT_DOUBLE_EQ(gateway->capacity.GetStatus().reserved_mbit, 0.4);
    EXPECT_DOUBLE_EQ(gateway_.capacity.GetStatus().reserved_mbit + other_gateway_.capacity.GetStatus().reserved_mbit,
                     0.4);
  }
}

TEST_F(GatewayTest, APlayerWithoutReportsKeepsItsReservationUntilAMinuteAfterItsMediaEvenWithoutItsGateway) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  for (UnitIndex segment = 0; segment < 50; ++segment) ASSERT_TRUE(FetchSegment(gateway_, claims, segment));
  world_.RunFor(1s);
  gateway_.process.Kill();
  world_.RunFor(155s);
  EXPECT_EQ(LookUpStream(claims).state(), "playing");
  world_.RunFor(12s);
  EXPECT_EQ(LookUpStream(claims).state(), "stopped");
}

TEST_F(GatewayTest, APlayerThatReportsAPauseKeepsItsReservationForHalfAnHour) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  ASSERT_TRUE(Report(gateway_, claims, 10s, PlayerState::kPaused));
  world_.RunFor(29min + 55s);
  EXPECT_EQ(LookUpStream(claims).state(), "paused");
  EXPECT_GT(gateway_.capacity.GetStatus().reserved_mbit, 0);
  world_.RunFor(15s);
  EXPECT_EQ(LookUpStream(claims).state(), "stopped");
  EXPECT_EQ(gateway_.capacity.GetStatus().reserved_mbit, 0);
}

TEST_F(GatewayTest, PlaysThroughADeadNode) {
  ExpectNoStallThrough([this] { GetNode(2).CutPower(); });
}
TEST_F(GatewayTest, PlaysThroughAPausedNode) {
  ExpectNoStallThrough([this] { GetNode(2).SetPaused(true); });
}
TEST_F(GatewayTest, PlaysThroughASlowNode) {
  ExpectNoStallThrough([this] { GetNode(2).host().link_mbit = 0.1; });
}

// Two nodes are a read quorum, so that the lease can be valid before a write quorum has a new ticket.
class GroupOfFourGatewayTest : public GatewayTest {
 protected:
  GroupOfFourGatewayTest() : GatewayTest(MakePlan(4)) {}

  size_t CountActiveStreams(const std::string& account) {
    const ApiRequest request{.target = fmt::format("/v1/accounts/{}/streams", account)};
    return world_.Await<Json>([&](auto done) { backend_->Call(request, done); }).value().at("streams").size();
  }
};

TEST_F(GroupOfFourGatewayTest, AReportAfterStopsIsAcknowledgedOnlyOnceTheStreamIsActiveAndListed) {
  gateway_.process.host().network_jitter = 2ms;
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(round);
    const std::string account = fmt::format("account-{}", round);
    const proto::PlaybackClaims claims = StartPlayback(gateway_, "film", account).value();
    for (SimulatedServer* server : cluster_.ListServers("")) server->host().network_jitter = (random() % 3) * 20ms;
    for (int stop = 0; stop <= round % 2; ++stop) {
      ASSERT_TRUE(Report(gateway_, claims, 10s, PlayerState::kStopped));
      world_.RunFor((random() % 2) * 1500ms);  // The gateway forgets a stopped playback within a second.
    }
    ASSERT_TRUE(Report(gateway_, claims, 20s, PlayerState::kPlaying));
    EXPECT_EQ(CountActiveStreams(account), 1);
    world_.RunFor(1s);
    EXPECT_EQ(LookUpStream(claims).state(), "playing");
    ASSERT_TRUE(Report(gateway_, claims, 30s, PlayerState::kStopped));
  }
}

class DualParityGatewayTest : public GatewayTest {
 protected:
  static ClusterPlan MakeDualParityPlan() {
    ClusterPlan plan = MakePlan(8);
    plan.headend.parity_count = 2;
    return plan;
  }

  DualParityGatewayTest() : GatewayTest(MakeDualParityPlan()) {}
};

TEST_F(DualParityGatewayTest, PlaysThroughADeadAndAPausedNode) {
  ExpectNoStallThrough([this] {
    GetNode(2).CutPower();
    GetNode(5).SetPaused(true);
  });
}

class FullGroupGatewayTest : public GatewayTest {
 protected:
  FullGroupGatewayTest() : GatewayTest(MakePlan(4, /*link_mbit=*/4)) {}
};

TEST_F(FullGroupGatewayTest, APlayerThatReturnsAfterAPauseOf150SecondsComesBeforeNewViewers) {
  const proto::PlaybackClaims claims = StartPlayback(gateway_, "film").value();
  for (UnitIndex segment = 0; segment < 15; ++segment) ASSERT_TRUE(FetchSegment(gateway_, claims, segment));
  world_.RunFor(120s);
  EXPECT_EQ(LookUpStream(claims).state(), "stopped");
  EXPECT_EQ(gateway_.capacity.GetStatus().reserved_mbit, 0);
  std::vector<proto::PlaybackClaims> others;
  for (int attempt = 0; attempt < 60; ++attempt, world_.RunFor(500ms)) {
    const auto other = StartPlayback(other_gateway_, "film");
    if (other) {
      ASSERT_TRUE(Report(other_gateway_, others.emplace_back(*other), 0s, PlayerState::kPaused));
    }
  }
  ASSERT_LT(others.size(), 50);

  std::optional<Result<Playback::File>> segment;
  RequestSegment(gateway_, claims, 0, 15, [&](auto result) { segment = std::move(result); });
  world_.RunFor(10s);
  ASSERT_FALSE(segment);
  ASSERT_TRUE(Report(other_gateway_, others.front(), 0s, PlayerState::kStopped));
  // New viewers ask far more often than the gateway does.
  for (; LookUpStream(claims).state() == "stopped" && !segment; world_.RunFor(20ms)) {
    if (StartPlayback(other_gateway_, "film")) {
      ASSERT_EQ(LookUpStream(claims).state(), "playing");
    }
  }
  ASSERT_TRUE(world_.RunUntil([&] { return segment.has_value(); }));
  EXPECT_TRUE(*segment);
}

}  // namespace
}  // namespace stripecast
