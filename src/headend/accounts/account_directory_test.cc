#include "headend/accounts/account_streams.h"
#include "headend/accounts/account_test_fixture.h"
#include "headend/accounts/revocation_set.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

class AccountInGroupsOfThreeTest : public AccountTest {
 protected:
  AccountInGroupsOfThreeTest() { group_size = 3; }
};

TEST_F(AccountTest, ARevocationThatWasStoredWithOnlyItsIdIsInEffect) {
  const proto::LinkClaims link = SignLink();
  proto::WriteStreams request;
  request.mutable_fence()->set_term(configs[0].owner().term());
  proto::StreamRecord& record = *request.add_records();
  record.mutable_ticket()->set_stream_id(std::to_underlying(GetRevocationId(0, "customer")));
  record.set_is_revoked(true);
  SetUpdateTime(client_process.loop().GetWallTime(), record);
  record.set_link_revocation_unix_ms(record.update_unix_ms());
  for (const auto& slot : configs[0].slots()) {
    ASSERT_TRUE(world.Await<proto::Empty>(
        [&](auto done) { headends[0]->rpc_client->Call<proto::Empty>(slot.internal_address(), request, 1s, done); }));
  }
  SetOwner(0, 0);
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
  EXPECT_EQ(AdmitWithLink(link).error().code, ErrorCode::kPermissionDenied);
  const proto::LinkClaims later_link = SignLink();
  EXPECT_EQ(CheckLink(later_link), ErrorCode{});
  ASSERT_TRUE(RevokeAccount());
  EXPECT_EQ(CheckLink(later_link), ErrorCode::kPermissionDenied);
}

TEST_F(AccountInGroupsOfThreeTest, ARevocationOnNodesThatHaveNotCaughtUpTakesEffectAndFails) {
  const proto::LinkClaims link = SignLink();
  nodes[0][1].reset();
  RestartNodes(0b101);
  EXPECT_EQ(RevokeLink(link).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(SendRequest({.target = "/v1/accounts/customer/positions"}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(AdmitWithLink(link).error().code, ErrorCode::kPermissionDenied);
  nodes[0][1].emplace(world, keys, configs[0], 1);
  world.RunFor(2s);
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
}

class AccountInGroupsOfFourTest : public AccountTest {
 protected:
  AccountInGroupsOfFourTest() { group_size = 4; }
};

TEST_F(AccountInGroupsOfFourTest, LinksWorkAfterAPowerLossWithOneNodeDead) {
  const proto::LinkClaims link = SignLink();
  RemoveGroup(1);
  nodes[0][1].reset();
  RestartNodes(0b1101);
  EXPECT_EQ(CheckLink(link), ErrorCode{});
  ASSERT_TRUE(RevokeAccount());
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(AdmitWithLink(SignLink()));
}

TEST_F(AccountTest, NoAdmissionEscapesAConcurrentRevocation) {
  for (Duration delay{}; delay < 10ms; delay += 200us) {
    const proto::LinkClaims link = SignLink();
    client->Call({"DELETE", "/v1/accounts/customer/streams"}, [](const ApiResult& result) { EXPECT_TRUE(result); });
    world.RunFor(delay);
    const Result<Admission> admission = AdmitWithLink(link);
    world.RunFor(1s);
    ASSERT_FALSE(admission && AttachViewer(*admission)) << "after " << delay.count() << " us";
  }
}

TEST_F(AccountTest, ARevocationCoversStoppedStreamsAndNoLaterOnesWhateverTheClocks) {
  for (const Duration skew : {Duration(1h), Duration(-1h), Duration(1h)}) {
    headends[1]->process.loop().ShiftWallClock(skew);
    const proto::LinkClaims link = SignLink();
    EXPECT_EQ(CheckLink(link), ErrorCode{});
    const AdmissionRequest request{.title = "film", .account = "customer"};
    const Admission admission = world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); }).value();
    ReportPosition(admission, {.is_closed = true});
    world.RunFor(2min);
    EXPECT_EQ(GetState(admission), "stopped");

    headends[1]->process.loop().ShiftWallClock(-skew);
    EXPECT_TRUE(RevokeAccount().value().dump().contains(FormatId(admission.stream_id)));
    EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
    EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kPermissionDenied);
  }
}

TEST_F(AccountTest, ARepeatedRevocationWithTheSameTimeSparesLaterLinks) {
  const Json time = SendRequest({.target = "/v1/accounts/customer/revocation-time"}).value();
  const std::string query = "?revocation_unix_ms=" + time.at("revocation_unix_ms").dump();
  const Admission earlier = StartViewer(0);
  ASSERT_TRUE(RevokeAccount(query));
  const Admission later = StartViewer(0);
  ASSERT_TRUE(RevokeAccount(query));
  EXPECT_EQ(GetState(earlier), "revoked");
  EXPECT_EQ(GetState(later), "playing");
}

TEST_F(AccountTest, AFailedRevocationReachesAGroupThatReturns) {
  SetServingGroup(1);
  const Admission admission = StartViewer(0);
  world.GetHost("headend-1").blocked_destinations = {"node-1-0", "node-1-1", "node-1-2"};
  EXPECT_FALSE(RevokeAccount());
  world.GetHost("headend-1").blocked_destinations.clear();
  world.RunFor(15s);
  EXPECT_EQ(nodes[1][7]->evictions[admission.stream_id], ErrorCode::kPermissionDenied);
}

TEST_F(AccountTest, TheLinksThatStartedAndThatLastResumedAStreamEachRevokeIt) {
  for (const size_t revoked_index : {0, 1, 2}) {
    const std::array links{SignLink(), SignLink(), SignLink()};
    const Admission admission = AdmitWithLink(links[0]).value();
    ASSERT_TRUE(ResumeWithLink(admission, links[1]));
    const Admission resumed = ResumeWithLink(admission, links[2]).value();
    ASSERT_TRUE(RevokeLink(links[revoked_index]));
    EXPECT_EQ(ResumeWithLink(admission, links[revoked_index]).error().code, ErrorCode::kPermissionDenied);
    EXPECT_EQ(AttachViewer(resumed).has_value(), revoked_index == 1);
  }
}

TEST_F(AccountTest, TheLimitHoldsAfterALongOutageAndAChangeOfOwner) {
  SetServingGroup(1);
  const Admission first = StartViewer(1);
  SetGroupPaused(1, true);
  SetServingGroup(0);
  const Admission second = StartViewer(1);
  world.RunFor(1min);
  SetOwner(0, 1);
  world.RunFor(2min);
  SetGroupPaused(1, false);
  world.RunFor(15s);
  EXPECT_EQ(GetState(first), "revoked");
  EXPECT_EQ(GetState(second), "playing");
}

TEST_F(AccountTest, ADelayedAttemptOfAnAdmissionRevokesNoViewer) {
  const ApiRequest request{
      "POST",
      "/v1/streams",
      {{"title", "film"}, {"account", "customer"}, {"max_streams", 1}, {"admission_id", "0000000000000007"}}};
  ReportPosition({.ticket = SendRequest(request).value().at("ticket")}, {.is_closed = true});
  world.RunFor(2min);
  const Admission viewer = StartViewer(1);
  ASSERT_TRUE(SendRequest(request));
  world.RunFor(2s);
  EXPECT_EQ(GetState(viewer), "playing");
  EXPECT_EQ(SendRequest({.target = "/v1/accounts/customer/positions"}).value().at("streams").at(0).at("stream_id"),
            FormatId(viewer.stream_id));
}

TEST_F(AccountTest, ADelayedAttemptRevokesNoViewerWhileTheGroupOfItsSiblingIsUnavailable) {
  const ApiRequest request{
      "POST",
      "/v1/streams",
      {{"title", "film"}, {"account", "customer"}, {"max_streams", 1}, {"admission_id", "0000000000000007"}}};
  SetServingGroup(1);
  ReportPosition({.ticket = SendRequest(request).value().at("ticket")}, {.is_closed = true});
  world.RunFor(2min);
  SetServingGroup(0);
  const Admission viewer = StartViewer(1);
  SetGroupPaused(1, true);
  ASSERT_TRUE(SendRequest(request));
  world.RunFor(20s);
  EXPECT_EQ(GetState(viewer), "playing");
}

TEST_F(AccountTest, AnAdmissionOrResumeDisplacesAViewerAndItsPositionOnlyOnceItIsUsed) {
  for (const bool is_resume : {false, true}) {
    const Admission stopped = StartViewer(1);
    ReportPosition(stopped, {.is_closed = true});
    const Admission viewer = StartViewer(1);
    const Admission grant = (is_resume ? ResumeStream(stopped) : AdmitWithLink(SignLink(1))).value();
    world.RunFor(20s);
    EXPECT_EQ(GetState(viewer), "playing");
    EXPECT_EQ(FindListedPosition(), FormatId(viewer.stream_id));
    ReportPosition(grant, {});
    EXPECT_EQ(GetState(viewer), "revoked");
    EXPECT_EQ(FindListedPosition(), FormatId(grant.stream_id));
    ReportPosition(grant, {.is_closed = true});
  }
}

TEST_F(AccountTest, ARestartDisplacesAViewerOnlyOnceItIsUsed) {
  const Admission oldest = StartViewer(2);
  const Admission stopped = StartViewer(2);
  ReportPosition(stopped, {.is_closed = true});
  StartViewer(2);
  const Admission restarted = TakeOverStream(stopped).value();
  world.RunFor(20s);
  EXPECT_EQ(GetState(oldest), "playing");
  ReportPosition(restarted, {});
  EXPECT_EQ(GetState(oldest), "revoked");
}

TEST_F(AccountTest, ATakeoverThatHasFencedACloseCountsOnlyOnceItIsUsed) {
  const Admission oldest = StartViewer(2);
  // Its player has stopped on one gateway, and has abandoned the request for which another took the stream over.
  const Admission takeover = TakeOverStream(StartViewer(2)).value();
  StartViewer(2);
  world.RunFor(20s);
  EXPECT_EQ(GetState(oldest), "playing");
  ReportPosition(takeover, {});
  EXPECT_EQ(GetState(oldest), "revoked");
}

TEST_F(AccountTest, AnUnusedResumeKeepsItsStreamAheadOfEarlierOnesInThePositions) {
  ReportPosition(StartViewer(0), {.is_closed = true});
  const Admission later = StartViewer(0);
  ReportPosition(later, {.is_closed = true});
  ASSERT_TRUE(ResumeStream(later));
  EXPECT_EQ(FindListedPosition(), FormatId(later.stream_id));
}

TEST_F(AccountTest, TimesInAnotherUnitAreRefused) {
  const proto::LinkClaims link = SignLink();
  const Admission admission = StartViewer(0);
  const std::string path = "/v1/streams/" + FormatId(admission.stream_id);
  const int64_t now_ms = client_process.loop().GetWallTime().time_since_epoch() / 1ms;
  for (const int64_t time : {now_ms / 1000, now_ms * 1000, -now_ms}) {
    const std::vector<ApiRequest> requests{
        {"DELETE", fmt::format("/v1/accounts/customer/streams?revocation_unix_ms={}", time)},
        {"POST", "/v1/url-checks", {{"account", "customer"}, {"signed_unix_ms", time}}},
        {"POST", "/v1/url-checks", {{"account", "customer"}, {"expiry_unix_s", time * 1000}}},
        {"POST", "/v1/streams", {{"title", "film"}, {"account", "customer"}, {"link_signed_unix_ms", time}}},
        {"POST", "/v1/streams", {{"title", "film"}, {"age_ms", 5'000'000}}},
        {"POST", path + "/resume", {{"link_signed_unix_ms", time}}},
        {"POST",
         path + "/renew",
         {{"resume_epoch", ReadTicket(admission).resume_epoch()}, {"link_signed_unix_ms", time}}}};
    for (const ApiRequest& request : requests) {
      const Result<Json> response = SendRequest(request);
      EXPECT_TRUE(!response && response.error().code == ErrorCode::kInvalidArgument) << request.target << request.body;
    }
  }
  // No record of such a revocation would outlast the streams that it covers.
  EXPECT_FALSE(RevokeAccount(fmt::format("?revocation_unix_ms={}", now_ms - (std::chrono::days(40) / 1ms))));
  EXPECT_EQ(CheckLink(link), ErrorCode{});
}

TEST_F(AccountTest, TheLimitSparesTheLatestViewerWhateverTheClocks) {
  headends[0]->process.loop().ShiftWallClock(10min);
  world.RunFor(1s);
  const auto other_client =
      HeadendClient::Create(client_process.runtime(), {"headend-0:2"}, IssueToken(keys, Role::kBackend));
  const AdmissionRequest request{.title = "film", .account = "customer", .max_streams = 1};
  const auto older = world.Await<Admission>([&](auto done) { StreamApi(*other_client).AdmitStream(request, done); });
  SetServingGroup(1);
  const Admission newer = StartViewer(1);
  EXPECT_EQ(GetState(older.value()), "revoked");
  EXPECT_EQ(GetState(newer), "playing");
}

TEST_F(AccountTest, ANewFilmUnderADeletedNameInheritsNoPosition) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  ReportPosition(admission, {.media_time = 90s, .is_closed = true});
  proto::TitleInfo& version = *catalog.title.add_versions() = catalog.title.versions(0);
  version.set_version(2);
  catalog.title.set_current_version(2);
  for (auto& replica : *catalog.title.mutable_replicas()) replica.set_version(2);
  const auto count_positions = [this] {
    return SendRequest({.target = "/v1/accounts/customer/positions"}).value().at("streams").size();
  };
  EXPECT_EQ(count_positions(), 1);
  version.set_first_version(2);
  EXPECT_EQ(count_positions(), 0);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kNotFound);
}

TEST_F(AccountTest, APauseWithoutConnectionsEndsWithAnUnpauseThatNoPollHasSeen) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  ReportPosition(admission, {.generation = 1, .is_paused = true});  // A gateway's reports have a generation above 0.
  world.RunFor(5min);
  EXPECT_EQ(CountReservations(), 1);
  ReportPosition(admission, {.generation = 2});
  world.RunFor(35s);
  EXPECT_EQ(CountReservations(), 0);
}

TEST_F(AccountTest, ALimitRevokesAFinishedDownloadBeforeAnOlderStream) {
  const Admission oldest = StartViewer(3);
  const Admission finished = StartViewer(3);
  const Admission rewound = StartViewer(3);
  for (const Admission& admission : {finished, rewound}) ReportDownload(admission, proto::DOWNLOAD_STATE_FINISHED);
  ReportDownload(rewound, proto::DOWNLOAD_STATE_STARTED);
  RestartNodes(kAllSlots);
  world.RunFor(2s);
  StartViewer(3);
  EXPECT_EQ(GetState(finished), "revoked");
  EXPECT_EQ(GetState(oldest), "playing");
  StartViewer(3);
  EXPECT_EQ(GetState(oldest), "revoked");
  EXPECT_EQ(GetState(rewound), "playing");
}

TEST_F(AccountTest, ALateCheckKeepsTheNewestStreamEvenIfItsDownloadHasFinished) {
  const Admission older = StartViewer(1);
  ReportPosition(older, {.is_closed = true});
  const Admission newest = StartViewer(1);
  ReportDownload(newest, proto::DOWNLOAD_STATE_FINISHED);
  ASSERT_TRUE(RenewTicket(older));
  world.RunFor(2s);
  EXPECT_EQ(GetState(older), "revoked");
  EXPECT_EQ(GetState(newest), "playing");
}

TEST_F(AccountTest, OverlappingChecksRevokeOneStreamIfADownloadFinishesBetweenThem) {
  const auto other_client =
      HeadendClient::Create(client_process.runtime(), {"headend-0:2"}, IssueToken(keys, Role::kBackend));
  // The check is repeated 200 ms after the admission, and then finds the newest stream in use.
  for (Duration pause_delay = 198ms; pause_delay < 222ms; pause_delay += 250us) {
    SetServingGroup(0);
    const Admission oldest = StartViewer(2);
    const Admission finishing = StartViewer(2);
    SetServingGroup(1);
    const Admission newest = AdmitWithLink(SignLink(2)).value();
    nodes[1][7]->positions->RecordUse(AttachViewer(newest).value(), ReadTicket(newest));
    world.RunFor(pause_delay);
    headends[1]->process.SetPaused(true);  // In its check, which selects the oldest stream.
    ReportDownload(finishing, proto::DOWNLOAD_STATE_FINISHED);
    StreamApi(*other_client).RenewStream(finishing.stream_id, ReadTicket(finishing).resume_epoch(), false, [](auto) {});
    world.RunFor(100ms);
    headends[1]->process.SetPaused(false);
    world.RunFor(1s);
    ASSERT_EQ(SendRequest({.target = "/v1/accounts/customer/streams"}).value().at("streams").size(), 2)
        << "after a pause at " << pause_delay.count() << " us";
    for (const Admission& admission : {oldest, finishing, newest})
      ASSERT_TRUE(world.Await([&](auto done) { api.RevokeStream(admission.stream_id, done); }));
  }
}

TEST_F(AccountTest, ADownloadStateOutlastsTakeoversButNoResumeOrRelease) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  ReportDownload(admission, proto::DOWNLOAD_STATE_FINISHED);
  EXPECT_EQ(TakeOverStream(admission).value().download_state, proto::DOWNLOAD_STATE_FINISHED);
  world.RunFor(40s);
  EXPECT_EQ(CountReservations(), 0);
  const Admission readmitted = TakeOverStream(admission).value();
  EXPECT_EQ(readmitted.download_state, proto::DOWNLOAD_STATE_NONE);
  ReportDownload(readmitted, proto::DOWNLOAD_STATE_FINISHED);
  EXPECT_EQ(ResumeStream(admission).value().download_state, proto::DOWNLOAD_STATE_NONE);
}

TEST_F(AccountTest, ARenewalThatOnlyStopsCountsTowardNoLimit) {
  const Admission oldest = StartViewer(2);
  const Admission finished = AdmitWithLink(SignLink(2)).value();
  ReportPosition(finished, {.is_closed = true});
  StartViewer(2);
  const uint64_t epoch = ReadTicket(finished).resume_epoch();
  ASSERT_TRUE(world.Await<Admission>(
      [&](auto done) { api.TakeOverStream(finished.stream_id, epoch, {.is_stopping = true}, done); }));
  world.RunFor(2s);
  EXPECT_EQ(GetState(oldest), "playing");
  ReportPosition(RenewTicket(finished).value(), {});
  world.RunFor(2s);
  EXPECT_EQ(GetState(oldest), "revoked");
}

}  // namespace
}  // namespace stripecast
