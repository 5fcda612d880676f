#include "headend/accounts/account_test_fixture.h"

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
