#include "headend/accounts/account_test_fixture.h"
#include "headend/catalog/title_rights.h"

namespace stripecast {
namespace {

class RightsTest : public AccountTest {
 protected:
  int64_t GetUnixTime() { return client_process.loop().GetWallTime().time_since_epoch() / 1s; }
  Result<Admission> AdmitDownload() {
    const proto::LinkClaims link = SignLink();
    const AdmissionRequest request{.title = "film",
                                   .account = link.account(),
                                   .adaptivity = {.is_download = true},
                                   .link_id = link.link_id(),
                                   .link_signed_unix_ms = link.signed_unix_ms()};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  Result<Admission> AdmitRental(int64_t end_unix_s, uint32_t max_streams = 0) {
    const AdmissionRequest request{
        .title = "film", .account = "customer", .max_streams = max_streams, .end_unix_s = end_unix_s};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  void RevokeTitle() { catalog.title.mutable_rights()->set_revocation_epoch(MakeRevocationEpoch(++last_command)); }

  // Head-end 1, which takes the client's requests and owns group 1, no longer follows `catalog`.
  void FreezeClientCatalog() {
    frozen_catalog.title = catalog.title;
    headends[1].emplace(world, "headend-1", keys, frozen_catalog, database);
    headends[1]->InstallConfig(configs[0]);
    SetOwner(1, 1);
  }
  // The owner of group 0 no longer reaches its last node, which still reaches its peers.
  void CutOffLastNode() { headends[0]->groups[0].config.mutable_slots(7)->set_internal_address("nowhere:1"); }
  bool IsServedByLastNode(const Admission& admission) {
    return nodes[0][7]->positions->CheckUnitFence(ReadTicket(admission)).has_value();
  }
  void TearDown() override { headends[1].reset(); }

  TestCatalog frozen_catalog;
  uint64_t last_command = 0;
};

TEST_F(RightsTest, ATicketExpiresWithTheWindowAndARenewalFollowsItsExtension) {
  const int64_t until_unix_s = GetUnixTime() + 10;
  catalog.title.mutable_rights()->set_available_until_unix_s(until_unix_s);
  const Admission admission = AdmitStream().value();
  EXPECT_EQ(ReadTicket(admission).expiry_unix_s(), until_unix_s);
  EXPECT_TRUE(ReadTicket(admission).has_hard_expiry());
  AttachViewer(admission).value();
  world.RunFor(12s);
  EXPECT_EQ(CountReservations(), 0);
  EXPECT_EQ(RenewTicket(admission).error().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(AdmitStream("key").error().code, ErrorCode::kPermissionDenied);
  catalog.title.mutable_rights()->set_available_until_unix_s(until_unix_s + (2 * kTicketLifetime / 1s));
  EXPECT_FALSE(ReadTicket(RenewTicket(admission).value()).has_hard_expiry());
}

TEST_F(RightsTest, NoAdmissionEscapesARevocationWhoseRequestMissesTheOwner) {
  for (Duration delay{}; delay < 10ms; delay += 500us) {
    const auto timer = client_process.loop().CreateTimer([this] {
      catalog.title.mutable_rights()->set_revocation_epoch(client_process.loop().GetWallTime().time_since_epoch() /
                                                           1us);
    });
    timer->StartAfter(delay);
    const Result<Admission> admission = AdmitStream();
    if (admission) AttachViewer(*admission).value();
    world.RunFor(2s);
    const bool is_revoked = !admission || GetState(*admission) == "revoked";
    EXPECT_EQ(CountReservations(), is_revoked ? 0 : 1) << delay.count();
    if (!is_revoked) ReportPosition(*admission, {.is_closed = true});
    world.RunFor(2s);
  }
}

TEST_F(RightsTest, AResumeDoesNotExemptAStreamFromARevocationThatItsOwnerReadsLater) {
  const Admission admission = AdmitStream().value();
  const uint64_t epoch = client_process.loop().GetWallTime().time_since_epoch() / 1us;
  world.RunFor(1s);
  const Admission resumed = ResumeStream(admission).value();
  AttachViewer(resumed).value();
  catalog.title.mutable_rights()->set_revocation_epoch(epoch);
  world.RunFor(2s);
  EXPECT_EQ(GetState(resumed), "revoked");
  EXPECT_EQ(CountReservations(), 0);
}

TEST_F(RightsTest, ARevocationHoldsForAStreamWhoseOwnerHasAnOutdatedCatalog) {
  SetServingGroup(1);
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  SetServingGroup(0);
  FreezeClientCatalog();
  RevokeTitle();
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kPermissionDenied);
  const Admission later_admission = AdmitStream().value();
  AttachViewer(later_admission).value();
  world.RunFor(2s);
  EXPECT_EQ(CountReservations(), 1);
}

TEST_F(RightsTest, ARevocationCoversExactlyTheEarlierStreamsWhateverTheClocksSay) {
  headends[1]->process.loop().ShiftWallClock(5min);
  for (int round = 0; round < 2; ++round) {
    const Admission earlier_admission = AdmitStream().value();
    RevokeTitle();
    const Admission later_admission = AdmitStream().value();
    EXPECT_EQ(GetState(earlier_admission), "revoked");
    EXPECT_EQ(GetState(later_admission), "playing");
  }
}

TEST_F(RightsTest, ATicketHasTheWindowThatItsGroupsOwnerHasRead) {
  FreezeClientCatalog();
  proto::TitleRights& rights = *catalog.title.mutable_rights();
  const int64_t until_unix_s = GetUnixTime() + 100;
  rights.set_available_until_unix_s(until_unix_s);
  rights.set_command(1);
  const Admission admission = AdmitStream().value();
  for (const proto::Ticket& ticket :
       {ReadTicket(admission), ReadTicket(RenewTicket(admission).value()), ReadTicket(AdmitStream("key").value())}) {
    EXPECT_EQ(ticket.expiry_unix_s(), until_unix_s);
    EXPECT_TRUE(ticket.has_hard_expiry());
  }

  frozen_catalog.title = catalog.title;
  rights.clear_available_until_unix_s();
  rights.set_command(2);
  EXPECT_FALSE(ReadTicket(AdmitStream().value()).has_hard_expiry());
}

TEST_F(RightsTest, AResumeKeepsTheEndUnlessItSetsAnother) {
  const int64_t end_unix_s = GetUnixTime() + 10;
  const Admission rental = AdmitRental(end_unix_s).value();
  EXPECT_EQ(ReadTicket(ResumeStream(rental).value()).expiry_unix_s(), end_unix_s);
  world.RunFor(11s);
  EXPECT_EQ(ResumeStream(rental).error().code, ErrorCode::kPermissionDenied);
  ApiRequest request = MakeResumeRequest(rental);
  request.body = {{"end_unix_s", 0}};
  const std::string ticket = SendRequest(request).value().at("ticket");
  EXPECT_FALSE(ReadUnverifiedTicket(ticket)->has_hard_expiry());
}

TEST_F(RightsTest, AViewersEndFreesItsReservationAndKeepsItsPosition) {
  const Admission rental = AdmitRental(GetUnixTime() + 5).value();
  AttachAndReport(rental, {.sequence = 1, .media_time = 40s, .is_paused = true});
  ReportPosition(rental, {.media_time = 40s, .is_paused = true});
  world.RunFor(7s);
  EXPECT_EQ(CountReservations(), 0);
  EXPECT_EQ(GetState(rental), "stopped");
  EXPECT_EQ(LookUpStream(rental).value().position_s(), 40);
}

TEST_F(RightsTest, AStreamDisplacesNoViewerBetweenItsEndAndItsRelease) {
  const Admission television = StartViewer(/*max_streams=*/2);
  const Admission rental = AdmitRental(GetUnixTime() + 10, /*max_streams=*/2).value();
  ReportPosition(rental, {});
  AttachViewer(rental).value();
  world.RunFor(WallTime(ReadTicket(rental).end_unix_s() * 1s) - client_process.loop().GetWallTime());
  const Admission phone = AdmitWithLink(SignLink(/*max_streams=*/2)).value();
  ReportPosition(phone, {});
  world.RunFor(2s);
  EXPECT_EQ(GetState(television), "playing");
}

TEST_F(RightsTest, ARenewalNeedsAnEpochOfTheCurrentViewer) {
  const Admission evicted = AdmitStream().value();
  world.RunFor(1s);
  const uint64_t current_epoch = ReadTicket(ResumeStream(evicted).value()).resume_epoch();
  const auto renew_stream = [&](uint64_t epoch) {
    return world.Await<Admission>([&](auto done) { api.RenewActiveStream(evicted.stream_id, epoch, done); });
  };
  for (const uint64_t epoch : {ReadTicket(evicted).resume_epoch() + 1, current_epoch + 1, uint64_t{1} << 53}) {
    const Result<Admission> renewed = renew_stream(epoch);
    EXPECT_TRUE(!renewed && renewed.error().code == ErrorCode::kPermissionDenied) << epoch;
  }
  EXPECT_TRUE(renew_stream(current_epoch));
}

TEST_F(RightsTest, ANodeThatHasMissedAReleaseLearnsItFromItsPeers) {
  const Admission admission = AdmitStream().value();
  CutOffLastNode();
  catalog.title.mutable_rights()->set_available_until_unix_s(GetUnixTime());
  world.RunFor(3s);
  EXPECT_FALSE(IsServedByLastNode(admission));
}

TEST_F(RightsTest, ANodeThatHasMissedAResumeLearnsItFromItsPeers) {
  const Admission evicted = AdmitStream().value();
  CutOffLastNode();
  const Admission resumed = ResumeStream(evicted).value();
  AttachViewer(resumed).value();
  world.RunFor(2s);
  EXPECT_FALSE(IsServedByLastNode(evicted));
  EXPECT_TRUE(IsServedByLastNode(resumed));
}

TEST_F(RightsTest, ARevocationJustAfterAClosedWindowHoldsAtANodeThatHasMissedTheRelease) {
  const Admission admission = AdmitStream().value();
  CutOffLastNode();
  const auto enforce_rights = [this] {
    const Task<> task = headends[0]->streams->EnforceRights(catalog.title);
    while (!task.IsDone()) world.RunFor(1ms);
  };
  catalog.title.mutable_rights()->set_available_until_unix_s(GetUnixTime());
  enforce_rights();
  RevokeTitle();
  enforce_rights();
  const Result<> checked = nodes[0][7]->positions->CheckUnitFence(ReadTicket(admission));
  EXPECT_TRUE(!checked && checked.error().code == ErrorCode::kPermissionDenied);
}

TEST_F(RightsTest, AStartDuringARestartWithEarlierClocksDisplacesTheOlderStream) {
  for (auto& headend : headends) headend->process.loop().ShiftWallClock(10min);
  world.RunFor(2s);
  const Admission older = StartViewer(/*max_streams=*/1);
  world.RunFor(2s);
  for (auto& headend : headends) headend.reset();
  headends[0].emplace(world, "headend-0", keys, catalog, database);
  SetOwner(0, 0, /*informs_other=*/false);
  SetOwner(1, 0, /*informs_other=*/false);
  // The request reaches head-end 1 before its first exchange of readings.
  world.RunFor(100ms);
  headends[1].emplace(world, "headend-1", keys, catalog, database);
  for (GroupIndex group = 0; group < headends.size(); ++group) headends[1]->InstallConfig(configs[group]);
  const auto new_client =
      HeadendClient::Create(client_process.runtime(), {"headend-1:2"}, IssueToken(keys, Role::kBackend));
  const AdmissionRequest request{.title = "film", .account = "customer", .max_streams = 1};
  const Admission newer =
      world.Await<Admission>([&](auto done) { StreamApi(*new_client).AdmitStream(request, done); }).value();
  ReportPosition(newer, {});
  world.RunFor(2s);
  EXPECT_EQ(GetState(older), "revoked");
  EXPECT_EQ(GetState(newer), "playing");
}

TEST_F(RightsTest, AStreamWithoutAPositionDoesNotHideASavedOne) {
  const Admission saved = StartViewer(/*max_streams=*/0);
  ReportPosition(saved, {.media_time = 40s, .is_closed = true});
  const Admission later = AdmitWithLink(SignLink()).value();
  ReportDownload(later, proto::DOWNLOAD_STATE_STARTED);
  EXPECT_EQ(FindListedPosition(), FormatId(saved.stream_id));
  ReportPosition(later, {.generation = 1, .media_time = 0s});
  EXPECT_EQ(FindListedPosition(), FormatId(later.stream_id));
}

TEST_F(RightsTest, ARequestedStartAtZeroIsAPosition) {
  ReportPosition(StartViewer(/*max_streams=*/0), {.media_time = 40s, .is_closed = true});
  const AdmissionRequest request{.title = "film", .account = "customer", .has_start_position = true};
  const Admission later = world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); }).value();
  ReportDownload(later, proto::DOWNLOAD_STATE_STARTED);
  EXPECT_EQ(FindListedPosition(), FormatId(later.stream_id));
}

TEST_F(RightsTest, AReleaseThatNoNodeHasStoredIsRepeated) {
  const Admission rental = AdmitRental(GetUnixTime() + 5).value();
  while (CountReservations() != 0) world.RunFor(100us);
  RestartNodes(kAllSlots);
  world.RunFor(10s);
  EXPECT_EQ(GetState(rental), "stopped");
}

TEST_F(RightsTest, ADownloadTakesNoCapacityUntilAViewerResumesIt) {
  const size_t capacity = FillGroup();
  const Admission download = AdmitDownload().value();
  EXPECT_EQ(CountReservations(), capacity + 1);
  EXPECT_EQ(ResumeWithLink(download, SignLink()).error().code, ErrorCode::kResourceExhausted);
}

TEST_F(RightsTest, DownloadsLeaveTheWholeCapacityToViewers) {
  const double idle_utilization = headends[0]->get_status(0).utilization();
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(AdmitDownload());
  EXPECT_EQ(headends[0]->get_status(0).utilization(), idle_utilization);
}

}  // namespace
}  // namespace stripecast
