#include "headend/viewing/viewing_report.h"

#include "headend/accounts/account_test_fixture.h"
#include "protocol/key_range.h"
#include "protocol/viewing_meter.h"

namespace stripecast {
namespace {

using Sample = proto::ViewingSample;

constexpr WallTime kFebruary(std::chrono::sys_days(std::chrono::year(2027) / 2 / 1));

TEST(ViewingReportTest, ARangeHasOnlyDaysWhoseRecordsAreComplete) {
  EXPECT_EQ(ParseDayRange("", "", kFebruary + 23h).value().from, absl::CivilDay(2027, 1, 1));
  for (const auto& [from, to] : {std::pair("2026-12-31", ""), std::pair("2027-01-32", ""), std::pair("2027-1-5", ""),
                                 std::pair("2027-01-05", "2027-01-04"), std::pair("", "yesterday")}) {
    EXPECT_EQ(ParseDayRange(from, to, kFebruary).error().code, ErrorCode::kInvalidArgument) << from << to;
  }
}

TEST(ViewingReportTest, AStreamCountsInThePeriodOfItsStartAndEachSecondInItsOwn) {
  proto::StreamRecord record;
  for (Duration time{}; time <= 10s; time += 1s)
    AddViewingSample(MakeViewingSample(Sample::PLAYING, kFebruary - 5s + time, time), 0s, record);
  ViewingTotals totals(ParseDayRange("2027-01-15", "", kFebruary).value(), ViewingTotals::Period::kMonth, kFebruary);
  totals.AddStream(record);
  Json rows = Json::array();
  totals.VisitRows({{TitleId{}, "film"}}, [&rows](const Json& row) {
    rows.push_back({row.at("from"), row.at("to"), row.at("stream_count"), row.at("watched_s")});
  });
  EXPECT_EQ(rows.dump(), R"([["2027-01-15","2027-01-31",1,4.0],["2027-02-01","2027-02-01",0,6.0]])");
  EXPECT_EQ(DescribeViewing(record, ParseDayRange("2027-02-01", "", kFebruary).value(), kFebruary)->at("watched_s"), 6);
  EXPECT_FALSE(DescribeViewing(record, ParseDayRange("", "2027-01-30", kFebruary).value(), kFebruary));
}

class ViewingRoutesTest : public AccountTest {
 protected:
  void AddThirdGroup() {
    AddGroup(2);
    SetServingGroup(0);
    SetOwner(2, 1);
    world.RunFor(10s);
  }
  void StopGroup(GroupIndex group) {
    for (auto& node : nodes[group]) node.reset();
    for (auto& headend : headends) headend->groups.at(group).unreachable_slots = kAllSlots;
  }
  // Reports twice a second to half of the nodes in turn.
  void Play(const Admission& admission, Duration duration, bool is_closed) {
    const WallTime start_time = client_process.loop().GetWallTime();
    for (Duration offset{}; offset <= duration; offset += 500ms) {
      const Duration position = admission.start_time + offset;
      const auto kind = offset == 0s ? Sample::SEEKING : Sample::PLAYING;
      const bool is_edge = offset <= 500ms || offset == duration;
      ReportPosition(admission,
                     {.media_time = position,
                      .is_closed = is_closed && offset == duration,
                      .sample = MakeViewingSample(kind, start_time + offset, position)},
                     is_edge ? kAllSlots : 0x0F << (offset / 500ms % 2 * 4));
    }
  }
  Json ListViewings() { return SendRequest({.target = "/v1/viewings"}).value().at("viewings"); }
  Json GetTotal() { return SendRequest({.target = "/v1/viewing-totals"}).value().at("totals").at(0); }
};

TEST_F(ViewingRoutesTest, AReportOnOneAccountHasOnlyItsStreams) {
  Play(AdmitWithLink(SignLink()).value(), 2s, /*is_closed=*/true);
  for (const auto& [account, expected_count] : {std::pair("customer", 1), std::pair("other", 0)}) {
    const Json page = SendRequest({.target = fmt::format("/v1/viewings?account={}", account)}).value();
    EXPECT_EQ(page.at("viewings").size(), expected_count);
    EXPECT_EQ(page.at("next_after"), "");
  }
}

TEST_F(ViewingRoutesTest, ExcessReportsAreRefusedWhileEarlierOnesWait) {
  constexpr size_t kReportCount = 100;
  SetGroupPaused(0, true);
  SetGroupPaused(1, true);
  const auto http_client = HttpClient::Create(client_process.runtime());
  HttpRequest request{.method = "GET", .target = "/v1/viewing-totals"};
  request.headers["authorization"] = "Bearer " + IssueToken(keys, Role::kBackend);
  size_t refused_count = 0;
  for (size_t index = 0; index < kReportCount; ++index) {
    http_client->Send("headend-1:2", request, 10s, [&](const Result<HttpResponse>& response) {
      refused_count += response && AsText(response->body.span()).contains("viewing reports in progress") ? 1 : 0;
    });
  }
  world.RunFor(1s);
  EXPECT_EQ(refused_count, kReportCount - 64);
}

TEST_F(ViewingRoutesTest, AStreamCountsOnceThroughAPowerLossAResumeInAnotherGroupAndItsArchiving) {
  const Admission first = AdmitWithLink(SignLink()).value();
  Play(first, 10s, /*is_closed=*/false);
  EXPECT_EQ(GetTotal().at("watched_s"), 10);
  RestartNodes(kAllSlots);
  world.RunFor(60s);
  SetServingGroup(1);
  const Admission second = ResumeStream(first).value();
  ASSERT_EQ(ReadTicket(second).group(), 1);
  Play(second, 5s, /*is_closed=*/true);
  for (const Duration delay : {0s, 120s}) {
    world.RunFor(delay);
    const Json viewings = ListViewings();
    ASSERT_EQ(viewings.size(), 1);
    EXPECT_EQ(viewings[0].at("stream_id"), FormatId(first.stream_id));
    EXPECT_EQ(viewings[0].at("account"), "customer");
    EXPECT_EQ(viewings[0].at("source"), "reported");
    EXPECT_EQ(viewings[0].at("watched_s"), 15);
    EXPECT_EQ(GetTotal().at("stream_count"), 1);
  }
  EXPECT_TRUE(SendRequest({.target = "/v1/viewings?account=other"}).value().at("viewings").empty());
}

// The node learns each ticket from the viewer, without the position and the time at which that viewer began.
TEST_F(ViewingRoutesTest, ANodeThatHasMissedAGrantAddsNoTime) {
  SimulatedProcess& process = nodes[0][7]->process;
  const auto play_without_grant = [&](const auto& request_grant) {
    process.SetPaused(true);
    const Admission admission = request_grant().value();
    const WallTime now = client_process.loop().GetWallTime();
    ReportPosition(
        admission,
        {.media_time = admission.start_time, .sample = MakeViewingSample(Sample::PLAYING, now, admission.start_time)},
        GetSlotBit(7));
    process.SetPaused(false);
    Play(admission, 3s, /*is_closed=*/false);
    return admission;
  };
  const Admission first = play_without_grant([this] { return AdmitStream(); });
  EXPECT_EQ(GetTotal().at("watched_s"), 3);
  ReportPosition(first, {.generation = 1, .media_time = first.start_time});
  world.RunFor(20s);
  play_without_grant([&] { return ResumeStream(first); });
  EXPECT_EQ(GetTotal().at("watched_s"), 6);
}

TEST_F(ViewingRoutesTest, TheLossOfOneOfThreeGroupsMarksItsPlayingStreamsAsStale) {
  AddThirdGroup();
  for (int index = 0; index < 8; ++index) Play(AdmitStream().value(), 2s, /*is_closed=*/true);
  const Admission playing = AdmitStream().value();
  AttachViewer(playing).value();
  Play(playing, 40s, /*is_closed=*/false);
  EXPECT_EQ(GetTotal().at("watched_s"), 56);
  StopGroup(0);
  const Json total = GetTotal();
  EXPECT_EQ(total.at("stream_count"), 9);
  EXPECT_TRUE(total.at("is_stale"));
  EXPECT_GE(total.at("watched_s"), 16 + 25);
  StopGroup(1);
  EXPECT_EQ(SendRequest({.target = "/v1/viewing-totals"}).error().code, ErrorCode::kUnavailable);
}

TEST_F(ViewingRoutesTest, AStreamThatLeavesALostGroupBeforeItsFirstCopyKeepsItsTime) {
  AddThirdGroup();
  const Admission admission = AdmitStream().value();
  AttachViewer(admission).value();
  world.RunFor(14s);  // The viewer's reports of this time are lost with the group.
  StopGroup(0);
  SetServingGroup(1);
  const Duration position = admission.start_time + 14s;
  const Json renewal = {{"resume_epoch", ReadTicket(admission).resume_epoch()}, {"position_s", ToSeconds(position)}};
  const Json grant =
      SendRequest({"POST", fmt::format("/v1/streams/{}/renew", FormatId(admission.stream_id)), renewal}).value();
  const WallTime now = client_process.loop().GetWallTime();
  ReportPosition({.ticket = grant.at("ticket")},
                 {.media_time = position, .sample = MakeViewingSample(Sample::PLAYING, now, position + 1s)});
  EXPECT_EQ(GetTotal().at("watched_s"), 15);
}

TEST_F(ViewingRoutesTest, APageStartsAtItsCursor) {
  std::set<std::string> ids;
  for (int index = 0; index < 12; ++index) {
    const Admission admission = AdmitStream().value();
    Play(admission, 1s, /*is_closed=*/true);
    if (GetKeyCursor(admission.stream_id) >= 2'000'000'000) ids.insert(FormatId(admission.stream_id));
  }
  const Json page = SendRequest({.target = "/v1/viewings?after=2000000000"}).value();
  std::set<std::string> listed_ids;
  for (const Json& row : page.at("viewings")) listed_ids.insert(row.at("stream_id").get<std::string>());
  EXPECT_EQ(listed_ids, ids);
  EXPECT_EQ(SendRequest({.target = "/v1/viewings?after=4294967296"}).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace stripecast
