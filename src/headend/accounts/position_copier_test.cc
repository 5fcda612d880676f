// What a shard knows about a stream once the stream's own group is lost.

#include "headend/accounts/shard_test_fixture.h"

namespace stripecast {
namespace {

class ShardCopyTest : public ShardTest {
 protected:
  // Unlike a paused node, a restarted one does not get the requests of its outage.
  void RestartGroup(GroupIndex group) {
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
      nodes[group][slot].reset();
      nodes[group][slot].emplace(world, keys, configs[group], slot);
    }
    SetGroupDown(group, false);
  }
  // Starts head-end 0 without its memory, as the owner of its groups.
  void RestartOwner() {
    const std::map<GroupIndex, GroupView> groups = headends[1]->groups;
    headends[0].reset();
    headends[0].emplace(world, "headend-0", keys, catalog, database);
    headends[0]->removed_groups = headends[1]->removed_groups;
    headends[0]->groups = groups;
    for (const auto& [group, view] : groups) {
      headends[0]->groups[group].is_owned = false;
      if (view.is_owned) continue;
      SetOwner(group, 0);
      for (auto& headend : headends) headend->groups[group].unreachable_slots = view.unreachable_slots;
    }
  }
  // Stores a numbered report as a gateway does.
  void ReportAsPlayer(const Admission& admission, PositionReport report) {
    const proto::Ticket ticket = ReadTicket(admission);
    report.version = GetReportVersion(ticket.resume_epoch(), ++last_sequence);
    for (auto& node : nodes[ticket.group()]) node->positions->RecordPlayerReport(ticket, report, [](const auto&) {});
  }
  Result<> RevokeStream(const Admission& admission) {
    return world.Await([&](auto done) { api.RevokeStream(admission.stream_id, done); });
  }
  // Unlike ResumeStream, it sends one request.
  ErrorCode TryResume(const Admission& admission) {
    const auto grant = SendRequest({"POST", fmt::format("/v1/streams/{}/resume", FormatId(admission.stream_id))});
    return grant ? ErrorCode{} : grant.error().code;
  }
  void AbandonGroup(GroupIndex group) {
    for (auto& headend : headends) {
      proto::GroupEntry& entry = *headend->stamp.add_groups();
      entry.set_group(group);
      entry.set_is_removed(true);
      entry.set_is_abandoned(true);
    }
    RemoveGroup(group);
    world.RunFor(5s);
  }
};

TEST_F(ShardCopyTest, TheNextOwnerCopiesAStopThatHadNone) {
  const Admission admission = AdmitForAccount("customer").value();
  headends[0]->process.Kill();
  ReportPosition(admission, {.media_time = 50s, .is_closed = true});
  world.RunFor(3min);  // The nodes have archived their idle records.
  RestartOwner();
  world.RunFor(2s);
  SetServingGroup(1);
  AbandonGroup(0);
  ExpectPosition("customer", 50s);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 50s);
}

TEST_F(ShardCopyTest, AStopAndASeekAreCopiedAfterALongOutageOfTheirShard) {
  const Admission stopped = AdmitForAccount("stopped").value();
  const Admission playing = AdmitForAccount("playing").value();
  AttachAndReport(playing, {});
  for (const GroupIndex group : {1, 2}) SetGroupDown(group, true);
  ReportPosition(stopped, {.media_time = 50s, .is_closed = true});
  ReportPosition(playing, {.generation = 1, .media_time = 20s});
  world.RunFor(365s);  // Between two periodic copies.
  for (const GroupIndex group : {1, 2}) RestartGroup(group);
  world.RunFor(5s);
  SetGroupDown(0, true);
  ExpectPosition("stopped", 50s);
  ExpectPosition("playing", 20s, /*is_stale=*/true);
}

TEST_F(ShardCopyTest, ACopiedStopLeavesTheNodesMemory) {
  const Admission admission = WatchAndStop("customer", 90s);
  world.RunFor(3min);
  for (auto& node : nodes[0]) EXPECT_EQ(node->positions->FindRecord(admission.stream_id), nullptr);
}

// The parameter is whether the player is paused before and after its seek.
class SeekCopyTest : public ShardCopyTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Pause, SeekCopyTest, testing::Bool());

TEST_P(SeekCopyTest, APlayersSeekIsCopiedWithinTwoSeconds) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  AttachViewer(admission).value();
  ReportAsPlayer(admission, {.media_time = 500s, .is_paused = GetParam()});
  world.RunFor(32s);
  ReportAsPlayer(admission, {.media_time = 20s, .is_paused = GetParam()});
  world.RunFor(2s);
  SetGroupDown(0, true);
  ExpectPosition("customer", 20s, /*is_stale=*/true);
}

TEST_F(ShardCopyTest, APausedViewersSeekIsCopiedWithinTwoSeconds) {
  const Admission admission = AdmitForAccount("customer").value();
  AttachAndReport(admission, {.is_paused = true});
  ReportPosition(admission, {.generation = 1, .media_time = 500s, .is_paused = true});
  world.RunFor(32s);
  ReportPosition(admission, {.generation = 2, .media_time = 20s, .is_paused = true});
  world.RunFor(1500ms);
  SetGroupDown(0, true);
  ExpectPosition("customer", 20s, /*is_stale=*/true);
}

TEST_F(ShardCopyTest, AHolderThatHasMissedAStopDoesNotMakeTheStreamActive) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  AttachAndReport(admission, {});
  world.RunFor(32s);  // Each holder has a copy.
  SetGroupDown(1, true);
  ReportPosition(admission, {.media_time = 50s, .is_closed = true});
  world.RunFor(40s);
  RestartGroup(1);
  world.RunFor(3min);  // The other holders have archived the final copy.
  SetGroupDown(0, true);
  EXPECT_EQ(SendRequest({.target = "/v1/accounts/customer/streams"}).value().at("streams"), Json::array());
  EXPECT_TRUE(RevokeAccount());
}

TEST_F(ShardCopyTest, TheRevocationOfAUrlOmitsAStreamThatAnotherUrlHasResumedSince) {
  std::array<proto::LinkClaims, 3> links;
  for (uint64_t link_id = 0; proto::LinkClaims & link : links) link.set_link_id(++link_id);
  const Admission admission = AdmitWithLink(links[0]).value();
  ReportPosition(ResumeWithLink(admission, links[1]).value(), {.media_time = 20s, .is_closed = true});
  world.RunFor(3s);
  const Admission latest = ResumeWithLink(admission, links[2]).value();
  EXPECT_EQ(RevokeLink(links[1]).value().at("streams"), Json::array());
  EXPECT_TRUE(AttachViewer(latest));
  EXPECT_EQ(RevokeLink(links[2]).value().at("streams").size(), 1);
}

TEST_F(ShardCopyTest, AnOlderPointerInTheSuccessorOfAnAbandonedGroupDoesNotHideAStream) {
  const Admission admission = WatchAndStop("customer", 10s);
  const auto continue_in_group = [&](int group, Duration position) {
    SetServingGroup(group);
    ReportPosition(ResumeStream(admission).value(), {.media_time = position, .is_closed = true});
    world.RunFor(3s);
  };
  continue_in_group(1, 20s);
  continue_in_group(2, 30s);
  continue_in_group(0, 40s);
  SetServingGroup(1);
  AbandonGroup(0);  // Its successor, group 1, points to group 2, and that one to group 0.
  EXPECT_EQ(ResumeStream(admission).value().start_time, 40s);
}

TEST_F(ShardCopyTest, DrainingGroupsKeepTheirShardsWhileTooFewOthersRemain) {
  const proto::LinkClaims link = SignLink();
  const Admission admission = WatchAndStop("customer", 100s);
  for (const GroupIndex group : {1, 2}) SetDraining(group);
  ReportPosition(ResumeStream(admission).value(), {.media_time = 20s, .is_closed = true});
  world.RunFor(2s);
  SetGroupDown(0, true);
  EXPECT_EQ(CheckLink(link), ErrorCode{});
  AbandonGroup(0);
  EXPECT_EQ(CheckLink(link), ErrorCode{});
  ExpectPosition("customer", 20s);
}

TEST_F(ShardCopyTest, ACopyInAFormerHolderIsStaleAfterTheLossOfItsShard) {
  RemoveGroup(2);
  world.RunFor(5s);
  const Admission admission = WatchAndStop("customer", 100s);
  SetDraining(1);
  std::ignore = headends[1]->check_removal(1);
  world.RunFor(2s);
  ReportPosition(ResumeStream(admission).value(), {.media_time = 20s, .is_closed = true});
  world.RunFor(2s);
  AbandonGroup(0);
  ExpectPosition("customer", 100s, /*is_stale=*/true);
  EXPECT_EQ(TryResume(admission), ErrorCode::kNotFound);
}

// Of two groups, group 1 is down while one stream of group 0 is resumed, one is revoked, and one is started.
class MissedWritesTest : public ShardCopyTest {
 protected:
  void SetUp() override {
    ShardCopyTest::SetUp();
    RemoveGroup(2);
    world.RunFor(5s);
    resumed_ = WatchAndStop("resumed", 10s);
    revoked_ = WatchAndStop("revoked", 20s);
    SetGroupDown(1, true);
    ReportPosition(ResumeStream(resumed_).value(), {.media_time = 100s, .is_closed = true});
    ASSERT_TRUE(RevokeStream(revoked_));
    WatchAndStop("started", 50s);
    world.RunFor(6min);
    SetServingGroup(1);
  }
  void ExpectAllWritesAfterTheLossOfGroupZero() {
    RestartGroup(1);
    world.RunFor(10s);
    AbandonGroup(0);
    ExpectPosition("started", 50s);
    EXPECT_EQ(ResumeStream(resumed_).value().start_time, 100s);
    EXPECT_EQ(TryResume(revoked_), ErrorCode::kPermissionDenied);
  }

  Admission resumed_;
  Admission revoked_;
};

TEST_F(MissedWritesTest, ReachTheGroupAfterItsReturn) {
  ExpectAllWritesAfterTheLossOfGroupZero();
  EXPECT_EQ(CountWitnessKeys(), 0);
}

TEST_F(MissedWritesTest, ReachItAlsoAfterALossOfEtcdAndOfTheOwner) {
  database = MemoryDatabase();
  RestartOwner();
  ExpectAllWritesAfterTheLossOfGroupZero();
}

TEST_F(MissedWritesTest, GiveNoWrongAnswerIfTheOtherGroupIsLostFirst) {
  SetGroupDown(0, true);
  RestartGroup(1);
  AbandonGroup(0);
  ExpectPosition("resumed", 10s, /*is_stale=*/true);
  EXPECT_EQ(TryResume(resumed_), ErrorCode::kNotFound);
  EXPECT_EQ(ResumeAtStalePosition(resumed_).value().start_time, 10s);
  EXPECT_EQ(ResumeAtStalePosition(revoked_).error().code, ErrorCode::kPermissionDenied);
}

// A gateway's playback in group 0, which its player still reaches and the head-ends do not.
class CutOffOriginTest : public ShardCopyTest {
 protected:
  void SetUp() override {
    ShardCopyTest::SetUp();
    admission_ = AdmitWithLink(SignLink()).value();
    AttachViewer(admission_).value();
    ReportAsPlayer(admission_, {.media_time = 90s});
    world.RunFor(3s);
    SetServingGroup(1);
    SetCutOff(true);
  }
  void SetCutOff(bool is_cut_off) {
    for (auto& headend : headends) {
      headend->groups.at(0).unreachable_slots = is_cut_off ? kAllSlots : 0;
      std::multiset<std::string>& blocked = headend->process.host().blocked_destinations = {};
      for (const proto::SlotAssignment& slot : configs[0].slots()) {
        if (is_cut_off) blocked.insert(slot.node_name());
      }
    }
    world.RunFor(10s);
  }
  // Another gateway moves the stream to group 1, and stores a report there.
  void MoveStream() {
    const proto::Ticket ticket = ReadTicket(admission_);
    const Json grant = SendRequest({"POST",
                                    fmt::format("/v1/streams/{}/renew", FormatId(admission_.stream_id)),
                                    {{"resume_epoch", ticket.resume_epoch()}, {"position_s", 100}}})
                           .value();
    const PositionReport report{.media_time = 100s,
                                .version = GetReportVersion(ticket.resume_epoch(), ++last_sequence)};
    for (auto& node : nodes[1])
      node->positions->RecordPlayerReport(ReadTicket({.ticket = grant.at("ticket")}), report, nullptr);
  }

  Admission admission_;
};

TEST_F(CutOffOriginTest, ARevocationFailsUntilTheOriginOfAStaleResumeIsFenced) {
  const Admission resumed = ResumeAtStalePosition(admission_).value();
  // Neither a later ticket, a stop nor the archive may drop the origin.
  ReportPosition(ResumeStream(resumed).value(), {.media_time = 100s, .is_closed = true});
  world.RunFor(3min);
  EXPECT_EQ(RevokeAccount().error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(RevokeStream(admission_).error().code, ErrorCode::kUnavailable);
  SetCutOff(false);
  EXPECT_EQ(nodes[0][7]->evictions[admission_.stream_id], ErrorCode::kPermissionDenied);
  SetCutOff(true);
  EXPECT_TRUE(RevokeAccount());
}

TEST_F(CutOffOriginTest, ARevocationFailsUntilTheOriginOfAMoveIsAbandoned) {
  MoveStream();
  world.RunFor(3min);
  EXPECT_EQ(RevokeAccount().error().code, ErrorCode::kUnavailable);
  AbandonGroup(0);
  EXPECT_TRUE(RevokeAccount());
}

TEST_F(CutOffOriginTest, AResumeWaitsForTheReportsThatTheOriginHasAcknowledgedSinceTheMove) {
  MoveStream();
  ReportAsPlayer(admission_, {.media_time = 10s, .is_closed = true});
  EXPECT_EQ(TryResume(admission_), ErrorCode::kUnavailable);
  ExpectPosition("customer", 100s, /*is_stale=*/true);
  SetCutOff(false);
  SetCutOff(true);
  EXPECT_EQ(ResumeStream(admission_).value().start_time, 10s);
}

TEST_F(CutOffOriginTest, AMovedStreamIsExactOnceItsOriginIsAbandoned) {
  MoveStream();
  AbandonGroup(0);
  EXPECT_EQ(ResumeStream(admission_).value().start_time, 100s);
}

TEST_F(CutOffOriginTest, AMoveWithoutThePlayersPositionIsNotExact) {
  const Admission admission = [this] {
    SetCutOff(false);
    SetServingGroup(0);
    return AdmitWithLink(SignLink()).value();
  }();
  ReportAsPlayer(admission, {.media_time = 500s});
  SetGroupDown(0, true);
  SetServingGroup(1);
  ASSERT_TRUE(SendRequest({"POST",
                           fmt::format("/v1/streams/{}/renew", FormatId(admission.stream_id)),
                           {{"resume_epoch", ReadTicket(admission).resume_epoch()}, {"has_no_reports", true}}}));
  EXPECT_EQ(TryResume(admission), ErrorCode::kUnavailable);
  AbandonGroup(0);
  EXPECT_EQ(TryResume(admission), ErrorCode::kNotFound);
}

class ReadOnlyOriginTest : public ShardCopyTest {
 protected:
  ReadOnlyOriginTest() { group_size = 4; }
};

TEST_F(ReadOnlyOriginTest, FailsNoLookupAndItsRemainingNodesEndTheTicket) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  for (const SlotIndex slot : {0, 1}) nodes[0][slot].reset();
  for (auto& headend : headends) headend->groups.at(0).unreachable_slots = 0b0011;
  SetServingGroup(1);
  const std::string path = fmt::format("/v1/streams/{}", FormatId(admission.stream_id));
  const Json renewal = {{"resume_epoch", ReadTicket(admission).resume_epoch()}, {"position_s", 20}};
  ASSERT_TRUE(SendRequest({"POST", path + "/renew", renewal}));
  const TimePoint start_time = world.Now();
  EXPECT_EQ(SendRequest({.target = path}).value().at("group"), 1);
  EXPECT_LT(world.Now() - start_time, 50ms);  // The client has not had to repeat it.
  EXPECT_FALSE(nodes[0][3]->positions->AttachViewer(ReadTicket(admission)));
}

TEST_F(ShardCopyTest, APauseBetweenTheReadAndThePointerOfAMoveCounts) {
  const Admission admission = AdmitWithLink(SignLink()).value();
  AttachViewer(admission).value();
  ReportAsPlayer(admission, {.media_time = 90s});
  SetServingGroup(1);
  configs[0].set_is_draining(true);
  for (auto& headend : headends) headend->groups[0].config.set_is_draining(true);
  ASSERT_TRUE(world.RunUntil([this] { return CountReservations(1, 1) == 1; }));
  ReportAsPlayer(admission, {.media_time = 92s, .is_paused = true});
  world.RunFor(2min);
  EXPECT_EQ(GetState(admission), "paused");
  EXPECT_EQ(CountReservations(1, 1), 1);
}

}  // namespace
}  // namespace stripecast
