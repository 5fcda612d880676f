#include "headend/accounts/shard_entry.h"
#include "headend/accounts/shard_table.h"
#include "headend/accounts/shard_test_fixture.h"
#include "headend/accounts/shard_witness.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

TEST(ShardTableTest, AnAddedGroupTakesAnEvenShareAndNoOtherCopyMoves) {
  proto::ShardMap map;
  for (GroupIndex group = 0; group < 125; ++group) {
    if (group < 124) map.add_groups(group);
    map.add_next_groups(group);
  }
  const ShardTable table(map);
  size_t moved_count = 0;
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    const HolderList holders = table.ListHolders(shard);
    ASSERT_TRUE(holders.size() == 3 || (holders.size() == 4 && holders.back() == 124));
    moved_count += table.ListMoveTargets(holders.front(), shard).size();
  }
  EXPECT_NEAR(moved_count, 3.0 * kShardCount / 125, 30);
}

TEST_F(ShardTest, AnAccountItsLinksAndItsStreamsShareOneShard) {
  const std::set<ShardIndex> expected{GetAccountShard("customer")};
  EXPECT_EQ(ListShards(ReadTicket(AdmitWithLink(SignLink()).value())), expected);
  EXPECT_EQ(ListShards(ReadTicket(AdmitForAccount("customer", "order-1").value())), expected);
}

TEST_F(ShardTest, TheLossOfAnyGroupFailsNoStartListingOrRevocationElsewhere) {
  for (const int lost_group : {0, 1, 2}) {
    SetServingGroup((lost_group + 1) % 3);
    SetGroupDown(lost_group, true);
    for (int index = 0; index < 6; ++index) {
      const std::string account = fmt::format("customer-{}-{}", lost_group, index);
      const Admission keyed = AdmitForAccount(account, "order-1").value();
      ReportPosition(keyed, {.media_time = 40s});
      EXPECT_EQ(AdmitForAccount(account, "order-1").value().stream_id, keyed.stream_id);
      ExpectPosition(account, 40s);
      ASSERT_TRUE(SendRequest({"DELETE", fmt::format("/v1/accounts/{}/streams", account)}));
      EXPECT_FALSE(AttachViewer(keyed));
    }
    SetGroupDown(lost_group, false);
    world.RunFor(5s);
  }
}

TEST_F(ShardTest, EveryReadFindsARevocationThatTwoNodesOfEachGroupHaveMissed) {
  const proto::LinkClaims link = SignLink();
  ReportPosition(AdmitWithLink(link).value(), {.is_closed = true});
  world.RunFor(3min);  // Only the revocation of the URL covers the archived copy.
  const auto block_nodes = [this](const std::multiset<std::string>& names) {
    for (auto& headend : headends) headend->process.host().blocked_destinations = names;
  };
  block_nodes({"node-0-0", "node-0-1", "node-1-0", "node-1-1", "node-2-0", "node-2-1"});
  world.RunFor(10s);  // The connections have ended, so no request arrives late.
  ASSERT_TRUE(RevokeLink(link));
  world.RunFor(10s);
  block_nodes({});
  world.RunFor(10s);
  for (int attempt = 0; attempt < 200; ++attempt) {
    ASSERT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
    ASSERT_EQ(AdmitWithLink(link).error().code, ErrorCode::kPermissionDenied);
    ASSERT_EQ(ListPositions().at(0).at("state"), "revoked");
  }
}

TEST_F(ShardTest, APausedNodeInEachGroupDelaysAReadOnlyBriefly) {
  const proto::LinkClaims link = SignLink();
  for (const GroupIndex group : {0, 1, 2}) nodes[group][3]->process.SetPaused(true);
  for (int attempt = 0; attempt < 20; ++attempt) {
    const TimePoint start_time = client_process.loop().Now();
    ASSERT_EQ(CheckLink(link), ErrorCode{});
    EXPECT_LT(client_process.loop().Now() - start_time, 100ms);
  }
}

TEST_F(ShardTest, AnAdmissionThroughAUrlFailsWhileItsRevocationIsUnknown) {
  const proto::LinkClaims link = SignLink();
  SetGroupDown(1, true);
  SetGroupDown(2, true);
  EXPECT_EQ(AdmitWithLink(link).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(CountReservations(), 0);
}

TEST_F(ShardTest, AKeyKeepsItsStreamWhicheverGroupCoordinatesIt) {
  FormGroup(3);
  SetServingGroup(3);
  for (int index = 0; index < 4; ++index) {
    const std::string key = fmt::format("order-{}", index);
    const Admission first = AdmitStream(key).value();
    for (const GroupIndex lost_group : {0, 1, 2}) {
      SetGroupDown(lost_group, true);
      const Admission repeated = AdmitStream(key).value();
      EXPECT_EQ(repeated.stream_id, first.stream_id);
      EXPECT_EQ(repeated.start_time, first.start_time);
      SetGroupDown(lost_group, false);
      world.RunFor(3s);
    }
    EXPECT_EQ(CountReservations(0, 3), index + 1);
  }
}

TEST_F(ShardTest, AStoppedStreamResumesExactlyWithoutItsGroupWhichThenFollowsIt) {
  const Admission admission = WatchAndStop("customer", 90s);
  world.RunFor(3min);  // The copy is archived.
  SetServingGroup(1);
  SetGroupDown(0, true);
  ExpectPosition("customer", 90s);
  const Admission resumed = ResumeStream(admission).value();
  EXPECT_EQ(resumed.start_time, 90s);
  ReportPosition(resumed, {.media_time = 30s, .is_closed = true});
  SetGroupDown(0, false);
  world.RunFor(3s);
  EXPECT_EQ(RenewTicket(admission).error().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 30s);
}

TEST_F(ShardTest, AnActiveStreamResumesWithoutItsGroupOnlyOnRequestAndItsViewerStaysFenced) {
  const Admission admission = AdmitForAccount("customer").value();
  AttachAndReport(admission, {});
  ReportPosition(admission, {.media_time = 60s});
  world.RunFor(32s);
  ReportPosition(admission, {.media_time = 70s});
  SetServingGroup(1);
  SetGroupDown(0, true);
  ExpectPosition("customer", 60s, /*is_stale=*/true);
  const ApiRequest resume{"POST", fmt::format("/v1/streams/{}/resume", FormatId(admission.stream_id))};
  EXPECT_EQ(SendRequest(resume).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(ResumeAtStalePosition(admission).value().start_time, 60s);
  world.RunFor(5min);
  SetGroupDown(0, false);
  world.RunFor(3s);
  EXPECT_EQ(nodes[0][7]->evictions[admission.stream_id], ErrorCode::kPermissionDenied);
  EXPECT_EQ(CountReservations(), 0);
}

TEST_F(ShardTest, AResumeEndsTheFinalityOfACopy) {
  const Admission admission = WatchAndStop("customer", 90s);
  ReportPosition(ResumeStream(admission).value(), {.media_time = 10s});
  SetServingGroup(1);
  SetGroupDown(0, true);
  ExpectPosition("customer", 90s, /*is_stale=*/true);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kUnavailable);
  const std::string path = fmt::format("/v1/streams/{}?allow_stale_position=true", FormatId(admission.stream_id));
  EXPECT_EQ(SendRequest({.target = path}).value().at("is_stale"), true);
  EXPECT_EQ(ResumeAtStalePosition(admission).value().start_time, 90s);
}

TEST_F(ShardTest, AStaleEntryIsNotHiddenByAnEarlierStreamOfItsTitle) {
  WatchAndStop("customer", 90s);
  const Admission later = AdmitForAccount("customer").value();
  ReportPosition(later, {.media_time = 10s});
  SetGroupDown(0, true);
  EXPECT_EQ(FindListedPosition(), FormatId(later.stream_id));
}

TEST_F(ShardTest, ARevokedStreamDoesNotResumeWithoutItsGroup) {
  const Admission by_id = AdmitForAccount("other").value();
  const Admission by_account = WatchAndStop("customer", 90s);
  ASSERT_TRUE(world.Await([&](auto done) { api.RevokeStream(by_id.stream_id, done); }));
  SetServingGroup(1);
  SetGroupDown(0, true);
  ASSERT_TRUE(RevokeAccount());
  for (const Admission& admission : {by_id, by_account})
    EXPECT_EQ(ResumeAtStalePosition(admission).error().code, ErrorCode::kPermissionDenied);
  SetGroupDown(0, false);
  EXPECT_EQ(ResumeStream(by_account).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(ShardTest, ARevocationFailsForAViewerInAnUnavailableGroupAndEndsItWhenThatReturns) {
  const Admission admission = StartViewer(0);
  SetGroupDown(0, true);
  EXPECT_EQ(RevokeAccount().error().code, ErrorCode::kUnavailable);
  world.RunFor(10min);
  SetGroupDown(0, false);
  world.RunFor(3s);
  EXPECT_EQ(nodes[0][7]->evictions[admission.stream_id], ErrorCode::kPermissionDenied);
}

TEST_F(ShardTest, AnAbandonedGroupLosesOnlyThePositionsOfItsActiveStreams) {
  const Admission stopped = WatchAndStop("stopped", 90s);
  const Admission active = AdmitForAccount("active").value();
  SetServingGroup(1);
  RemoveGroup(0);
  world.RunFor(3s);
  ExpectPosition("active", 0s, /*is_stale=*/true);
  EXPECT_EQ(ResumeStream(stopped).value().start_time, 90s);
  EXPECT_EQ(ResumeStream(active).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(ResumeAtStalePosition(active));
}

TEST_F(ShardTest, TheLossOfAShardsQuorumRevokesAllLinksAndRebuildsTheEntries) {
  FormGroup(3);
  const proto::LinkClaims link = SignLink();
  for (int index = 0; index < 12; ++index) WatchAndStop(fmt::format("customer-{}", index), 90s);
  for (const GroupIndex group : {1, 2, 3}) RemoveGroup(group);
  world.RunFor(5s);
  for (int index = 0; index < 12; ++index) ExpectPosition(fmt::format("customer-{}", index), 90s);
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
  EXPECT_EQ(CheckLink(SignLink()), ErrorCode{});
}

TEST_F(ShardTest, StoppedStreamsStayRevokedAfterTheLossOfTheirShards) {
  for (const GroupIndex group : {3, 4, 5}) FormGroup(group);
  std::vector<Admission> revoked_streams;
  for (int index = 0; index < 8; ++index)
    revoked_streams.push_back(WatchAndStop(fmt::format("revoked-{}", index), 90s));
  const Admission other = WatchAndStop("other", 90s);
  world.RunFor(3min);  // The copies are archived.
  for (int index = 0; index < 8; ++index)
    ASSERT_TRUE(SendRequest({"DELETE", fmt::format("/v1/accounts/revoked-{}/streams", index)}));
  world.RunFor(1s);
  for (const GroupIndex group : {1, 2, 3, 4, 5}) RemoveGroup(group);
  world.RunFor(5s);
  for (int index = 0; index < 8; ++index) {
    const Result<Admission> resumed = ResumeStream(revoked_streams[index]);
    EXPECT_EQ(resumed ? ErrorCode{} : resumed.error().code, ErrorCode::kPermissionDenied) << index;
    ExpectPosition(fmt::format("revoked-{}", index), 90s);
  }
  EXPECT_EQ(ResumeStream(other).value().start_time, 90s);
}

class MissedRevocationTest : public ShardTest {
 protected:
  // Revokes the accounts of stopped streams while their group 0 is down, and leaves it down.
  void SetUp() override {
    ShardTest::SetUp();
    for (const GroupIndex group : {3, 4, 5}) FormGroup(group);
    for (int index = 0; index < 8; ++index) streams_.push_back(WatchAndStop(fmt::format("revoked-{}", index), 90s));
    SetGroupDown(0, true);
    for (int index = 0; index < 8; ++index)
      ASSERT_TRUE(SendRequest({"DELETE", fmt::format("/v1/accounts/revoked-{}/streams", index)}));
  }
  void RemoveOtherGroups() {
    for (const GroupIndex group : {1, 2, 3, 4, 5}) RemoveGroup(group);
    world.RunFor(5s);
  }
  bool CanResumeAnyStream() {
    return std::ranges::any_of(streams_, [this](auto& stream) { return ResumeStream(stream).has_value(); });
  }

  std::vector<Admission> streams_;
};

TEST_F(MissedRevocationTest, OutlastsTheLossOfItsShardAfterTheGroupsReturn) {
  SetGroupDown(0, false);
  world.RunFor(5s);
  RemoveOtherGroups();
  EXPECT_FALSE(CanResumeAnyStream());
}

TEST_F(MissedRevocationTest, OutlastsTheLossOfItsShardAndOfItsHeadendDuringTheOutage) {
  for (size_t index = 0; index < headends.size(); ++index)
    headends[index].emplace(world, fmt::format("headend-{}", index), keys, catalog, database);
  SetOwner(0, 0);
  RemoveOtherGroups();
  SetGroupDown(0, false);
  world.RunFor(10s);
  for (const Admission& stream : streams_) {
    const Result<Admission> resumed = ResumeStream(stream);
    EXPECT_EQ(resumed ? ErrorCode{} : resumed.error().code, ErrorCode::kPermissionDenied);
  }
}

TEST_F(MissedRevocationTest, IsInEtcdOnlyUntilTheGroupHasItOrItExpires) {
  EXPECT_EQ(CountWitnessKeys(), streams_.size());
  SetGroupDown(0, false);
  world.RunFor(5s);
  EXPECT_EQ(CountWitnessKeys(), 0);

  MemoryStore store(client_process.loop(), database);
  ShardWitness witness(client_process.loop(), store);
  for (auto& headend : headends) headend.reset();
  for (const GroupIndex group : {0, 1, 2, 3, 4, 5})
    std::ranges::for_each(nodes[group], &std::optional<TestNode>::reset);
  proto::StreamRecord revocation = MakeRevocation(/*link_id=*/0, "customer", /*revocation_unix_ms=*/1);
  SetUpdateTime(client_process.loop().GetWallTime() - kRevocationRetention + 7h, revocation);
  const Task<> write = witness.StoreRevocation(revocation);
  world.RunFor(7h);
  EXPECT_EQ(CountWitnessKeys(), 1);
  world.RunFor(6h);
  EXPECT_EQ(CountWitnessKeys(), 0);
}

// A stream at 90 s, whose group 0 is drained into group 1.
class MovingStreamTest : public ShardTest {
 protected:
  void SetUp() override {
    ShardTest::SetUp();
    proto::ShardMap map;
    for (const GroupIndex group : {0, 1, 2}) map.add_groups(group);
    while (ShardTable(map).ListHolders(GetAccountShard(account_)).front() != 1) account_ += "x";
    // With a key, a lookup starts in the shard's first group, and not in the queue of the group that the stream leaves.
    admission_ = AdmitForAccount(account_, "order-1").value();
    AttachViewer(admission_).value();
    ReportPosition(admission_, {.generation = 1, .media_time = 90s});

    SetServingGroup(1);
    configs[0].set_is_draining(true);
    for (auto& headend : headends) headend->groups[0].config.set_is_draining(true);
    ASSERT_TRUE(world.RunUntil([this] { return CountReservations(1, 1) == 1; }));
  }
  // The stream's shard then names the new group, while its viewer still reports to the old one.
  void SeekDuringMove() {
    headends[0]->process.SetPaused(true);
    ReportPosition(admission_, {.generation = 2, .media_time = 20s});
  }
  void ExpectExactPosition(Duration position) {
    ExpectPosition(account_, position);
    const proto::StreamInfo stream = LookUpStream(admission_).value();
    EXPECT_EQ(stream.group(), 1);
    EXPECT_EQ(stream.position_s(), ToSeconds(position));
  }
  Result<Json> SendStreamRequest(const std::string& method, const std::string& suffix, const Json& body = {}) {
    return SendRequest({method, fmt::format("/v1/streams/{}{}", FormatId(admission_.stream_id), suffix), body});
  }

  std::string account_ = "customer";
  Admission admission_;
};

TEST_F(MovingStreamTest, ASeekCountsWhileTheMoveIsUnfinished) {
  SeekDuringMove();
  ExpectExactPosition(20s);
}

TEST_F(MovingStreamTest, ThePositionIsStaleIfTheOldGroupIsLostWithASeek) {
  SeekDuringMove();
  SetGroupDown(0, true);
  ExpectPosition(account_, 90s, /*is_stale=*/true);
  EXPECT_EQ(SendStreamRequest("GET", "?allow_stale_position=true").value().at("is_stale"), true);
  const Result<Json> resumed = SendStreamRequest("POST", "/resume");
  EXPECT_EQ(resumed ? ErrorCode{} : resumed.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(ResumeAtStalePosition(admission_).value().start_time, 90s);
}

TEST_F(MovingStreamTest, TheViewerSuppliesASeekThatIsLostWithTheOldGroup) {
  SeekDuringMove();
  SetGroupDown(0, true);
  const Json renewal = {{"resume_epoch", ReadTicket(admission_).resume_epoch()}, {"position_s", 20}};
  const Json grant = SendStreamRequest("POST", "/renew", renewal).value();
  // If the response is lost, the viewer may still report to the old group.
  ExpectPosition(account_, 20s, /*is_stale=*/true);
  ReportPosition({.ticket = grant.at("ticket")}, {.generation = 2, .media_time = 20s});
  ExpectExactPosition(20s);
}

TEST_F(MovingStreamTest, AFinishedMoveDoesNotNeedTheOldGroup) {
  world.RunFor(3s);
  SetGroupPaused(0, true);  // The head-ends' views still show it as available.
  ExpectExactPosition(90s);
}

// A delayed write or an import can bring such a copy back into memory. The active list does not read the archive.
TEST_F(MovingStreamTest, ACopyFromBeforeTheMoveDoesNotListAStoppedStreamAsActive) {
  world.RunFor(3s);
  ReportPosition(ResumeStream(admission_).value(), {.media_time = 100s, .is_closed = true});
  world.RunFor(3min);  // The nodes have archived the final copy.
  proto::StreamRecord outdated;
  *outdated.mutable_ticket() = ReadTicket(admission_);
  SetUpdateTime(client_process.loop().GetWallTime() - 4min, outdated);
  proto::AccessShards access;
  *access.add_records() = MakeShardEntry(outdated, GetAccountShard(account_));
  access.set_durability(proto::AccessShards::SYNCED);  // Such a write, like an import, does not read the archive.
  for (const GroupIndex group : {1, 2}) {
    access.set_group_id(configs[group].group_id());
    for (const proto::SlotAssignment& slot : configs[group].slots()) {
      ASSERT_TRUE(world.Await<proto::StreamPage>([&](auto done) {
        headends[0]->rpc_client->Call<proto::StreamPage>(slot.internal_address(), access, 1s, done);
      }));
    }
  }
  const ApiRequest list{.target = fmt::format("/v1/accounts/{}/streams", account_)};
  EXPECT_EQ(SendRequest(list).value().at("streams"), Json::array());
}

// The key "order-1" is first used while group 1 is down, and its stream stops at 90 s.
class TwoGroupOutageTest : public ShardTest {
 protected:
  void SetUp() override {
    ShardTest::SetUp();
    RemoveGroup(2);
    world.RunFor(5s);
    SetGroupDown(1, true);
    ReportPosition(AdmitForAccount("customer", "order-1").value(), {.media_time = 90s, .is_closed = true});
    world.RunFor(6min);
  }
  // Both groups are available for `healthy_duration` between their outages.
  void SwapOutages(Duration healthy_duration) {
    SetGroupDown(0, healthy_duration == 0s);
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {  // A paused node would still receive the earlier requests.
      nodes[1][slot].reset();
      nodes[1][slot].emplace(world, keys, configs[1], slot);
    }
    SetGroupDown(1, false);
    world.RunFor(healthy_duration);
    SetGroupDown(0, true);
    SetServingGroup(1);
    world.RunFor(10s);
  }
  ErrorCode RepeatKey() {
    const Result<Admission> repeated = AdmitForAccount("customer", "order-1");
    return repeated ? ErrorCode{} : repeated.error().code;
  }
  void ExpectFirstStreamAfterTheOutages() {
    SetGroupDown(0, false);
    world.RunFor(10s);
    EXPECT_EQ(AdmitForAccount("customer", "order-1").value().start_time, 90s);
    EXPECT_EQ(CountWitnessKeys(), 0);
  }
};

TEST_F(TwoGroupOutageTest, AGroupThatMayHaveMissedAKeyRefusesKeys) {
  SwapOutages(0s);
  EXPECT_EQ(RepeatKey(), ErrorCode::kUnavailable);
  EXPECT_TRUE(AdmitForAccount("other"));
  ExpectFirstStreamAfterTheOutages();
}

TEST_F(TwoGroupOutageTest, AReturnedGroupGetsTheKeysAndThenTakesNewOnesAlone) {
  SwapOutages(10s);
  // As for a resume, the stream's own group may have a later position.
  EXPECT_EQ(RepeatKey(), ErrorCode::kUnavailable);
  const Admission other = AdmitForAccount("other", "order-2").value();
  EXPECT_EQ(AdmitForAccount("other", "order-2").value().stream_id, other.stream_id);
  ExpectFirstStreamAfterTheOutages();
}

TEST_F(TwoGroupOutageTest, AnAbandonmentEndsTheRefusalOfKeys) {
  SwapOutages(0s);
  RemoveGroup(0);
  world.RunFor(5s);
  EXPECT_TRUE(AdmitForAccount("other", "order-2"));
}

TEST_F(TwoGroupOutageTest, AKeyKeepsItsStreamThroughALossOfEtcdToo) {
  database = MemoryDatabase();
  SwapOutages(0s);
  EXPECT_EQ(RepeatKey(), ErrorCode::kUnavailable);
  ExpectFirstStreamAfterTheOutages();
  SetGroupDown(0, true);
  EXPECT_TRUE(AdmitForAccount("other", "order-2"));
}

// The title is replaced after the first attempt of a resume, whose response is lost, and whose reservation then ends.
TEST_F(ShardTest, ARepeatedResumeContinuesInTheVersionThatHasReplacedThatOfItsFirstAttempt) {
  const ApiRequest request = MakeResumeRequest(WatchAndStop("customer", 90s));
  ASSERT_TRUE(SendRequest(request));
  ASSERT_TRUE(world.RunUntil([this] { return CountReservations() == 0; }));
  *catalog.title.add_versions() = catalog.title.versions(0);
  catalog.title.mutable_versions(1)->set_version(2);
  catalog.title.mutable_replicas(1)->set_version(2);
  catalog.title.set_current_version(2);
  SetServingGroup(1);
  const Result<Json> grant = SendRequest(request);
  ASSERT_TRUE(grant) << grant.error().message;
  EXPECT_EQ(grant->at("start_s"), 90);
  EXPECT_EQ(ReadTicket({.ticket = grant->at("ticket")}).title_version(), 2);
}

TEST_F(ShardTest, PositionsAndRevocationsFollowTheShardsToAnEntirelyNewSetOfGroups) {
  const proto::LinkClaims link = SignLink();
  ASSERT_TRUE(RevokeLink(link));
  for (int index = 0; index < 8; ++index) WatchAndStop(fmt::format("old-{}", index), 90s);
  AgeRecords(6h);
  for (const GroupIndex group : {0, 1, 2}) MoveOldRecordsToBucketFiles(group);
  for (int index = 0; index < 8; ++index) WatchAndStop(fmt::format("new-{}", index), 50s);
  for (const GroupIndex group : {3, 4, 5}) FormGroup(group);
  for (const GroupIndex group : {0, 1, 2}) SetDraining(group);
  for (const GroupIndex group : {0, 1, 2, 3}) SetGroupDown(group, true);
  for (int index = 0; index < 8; ++index) {
    ExpectPosition(fmt::format("old-{}", index), 90s);
    ExpectPosition(fmt::format("new-{}", index), 50s);
  }
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
}

TEST_F(ShardTest, NoStartIsLostDuringAMove) {
  for (const GroupIndex group : {3, 4, 5}) FormGroup(group);
  for (const GroupIndex group : {0, 1, 2}) {
    for (auto& headend : headends) headend->groups[group].config.set_is_draining(true);
  }
  std::vector<std::string> accounts;
  for (const TimePoint end = client_process.loop().Now() + 1s; client_process.loop().Now() < end; world.RunFor(40ms))
    ASSERT_TRUE(AdmitForAccount(accounts.emplace_back(fmt::format("customer-{}", accounts.size()))));
  for (const GroupIndex group : {1, 2, 3}) SetGroupDown(group, true);
  for (const std::string& account : accounts) ExpectPosition(account, 0s);
}

TEST_F(ShardTest, OneOfTwoRemainingGroupsHasTheRevocationsThatItMissedAsOneOfThree) {
  const proto::LinkClaims link = SignLink();
  for (auto& node : nodes[1]) node.reset();
  ASSERT_TRUE(RevokeLink(link));
  for (SlotIndex slot = 0; slot < kGroupSize; ++slot) nodes[1][slot].emplace(world, keys, configs[1], slot);
  SetDraining(2);
  std::ignore = headends[0]->check_removal(2);
  world.RunFor(2s);
  SetGroupDown(0, true);
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
}

TEST_F(ShardTest, AHeadendThatLacksTheShardsGroupsNeitherListsNorAcknowledges) {
  WatchAndStop("customer", 90s);
  for (const GroupIndex group : {3, 4, 5}) FormGroup(group, /*informs_other=*/false);
  SetOwner(1, 0, /*informs_other=*/false);
  for (const GroupIndex group : {0, 1, 2}) headends[0]->groups[group].config.set_is_draining(true);
  world.RunFor(5s);
  EXPECT_EQ(RevokeAccount().error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(SendRequest({.target = "/v1/accounts/customer/positions"}).error().code, ErrorCode::kUnavailable);
}

TEST_F(ShardTest, ARemovalWaitsForTheShards) {
  WatchAndStop("customer", 90s);
  SetServingGroup(1);
  SetGroupDown(2, true);
  EXPECT_FALSE(PrepareRemoval());
  SetGroupDown(2, false);
  EXPECT_TRUE(PrepareRemoval());
}

TEST_F(ShardTest, ARevertOfOneGroupToSnapshotsUndoesNoStopAndNoRevocation) {
  const proto::LinkClaims link = SignLink();
  const Admission admission = WatchAndStop("customer", 90s);
  std::map<SlotIndex, SimulatedFileSystem> snapshots;
  for (SlotIndex slot = 0; slot < kGroupSize; ++slot)
    snapshots[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
  ReportPosition(ResumeStream(admission).value(), {.media_time = 20s, .is_closed = true});
  ASSERT_TRUE(RevokeLink(link));
  world.RunFor(2s);
  RestartNodes(kAllSlots, [&snapshots](SlotIndex slot) { return snapshots[slot]; });
  EXPECT_EQ(CheckLink(link), ErrorCode::kPermissionDenied);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 20s);
}

TEST_F(ShardTest, ATitleInManyGroupsStartsInTheOnlyOneThatHasCapacity) {
  for (const GroupIndex group : {3, 4, 5}) FormGroup(group);
  for (auto& replica : *catalog.title.mutable_replicas()) replica.set_state(proto::REPLICA_STATE_SERVING);
  for (auto& headend : headends) {
    for (auto& [index, group] : headend->groups) {
      group.admission.set_is_admitting(true);
      group.admission.set_utilization(0.1 * index);
      for (SlotView& slot : group.slots) slot.properties.set_link_mbit(index == 5 ? 20 : 0.001);
    }
  }
  EXPECT_EQ(ReadTicket(AdmitStream().value()).group(), 5);
}

TEST_F(ShardTest, TheLimitOfALinkCountsItsActiveStreamsInAllGroups) {
  const proto::LinkClaims link = SignLink();
  const ApiRequest request{"POST",
                           "/v1/streams",
                           {{"title", "film"},
                            {"account", "customer"},
                            {"link_id", FormatId(LinkId{link.link_id()})},
                            {"max_link_streams", 2}}};
  const Json first = SendRequest(request).value();
  SetServingGroup(1);
  ASSERT_TRUE(SendRequest(request));
  EXPECT_EQ(SendRequest(request).error().code, ErrorCode::kResourceExhausted);
  ReportPosition({.ticket = first.at("ticket")}, {.is_closed = true});
  EXPECT_TRUE(SendRequest(request));
}

}  // namespace
}  // namespace stripecast
