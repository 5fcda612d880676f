
#include "headend/streams/position_quorum.h"
#include "headend/streams/stream_test_fixture.h"
#include "protocol/group_config.h"
#include "protocol/stream_operation.pb.h"
#include "rpc/rpc.pb.h"

namespace stripecast {
namespace {

TEST_F(StreamServiceTest, AResumeKeepsItsReservationWhileTheCatalogIsRestored) {
  const Admission admission = AdmitStream().value();
  ASSERT_TRUE(AttachViewer(admission));
  FillGroup();
  catalog.restored_title = std::exchange(catalog.title, {});
  EXPECT_TRUE(ResumeStream(admission));
}

TEST_F(StreamServiceTest, ViewersOfATitleLeaveCapacityForItsCopyButNotForAMove) {
  // With many streams of a low bitrate, the sustained load is the limit.
  proto::RenditionInfo& rendition = *catalog.title.mutable_versions(0)->mutable_renditions(0);
  rendition.set_duration_us(20 * rendition.duration_us());
  rendition.set_unit_count(20 * rendition.unit_count());
  proto::ReplicaRecord& copy = *catalog.title.mutable_replicas(1);
  copy.set_state(proto::REPLICA_STATE_WRITING);
  const size_t stream_count = FillGroup();
  copy.mutable_write()->set_replaced_replica_id(1);
  EXPECT_FALSE(AdmitStream());
  world.RunFor(3s);
  EXPECT_GT(FillGroup(), stream_count / 20);
}

TEST_F(StreamServiceTest, OnlyABusyGroupWaitsForItsStalledViewersAfterADoubleFault) {
  const auto run_double_fault = [this] {
    headends[0]->groups[0].suspected_slots = 0b11;
    world.RunFor(1s);
    headends[0]->groups[0].suspected_slots = 0;
  };
  run_double_fault();
  const Admission admission = AdmitStream().value();
  world.RunFor(4s);
  FillGroup();
  ReportPosition(admission, {.is_closed = true});
  run_double_fault();
  EXPECT_EQ(AdmitStream().error().code, ErrorCode::kResourceExhausted);
  world.RunFor(3s);
  EXPECT_TRUE(AdmitStream());
}

TEST_F(StreamServiceTest, ATakeoverForOtherReplicasKeepsItsReservationWhileNewStreamsAreRefused) {
  const Admission admission = AdmitStream().value();
  FillGroup();
  headends[0]->groups[0].suspected_slots = 0b11;
  world.RunFor(1s);
  headends[0]->groups[0].suspected_slots = 0;
  const auto take_over_stream = [&](TakeoverOptions options) {
    return world.Await<Admission>([&](auto done) {
      api.TakeOverStream(admission.stream_id, ReadTicket(admission).resume_epoch(), options, done);
    });
  };
  ASSERT_TRUE(take_over_stream({}));
  EXPECT_TRUE(take_over_stream({.needs_new_replicas = true}));
}

// Both renditions are in group 0.
class LadderTest : public StreamServiceTest {
 protected:
  void SetUp() override {
    StreamServiceTest::SetUp();
    proto::TitleInfo& version = *catalog.title.mutable_versions(0);
    (*version.add_renditions() = version.renditions(0)).set_data_bytes(1000'000'000);
    catalog.title.mutable_replicas(1)->mutable_info()->set_rendition(1);
    catalog.title.mutable_replicas(1)->mutable_info()->set_group(0);
    catalog.title.mutable_replicas(1)->set_state(proto::REPLICA_STATE_SERVING);
  }

  Admission AdmitAdaptiveStream() {
    const AdmissionRequest request{.title = "film", .adaptivity = {.is_adaptive = true}, .link_id = 1};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); }).value();
  }
  Result<Admission> RequestNewReplicas(const Admission& admission) {
    return world.Await<Admission>([&](auto done) {
      api.TakeOverStream(admission.stream_id, ReadTicket(admission).resume_epoch(), {.needs_new_replicas = true}, done);
    });
  }
};

TEST_F(LadderTest, ATakeoverForOtherReplicasKeepsTheReservationsAndThePauseOfAReplacedTitle) {
  const Admission admission = AdmitAdaptiveStream();
  ReportPosition(admission, {.generation = 1, .media_time = 8s, .is_paused = true});
  (*catalog.title.add_versions() = catalog.title.versions(0)).set_version(2);
  catalog.title.set_current_version(2);
  for (auto& replica : *catalog.title.mutable_replicas()) replica.set_state(proto::REPLICA_STATE_RETIRING);
  const Result<Admission> takeover = RequestNewReplicas(admission);
  ASSERT_TRUE(takeover) << takeover.error().message;
  EXPECT_EQ(takeover->renditions.size(), 2);
  EXPECT_TRUE(takeover->is_paused);
  EXPECT_TRUE(AttachViewer(*takeover));
}

TEST_F(LadderTest, ATakeoverForOtherReplicasEndsTheReservationsThatItReplaces) {
  const Admission admission = AdmitAdaptiveStream();
  for (const GroupIndex group : {1, 0}) {  // Both renditions move there.
    for (auto& replica : *catalog.title.mutable_replicas()) {
      replica.mutable_info()->set_group(group);
    }
    EXPECT_EQ(RequestNewReplicas(admission).value().renditions.size(), 2);
    world.RunFor(100ms);
    EXPECT_EQ(CountReservations(group, group), 1);
    EXPECT_EQ(CountReservations(1 - group, 1 - group), 0);
  }
}

TEST_F(LadderTest, AStartDuringAReplacementGetsEveryRenditionOfOneVersion) {
  for (const SlotIndex slot : {0, 1, 2, 3, 4}) nodes[0][slot]->process.SetPaused(true);
  std::optional<AdmissionResult> result;
  api.AdmitStream({.title = "film", .adaptivity = {.is_adaptive = true}},
                  [&](AdmissionResult granted) { result = std::move(granted); });
  ASSERT_TRUE(world.RunUntil([&] { return CountReservations() == 1; }));
  (*catalog.title.add_versions() = catalog.title.versions(0)).set_version(2);
  catalog.title.set_current_version(2);
  for (const int index : {0, 1}) {
    proto::ReplicaRecord& successor = *catalog.title.add_replicas() = catalog.title.replicas(index);
    successor.set_version(2);
    successor.mutable_info()->set_group(0);
    successor.mutable_info()->set_replica_id(3 + index);
    catalog.title.mutable_replicas(index)->set_state(proto::REPLICA_STATE_RETIRING);
  }
  for (const SlotIndex slot : {0, 1, 2, 3, 4}) nodes[0][slot]->process.SetPaused(false);
  ASSERT_TRUE(world.RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(result->value().renditions.size(), 2);
  EXPECT_EQ(CountReservations(), 1);
}

TEST_F(LadderTest, ARefusedResumeThatNeedsAHigherRateLeavesTheViewerItsReservation) {
  const Admission admission = AdmitAdaptiveStream();
  for (auto& replica : *catalog.title.mutable_replicas()) replica.set_state(proto::REPLICA_STATE_RETIRING);
  const Adaptivity adaptivity{.is_adaptive = true, .has_separate_audio = true, .needs_any_two_renditions = true};
  EXPECT_FALSE(world.Await<Admission>([&](auto done) { api.ResumeStreamAs(admission.stream_id, adaptivity, done); }));
  EXPECT_TRUE(AttachViewer(admission));
  EXPECT_EQ(CountReservations(), 1);
}

TEST_F(LadderTest, AStreamOfASplitTitleHasOnlyTheRenditionsOfItsGroup) {
  catalog.title.mutable_replicas(1)->mutable_info()->set_group(1);
  const Admission admission = AdmitAdaptiveStream();
  ASSERT_EQ(admission.renditions.size(), 1);
  EXPECT_EQ(ReadTicket(admission).rendition(), 0);
  EXPECT_EQ(CountReservations(1, 1), 0);
}

TEST_F(LadderTest, AGroupWithAllRenditionsIsPreferredToALessLoadedOne) {
  proto::ReplicaInfo& incomplete_copy = *(*catalog.title.add_replicas() = catalog.title.replicas(0)).mutable_info();
  incomplete_copy.set_group(1);
  incomplete_copy.set_replica_id(3);
  for (int count = 0; count < 6; ++count) EXPECT_EQ(AdmitAdaptiveStream().renditions.size(), 2);
}

TEST_F(StreamServiceTest, ResumesBeforeAnyReportAfterPowerLoss) {
  const Admission admission = AdmitStream().value();
  RestartNodes(kAllSlots);
  SetOwner(0, 1);
  EXPECT_EQ(ResumeStream(admission).value().start_time, admission.start_time);
}

TEST_F(StreamServiceTest, ResumeInAFullGroupKeepsTheReservationAndEvictsTheOldViewer) {
  const Admission admission = AdmitStream().value();
  ASSERT_TRUE(AttachViewer(admission));
  const size_t stream_count = 1 + FillGroup();
  EXPECT_EQ(AdmitStream().error().code, ErrorCode::kResourceExhausted);
  ReportPosition(admission, {.media_time = 500s}, 0b111);
  ReportPosition(admission, {.generation = 1, .media_time = 4s}, 0b111000);

  EXPECT_EQ(ResumeStream(admission).value().start_time, 4s);
  world.RunFor(100ms);
  EXPECT_EQ(CountReservations(), stream_count);
  EXPECT_EQ(nodes[0][7]->evictions[admission.stream_id], ErrorCode::kPermissionDenied);
  EXPECT_EQ(RenewTicket(admission).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(StreamServiceTest, RepeatedResumeGetsTheSameTicket) {
  const ApiRequest request = MakeResumeRequest(AdmitStream().value());
  const Json grant = SendRequest(request).value();
  world.RunFor(1s);
  EXPECT_EQ(SendRequest(request).value().at("resume_epoch"), grant.at("resume_epoch"));
  EXPECT_TRUE(AttachViewer({.ticket = grant.at("ticket")}));
}

TEST_F(StreamServiceTest, DelayedResumeDoesNotEvictALaterViewerAfterAChangeOfOwner) {
  for (const bool has_run_before : {false, true}) {
    const Admission admission = AdmitStream().value();
    const ApiRequest request = MakeResumeRequest(admission);
    ASSERT_TRUE(!has_run_before || SendRequest(request));
    const Admission later_admission = ResumeStream(admission).value();
    ReportPosition(later_admission, {.media_time = 500s});
    RestartNodes(kAllSlots);
    SetOwner(0, 1);

    EXPECT_EQ(SendRequest(request).error().code, ErrorCode::kSupersededRequest);
    world.RunFor(1s);
    EXPECT_TRUE(AttachViewer(later_admission));
  }
}

TEST_F(StreamServiceTest, ResumeOfACrashedClientDoesNotEvictALaterViewer) {
  SetOwner(0, 1);
  for (Duration crash_delay{}; crash_delay < 10ms; crash_delay += 50us) {
    const Admission admission = AdmitStream().value();
    SimulatedProcess process(world, "crashing-client");
    const auto other_client =
        HeadendClient::Create(process.runtime(), {"headend-0:2"}, IssueToken(keys, Role::kBackend));
    StreamApi(*other_client).ResumeStream(admission.stream_id, [](const AdmissionResult&) {});
    world.RunFor(crash_delay);
    headends[0]->process.SetPaused(true);
    process.CutPower();

    const Admission later_admission = ResumeStream(admission).value();
    headends[0]->process.SetPaused(false);
    world.RunFor(100ms);
    ASSERT_TRUE(RenewTicket(later_admission)) << "after a crash at " << crash_delay.count() << " us";
    ReportPosition(later_admission, {.is_closed = true});
  }
}

TEST_F(StreamServiceTest, APausedHeadendDropsTheResumeOfAnAbortedCall) {
  const Admission admission = AdmitStream().value();
  headends[1]->process.SetPaused(true);
  bool is_aborted = false;
  std::optional<AdmissionResult> result;
  api.ResumeStreamWithLink(
      admission.stream_id, 1, {}, {}, /*max_link_streams=*/0, [&] { return is_aborted; },
      [&](AdmissionResult resumed) { result = std::move(resumed); });
  world.RunFor(200ms);
  is_aborted = true;
  world.RunFor(200ms);
  EXPECT_TRUE(result && !*result);
  headends[1]->process.SetPaused(false);
  world.RunFor(20s);
  EXPECT_TRUE(AttachViewer(admission));
}

TEST_F(StreamServiceTest, ThreeStaleDisksAlsoCopyFromTheLastPeer) {
  const Admission admission = AdmitStream().value();
  const SimulatedFileSystem stale_disk = world.GetHost("node-0-0").file_system.CreateSnapshot();
  ReportPosition(admission, {.media_time = 500s}, 0b1111);
  nodes[0][3]->process.SetPaused(true);
  RestartNodes(0b0111, [&](SlotIndex) { return stale_disk.CreateSnapshot(); });
  world.RunFor(1s);
  nodes[0][3]->process.SetPaused(false);
  world.RunFor(1s);
  nodes[0][3].reset();
  EXPECT_EQ(ResumeStream(admission).value().start_time, 500s);
}

TEST_F(StreamServiceTest, StaleDisksDoNotCatchUpFromEachOther) {
  for (int round = 0; round < 12; ++round) {
    std::vector<SlotIndex> quorum;
    while (quorum.size() < GetQuorumPolicy(configs[0]).GetPositionWriteQuorum()) {
      const auto slot = static_cast<SlotIndex>(world.random().DrawInteger(0, kGroupSize - 1));
      if (std::ranges::count(quorum, slot) == 0) quorum.push_back(slot);
    }
    const SlotMask stale_slots = GetSlotBit(quorum[0]) | GetSlotBit(quorum[1]);
    const SlotMask quorum_slots = stale_slots | GetSlotBit(quorum[2]) | GetSlotBit(quorum[3]);
    const Admission admission = AdmitStream().value();
    std::map<SlotIndex, SimulatedFileSystem> old_disks;
    for (const SlotIndex slot : quorum) old_disks[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
    ReportPosition(admission, {.generation = 1, .media_time = 2s}, quorum_slots);

    // The other six nodes would be a read quorum, and none of them has the position.
    for (const size_t index : {2, 3}) nodes[0][quorum[index]].reset();
    RestartNodes(stale_slots, [&](SlotIndex slot) { return old_disks[slot]; });
    RestartNodes(world.random().DrawInteger(0, kAllSlots) & ~quorum_slots);
    const Result<Admission> early_resume = ResumeStream(admission);
    EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable) << "in round " << round;
    nodes[0][quorum[2]].emplace(world, keys, configs[0], quorum[2]);
    const Admission resumed = ResumeStream(admission).value();
    EXPECT_EQ(resumed.start_time, 2s);
    nodes[0][quorum[3]].emplace(world, keys, configs[0], quorum[3]);
    world.RunFor(1s);
    ReportPosition(resumed, {.is_closed = true});
  }
}

TEST_F(StreamServiceTest, ServesAllStreamsAfterAPowerLossWithOneNodeDead) {
  const Admission playing = AdmitStream().value();
  const Admission idle = AdmitStream().value();
  const Admission other_idle = AdmitStream().value();
  nodes[0][1].reset();
  RestartNodes(0xFD);
  SetOwner(0, 1);
  ReportPosition(playing, {.media_time = 500s}, 0xFD);
  EXPECT_EQ(ResumeStream(playing).value().start_time, 500s);
  EXPECT_TRUE(AdmitStream("order-1"));
  EXPECT_EQ(ResumeStream(idle).value().start_time, idle.start_time);

  world.GetHost("node-0-1").file_system = {};
  nodes[0][1].emplace(world, keys, configs[0], 1);
  EXPECT_TRUE(world.RunUntil([&] { return nodes[0][1]->positions->HasCopiedRecords(); }));
  EXPECT_EQ(ResumeStream(other_idle).value().start_time, other_idle.start_time);
}

// 0.2.0 stored three copies. Its disks, like empty ones, lack CatchUpMark.has_spare_copies.
TEST_F(StreamServiceTest, TwoDisksWithoutSpareCopiesWaitForTheThirdCopyOfAPosition) {
  for (int round = 0; round < 12; ++round) {
    const auto first = static_cast<SlotIndex>(round % (kGroupSize - 2));
    const SlotMask lost_slots = GetSlotBit(first) | GetSlotBit(first + 1);
    const SlotMask quorum_slots = lost_slots | GetSlotBit(first + 2);
    const Admission admission = AdmitStream().value();
    ReportPosition(admission, {.generation = 1, .media_time = 2s}, quorum_slots);

    nodes[0][first + 2].reset();
    RestartNodes(lost_slots, [](SlotIndex) { return SimulatedFileSystem(); });
    RestartNodes(world.random().DrawInteger(0, kAllSlots) & ~quorum_slots);
    const Result<Admission> early_resume = ResumeStream(admission);
    EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable) << "in round " << round;
    nodes[0][first + 2].emplace(world, keys, configs[0], first + 2);
    const Admission resumed = ResumeStream(admission).value();
    EXPECT_EQ(resumed.start_time, 2s);
    ReportPosition(resumed, {.is_closed = true});
  }
}

TEST_F(GroupOfThreeTest, StaleDiskAlsoCopiesFromTheSlowerPeer) {
  for (const Duration outage : {1s, 20s}) {
    const Admission admission = AdmitStream().value();
    const SimulatedFileSystem stale_disk = world.GetHost("node-0-0").file_system.CreateSnapshot();
    ReportPosition(admission, {.media_time = 500s}, 0b011);
    nodes[0][1].reset();
    RestartNodes(0b001, [&](SlotIndex) { return stale_disk; });
    world.RunFor(outage);
    nodes[0][1].emplace(world, keys, configs[0], 1);
    world.RunFor(5s);

    nodes[0][1].reset();
    EXPECT_EQ(ResumeStream(admission).value().start_time, 500s);
    nodes[0][1].emplace(world, keys, configs[0], 1);
    world.RunFor(5s);
  }
}

TEST_F(GroupOfThreeTest, StaleDiskWithADeadPeerGivesAnErrorUntilThatPeerReturns) {
  const Admission admission = AdmitStream().value();
  const SimulatedFileSystem stale_disk = world.GetHost("node-0-0").file_system.CreateSnapshot();
  ReportPosition(admission, {.media_time = 500s}, 0b011);
  nodes[0][1].reset();
  RestartNodes(0b001, [&](SlotIndex) { return stale_disk; });
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kUnavailable);
  nodes[0][1].emplace(world, keys, configs[0], 1);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 500s);
}

TEST_F(GroupOfThreeTest, ServesNewAndPlayingStreamsAfterAPowerLossWithOneNodeDead) {
  const Admission playing = AdmitStream().value();
  nodes[0][1].reset();
  RestartNodes(0b101);
  SetOwner(0, 1);
  ReportPosition(playing, {.media_time = 500s}, 0b101);
  EXPECT_EQ(ResumeStream(playing).value().start_time, 500s);
  const Admission admitted = AdmitStream("order-1").value();
  EXPECT_EQ(ResumeStream(admitted).value().start_time, admitted.start_time);
}

TEST_F(GroupOfFourTest, TwoStaleDisksWithADeadPeerGiveAnErrorUntilThatPeerReturns) {
  const Admission admission = AdmitStream().value();
  world.RunFor(1s);
  std::map<SlotIndex, SimulatedFileSystem> stale_disks;
  for (const SlotIndex slot : {0, 2}) stale_disks[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
  headends[0]->process.SetPaused(true);  // Keeps the hints out of it.
  ReportPosition(admission, {.media_time = 500s, .is_closed = true}, 0b0111);
  nodes[0][1].reset();
  RestartNodes(0b1000);
  RestartNodes(0b0101, [&](SlotIndex slot) { return stale_disks[slot]; });
  SetOwner(0, 1, /*informs_other=*/false);
  const Result<Admission> early_resume = ResumeStream(admission);
  EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable);
  nodes[0][1].emplace(world, keys, configs[0], 1);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 500s);
}

TEST_F(GroupOfThreeTest, ACatchUpCopiesTheOldPositionsOfARemovedGroup) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 50s, .is_closed = true}, 0b111);
  AgeRecords(2h);
  SetDraining(0);
  EXPECT_FALSE(headends[0]->check_removal(0));  // It moves the account shards, which needs every node too.
  world.RunFor(2s);
  const SimulatedFileSystem stale_disk = world.GetHost("node-1-1").file_system.CreateSnapshot();
  nodes[1][0].reset();
  SetServingGroup(1);
  EXPECT_FALSE(PrepareRemoval());  // Two nodes import the records, but a group of three needs all.
  RemoveGroup(0);
  const auto restart_node = [this](SlotIndex slot, const std::optional<SimulatedFileSystem>& disk) {
    nodes[1][slot].reset();
    if (disk) world.GetHost(fmt::format("node-1-{}", slot)).file_system = *disk;
    nodes[1][slot].emplace(world, keys, configs[1], slot);
    AgeRecords(1h);
  };
  restart_node(0, std::nullopt);
  restart_node(2, SimulatedFileSystem());
  restart_node(0, SimulatedFileSystem());
  restart_node(1, stale_disk);
  nodes[1][0].reset();
  nodes[1][2].reset();
  const auto page = world.Await<proto::StreamPage>([&](auto done) {
    proto::FindStreams request;
    request.set_group_id(configs[1].group_id());
    request.add_stream_ids(std::to_underlying(admission.stream_id));
    headends[1]->rpc_client->Call<proto::StreamPage>("node-1-1:1", request, 1s, done);
  });
  ASSERT_EQ(page.value().records_size(), 1);
  EXPECT_EQ(Duration(page->records(0).position_us()), 50s);
}

// The nodes of group 1 import the records of group 0, and slot 7 misses the import that has a stream.
class MissedImportTest : public StreamServiceTest {
 protected:
  void RestartNode(SlotIndex slot) {
    nodes[1][slot].reset();
    nodes[1][slot].emplace(world, keys, configs[1], slot);
    world.RunFor(10s);
  }

  void ImportGroup(Duration max_age = kPositionRetention) {
    proto::ImportStreams request;
    *request.mutable_source() = configs[0];
    request.set_max_age_ms(max_age / 1ms);
    for (const proto::SlotAssignment& slot : configs[1].slots()) {
      headends[1]->rpc_client->Call<proto::Empty>(slot.internal_address(), request, 10s, [](const auto&) {});
    }
    world.RunFor(10s);
  }

  StreamId StoreOldStream() {
    const Admission admission = AdmitStream().value();
    ReportPosition(admission, {.media_time = 50s, .is_closed = true});
    AgeRecords(2h);
    return admission.stream_id;
  }

  bool HasRecordInLastSlot(StreamId id) {
    const auto page = world.Await<proto::StreamPage>([&](auto done) {
      proto::FindStreams request;
      request.set_group_id(configs[1].group_id());
      request.add_stream_ids(std::to_underlying(id));
      headends[1]->rpc_client->Call<proto::StreamPage>("node-1-7:1", request, 1s, done);
    });
    return page.value().records_size() == 1;
  }
};

TEST_F(MissedImportTest, AClockThatWasAheadDuringAnImportDoesNotHideALaterOne) {
  for (const Duration clock_error : {20h, 0h}) {
    world.GetHost("node-1-0").wall_clock_error = clock_error;
    RestartNode(0);
    if (clock_error > 0h) ImportGroup();
  }
  configs[0].set_group_id(3);
  RestartNodes(kAllSlots);
  SetOwner(0, 0);
  const StreamId id = StoreOldStream();
  for (const SlotIndex slot : {0, 7}) nodes[1][slot].reset();
  ImportGroup();
  for (SlotIndex slot = 0; slot < kGroupSize; ++slot) RestartNode(slot);
  EXPECT_TRUE(HasRecordInLastSlot(id));
}

TEST_F(MissedImportTest, ANodeThatTookPartOnlyInTheFirstPassCopiesTheSecond) {
  ImportGroup();
  const StreamId id = StoreOldStream();
  nodes[1][7].reset();
  ImportGroup(3h);
  RestartNode(7);
  EXPECT_TRUE(HasRecordInLastSlot(id));
}

TEST_F(GroupOfThreeTest, ResumesWhileARestartedNodeCannotReachOnePeer) {
  const Admission admission = AdmitStream().value();
  world.GetHost("node-0-0").blocked_destinations.insert("node-0-1");
  RestartNodes(0b001);
  world.RunFor(1s);
  EXPECT_EQ(ResumeStream(admission).value().start_time, admission.start_time);
}

TEST_F(StreamServiceTest, CloseFreesCapacityPromptly) {
  const Admission admission = AdmitStream().value();
  FillGroup();
  ReportPosition(admission, {.is_closed = true});
  EXPECT_TRUE(AdmitStream());
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kResourceExhausted);
}

TEST_F(StreamServiceTest, AFullGroupGrantsAStoppingTicketButKeepsNoCapacityForIt) {
  const Admission admission = AdmitStream().value();
  FillGroup();
  ReportPosition(admission, {.is_closed = true});
  ASSERT_TRUE(AdmitStream());
  const uint64_t epoch = ReadTicket(admission).resume_epoch();
  const auto stopping = world.Await<Admission>(
      [&](auto done) { api.TakeOverStream(admission.stream_id, epoch, {.is_stopping = true}, done); });
  ReportPosition(stopping.value(), {.generation = 1, .media_time = 90s});
  EXPECT_EQ(LookUpStream(admission).value().position_s(), 90);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kResourceExhausted);
}

TEST_F(StreamServiceTest, RetryDelayGrowsWithTheNumberOfRefusedViewers) {
  FillGroup();
  const auto refuse_viewers = [&](size_t count) {
    std::vector<Duration> delays;
    for (size_t index = 0; index < count; ++index) {
      api.AdmitStream({.title = "film"}, [&](const auto& refusal) { delays.push_back(refusal.error().retry_after); });
    }
    while (delays.size() < count) world.RunFor(10ms);
    return delays.back();
  };
  EXPECT_LE(refuse_viewers(50), 1500ms);
  EXPECT_GT(refuse_viewers(1500), 2s);
  world.RunFor(30s);
  EXPECT_LE(refuse_viewers(1), 1500ms);
}

TEST_F(StreamServiceTest, ACrowdCountsWithItsPlayheadAfterASeek) {
  const auto admit_at = [&](Duration start_time) {
    return world.Await<Admission>(
        [&](auto done) { api.AdmitStream({.title = "film", .start_time = start_time}, done); });
  };
  const SimulatedLoop& loop = nodes[0][7]->process.loop();
  const TimePoint phase = loop.Now();
  std::vector<Admission> crowd;
  while (const auto admission = admit_at(loop.Now() - phase)) crowd.push_back(*admission);
  world.RunFor(2s);
  ASSERT_FALSE(admit_at(loop.Now() - phase));

  for (const Admission& admission : crowd) AttachAndReport(admission, {.new_phase = phase - 100s});
  world.RunFor(2s);
  EXPECT_FALSE(admit_at(loop.Now() - phase + 100s));
  EXPECT_TRUE(admit_at(loop.Now() - phase));
}

TEST_F(StreamServiceTest, ReservationLapsesAfterTheGraceAndRenewalIsRepeatable) {
  const Admission admission = AdmitStream().value();
  world.RunFor(30s);
  EXPECT_EQ(CountReservations(), 1);
  world.RunFor(5s);
  EXPECT_EQ(CountReservations(), 0);
  EXPECT_EQ(AttachViewer(admission).error().code, ErrorCode::kStaleTicket);
  EXPECT_TRUE(RenewTicket(admission));
  EXPECT_TRUE(AttachViewer(RenewTicket(admission).value()));
  EXPECT_EQ(CountReservations(), 1);
}

TEST_F(StreamServiceTest, OwnerRefreshesItsCatalogBeforeItReportsAMissingTitle) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  catalog.title.clear_current_version();
  EXPECT_TRUE(RenewTicket(admission));
}

// Changes the catalog while a request is on its way from the head-end that chose a replica to that replica's owner.
class CatalogRaceTest : public StreamServiceTest {
 protected:
  // Returns the status of one attempt.
  unsigned PostDuringChange(const std::string& target, const std::string& body, const std::function<void()>& change) {
    headends[0]->process.SetPaused(true);
    const auto timer = client_process.loop().CreateTimer([&] {
      change();
      headends[0]->process.SetPaused(false);
    });
    timer->StartAfter(200ms);
    const auto http_client = HttpClient::Create(client_process.runtime());
    const HttpRequest request{"POST", target, {{"authorization", "Bearer " + IssueToken(keys, Role::kBackend)}}, body};
    return world.Await<HttpResponse>([&](auto done) { http_client->Send("headend-1:2", request, 5s, done); })->status;
  }

  void ReplaceTitle() {
    (*catalog.title.add_versions() = catalog.title.versions(0)).set_version(2);
    catalog.title.set_current_version(2);
    catalog.title.mutable_replicas(1)->set_version(2);
    SetServingGroup(1);
  }
};

TEST_F(CatalogRaceTest, AnAdmissionFollowsAMove) {
  EXPECT_EQ(PostDuringChange("/v1/streams", R"({"title": "film"})", [this] { SetServingGroup(1); }), 200);
}

TEST_F(CatalogRaceTest, AnAdmissionFollowsAReplacement) {
  EXPECT_EQ(PostDuringChange("/v1/streams", R"({"title": "film"})", [this] { ReplaceTitle(); }), 200);
}

TEST_F(CatalogRaceTest, AResumeFollowsAReplacement) {
  SetServingGroup(1);
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  SetServingGroup(0);
  EXPECT_EQ(PostDuringChange(MakeResumeRequest(admission).target, "{}", [this] { ReplaceTitle(); }), 200);
}

TEST_F(CatalogRaceTest, AnOwnerReadsTheCatalogBeforeItRejectsAReplica) {
  const auto outdate_catalog = [this] {
    catalog.restored_title = catalog.title;
    catalog.title.mutable_replicas(0)->set_state(proto::REPLICA_STATE_RETIRING);
  };
  EXPECT_EQ(PostDuringChange("/v1/streams", R"({"title": "film"})", outdate_catalog), 200);
}

TEST_F(StreamServiceTest, AnAdaptiveStreamWaitsForARenditionThatIsBeingRestoredUnlessItsGroupIsDown) {
  proto::TitleInfo& version = *catalog.title.mutable_versions(0);
  *version.add_renditions() = version.renditions(0);
  catalog.is_complete = false;
  const ApiRequest request{"POST", "/v1/streams", {{"title", "film"}, {"is_adaptive", true}}};
  const Result<Json> early_grant = SendRequest(request);
  ASSERT_FALSE(early_grant);
  EXPECT_EQ(early_grant.error().code, ErrorCode::kUnavailable);
  headends[1]->stamp.add_groups()->set_group(2);
  EXPECT_EQ(SendRequest(request).value().at("renditions").size(), 1);
}

TEST_F(StreamServiceTest, TitleIsNotFoundOnlyAfterEveryGroupIsRestored) {
  catalog.title.set_name("another film");
  catalog.is_restored = false;
  EXPECT_EQ(AdmitStream().error().code, ErrorCode::kUnavailable);
  catalog.is_restored = true;
  EXPECT_EQ(AdmitStream().error().code, ErrorCode::kNotFound);
}

TEST_F(StreamServiceTest, RenewalIsRetryableWhileTheHomeGroupIsUnknown) {
  const Admission admission = AdmitStream().value();
  headends[1]->groups.erase(0);
  EXPECT_EQ(RenewTicket(admission).error().code, ErrorCode::kUnavailable);
  headends[1]->removed_groups.insert(0);
  EXPECT_EQ(RenewTicket(admission).error().code, ErrorCode::kNotFound);
}

TEST_F(StreamServiceTest, PauseKeepsTheReservationForThirtyMinutes) {
  const Admission admission = AdmitStream().value();
  AttachAndReport(admission, {.media_time = 8s, .is_paused = true});
  world.RunFor(30min);
  EXPECT_EQ(CountReservations(), 1);
  world.RunFor(10s);
  EXPECT_EQ(CountReservations(), 0);
  EXPECT_EQ(RenewTicket(admission).value().start_time, 8s);
}

TEST_F(StreamServiceTest, NewOwnerRecoversOnlyLiveReservations) {
  const Admission closed = AdmitStream().value();
  const size_t stream_count = FillGroup();
  nodes[0][0]->process.Kill();
  ReportPosition(closed, {.is_closed = true}, 0xFE);
  RestartNodes(1);
  SetOwner(0, 1);
  EXPECT_EQ(CountReservations(1), stream_count);
  EXPECT_EQ(FillGroup(), 1);
}

TEST_F(StreamServiceTest, NewOwnerRecoversTheMirrorLevelOfEachReservation) {
  const Admission repriced = AdmitStream().value();
  ASSERT_TRUE(AttachViewer(AdmitStream().value()));
  proto::ReplicaInfo& replica = *catalog.title.mutable_replicas(0)->mutable_info();
  replica.set_mirror_level(3);
  ReportPosition(repriced, {.mirror_level = 3});
  AttachAndReport(repriced, {.mirror_level = 3});
  world.RunFor(2s);
  replica.set_mirror_level(1);
  FillGroup();
  const proto::AdmissionStatus status = headends[0]->get_status(0);

  replica.set_mirror_level(0);
  RestartNodes(kAllSlots);
  SetOwner(0, 1);
  EXPECT_EQ(CountReservations(1), status.admitted_viewers());
  EXPECT_NEAR(headends[1]->get_status(0).utilization(), status.utilization(), 1e-9);
  EXPECT_EQ(headends[1]->streams->GetReplicaPins(0, ReplicaId{1})->max_mirror_level, 3);
}

TEST_F(StreamServiceTest, DeposedOwnerIssuesNoTicket) {
  SetOwner(0, 1);
  SetOwner(0, 0, /*informs_other=*/false);
  EXPECT_EQ(AdmitStream().error().code, ErrorCode::kUnavailable);
}

TEST_F(StreamServiceTest, StaleDiskDoesNotVoteBeforeItHasCaughtUp) {
  const Admission admission = AdmitStream().value();
  const SimulatedFileSystem stale_disk = nodes[0][0]->process.host().file_system.CreateSnapshot();
  ReportPosition(admission, {.media_time = 300s}, 0b111);
  for (const SlotIndex slot : {1, 2}) nodes[0][slot]->process.SetPaused(true);
  RestartNodes(0b1, [&](SlotIndex) { return stale_disk; });
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kUnavailable);
  nodes[0][1]->process.SetPaused(false);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 300s);
}

TEST_F(StreamServiceTest, RecentAndArchivedPositionsSurviveTheReplacementOfEveryNode) {
  const Admission archived = AdmitStream().value();
  ReportPosition(archived, {.media_time = 100s, .is_closed = true}, 0b111);
  AgeRecords(140min);
  const Admission recent = AdmitStream().value();
  ReportPosition(recent, {.media_time = 200s}, 0b111);
  for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
    RestartNodes(GetSlotBit(slot), [](SlotIndex) { return SimulatedFileSystem(); });
    ASSERT_TRUE(world.RunUntil([&] { return nodes[0][slot]->positions->HasCopiedRecords(); }));
  }
  EXPECT_EQ(ResumeStream(archived).value().start_time, 100s);
  EXPECT_EQ(ResumeStream(recent).value().start_time, 200s);
}

TEST_F(StreamServiceTest, StreamMovesBetweenGroupsAndOutlivesItsHomeGroup) {
  Admission admission = AdmitStream().value();
  for (const int group : {1, 0, 1, 0}) {
    const Duration position = admission.start_time + 10s;
    ReportPosition(admission, {.media_time = position, .is_closed = true});
    SetServingGroup(group);
    admission = ResumeStream(admission).value();
    EXPECT_EQ(admission.group.group(), group);
    EXPECT_EQ(admission.start_time, position);
  }
  EXPECT_FALSE(PrepareRemoval());
  ReportPosition(admission, {.media_time = 2s, .is_closed = true});
  ASSERT_TRUE(PrepareRemoval());
  RemoveGroup(0);
  SetServingGroup(1);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 2s);
}

TEST_F(StreamServiceTest, ConcurrentAndLaterRepetitionsOfAKeyGetOneStream) {
  std::set<std::pair<StreamId, uint64_t>> grants;
  for (size_t round = 0; round < 2; ++round) {
    SetOwner(0, round);
    for (int index = 0; index < 5; ++index) {
      api.AdmitStream({.title = "film", .idempotency_key = "order-1"}, [&](const AdmissionResult& admission) {
        grants.emplace(admission.value().stream_id, ReadTicket(*admission).resume_epoch());
      });
    }
    world.RunFor(1s);
    EXPECT_EQ(CountReservations(round), 1);
  }
  ASSERT_EQ(grants.size(), 1);
  EXPECT_NE(AdmitStream("order-2").value().stream_id, grants.begin()->first);
}

TEST_F(StreamServiceTest, RevocationReachesANodeThatMissedIt) {
  const Admission admission = AdmitStream().value();
  ASSERT_TRUE(AttachViewer(admission));
  world.GetHost("headend-0").blocked_destinations.insert("node-0-7");
  ASSERT_TRUE(world.Await([&](auto done) { api.RevokeStream(admission.stream_id, done); }));
  EXPECT_EQ(CountReservations(), 0);
  world.RunFor(20s);
  world.GetHost("headend-0").blocked_destinations.clear();
  world.RunFor(10s);
  EXPECT_EQ(nodes[0][7]->evictions[admission.stream_id], ErrorCode::kPermissionDenied);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(StreamServiceTest, AStreamLimitIgnoresAnEndedStreamThatANodeStillReports) {
  const auto admit_stream = [this](uint32_t max_streams) {
    const AdmissionRequest request{.title = "film", .account = "account", .max_streams = max_streams};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); }).value();
  };
  const auto count_listed_streams = [this] {
    return SendRequest({.target = "/v1/accounts/account/streams"}).value().at("streams").size();
  };
  const Admission playing = admit_stream(0);
  ASSERT_TRUE(AttachViewer(playing));
  const Admission ended = admit_stream(0);
  ReportPosition(ended, {.media_time = 2s});
  // Three of eight nodes miss the end, so every read quorum has one of them. The others archive the record.
  for (const char* name : {"node-0-0", "node-0-1", "node-0-2"})
    world.GetHost("headend-0").blocked_destinations.insert(name);
  ReportPosition(ended, {.is_closed = true}, 0b11111000);
  world.RunFor(3min);
  world.GetHost("headend-0").blocked_destinations.clear();
  world.RunFor(10s);
  EXPECT_EQ(count_listed_streams(), 1);
  catalog.is_restored = false;  // Keeps the new owner from answering.
  SetOwner(0, 0);
  EXPECT_EQ(count_listed_streams(), 1);
  catalog.is_restored = true;

  AttachAndReport(admit_stream(2), {});
  world.RunFor(5s);
  EXPECT_FALSE(nodes[0][7]->evictions.contains(playing.stream_id));
  EXPECT_EQ(count_listed_streams(), 2);
  ReportPosition(admit_stream(2), {});
  world.RunFor(1s);
  EXPECT_EQ(nodes[0][7]->evictions[playing.stream_id], ErrorCode::kPermissionDenied);
}

TEST_F(StreamServiceTest, EachProcessOfARepeatedKeyStoresItsPositions) {
  const Admission first = AdmitStream("order-1").value();
  ReportPosition(first, {.generation = 7, .media_time = 500s});
  ReportPosition(AdmitStream("order-1").value(), {.generation = 9, .media_time = 600s});
  last_sequence = 0;
  ReportPosition(AdmitStream("order-1").value(), {.generation = 8, .media_time = 20s});
  EXPECT_EQ(LookUpStream(first).value().position_s(), 20);
  EXPECT_EQ(AttachViewer(first).error().code, ErrorCode::kStaleTicket);
  ReportPosition(RenewTicket(first).value(), {.generation = 7, .media_time = 502s});
  EXPECT_EQ(LookUpStream(first).value().position_s(), 502);
}

TEST_F(StreamServiceTest, AReportWithARenewedTicketOutranksNoLaterOneWithTheOldTicket) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 10s});
  ReportPosition(RenewTicket(admission).value(), {.media_time = 12s}, 0b1);
  ReportPosition(admission, {.media_time = 14s}, 0b11110);
  EXPECT_EQ(LookUpStream(admission).value().position_s(), 14);
}

TEST_F(StreamServiceTest, ADeposedOwnersReservationInAnotherGroupOverwritesNoPosition) {
  for (Duration pause_delay{}; pause_delay < 8ms; pause_delay += 100us) {
    SetServingGroup(0);
    SetOwner(0, 0);
    const Admission admission = AdmitStream().value();
    ReportPosition(admission, {.media_time = 100s, .is_closed = true});
    SetServingGroup(1);
    SimulatedProcess process(world, "other-client");
    const auto other_client =
        HeadendClient::Create(process.runtime(), {"headend-0:2"}, IssueToken(keys, Role::kBackend));
    other_client->Call(MakeResumeRequest(admission), [](const ApiResult&) {});
    world.RunFor(pause_delay);
    headends[0]->process.SetPaused(true);
    headends[0]->process.loop().ShiftWallClock(3min);
    process.CutPower();
    SetOwner(0, 1, /*informs_other=*/false);
    ReportPosition(ResumeStream(admission).value(), {.generation = 1, .media_time = 10s, .is_closed = true});

    headends[0]->process.SetPaused(false);
    world.RunFor(1s);
    ASSERT_EQ(LookUpStream(admission).value().position_s(), 10) << "after a pause at " << pause_delay.count() << " us";
    headends[0]->process.loop().ShiftWallClock(-3min);
  }
}

TEST_F(StreamServiceTest, RecordsStayFrozenUntilEtcdTellsWhetherTheGroupWasRemoved) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  ASSERT_TRUE(PrepareRemoval());
  catalog.is_etcd_reachable = false;
  world.RunFor(1min);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kUnavailable);
  configs[0].set_is_draining(true);
  SetOwner(0, 1);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kUnavailable);
  catalog.is_etcd_reachable = true;
  EXPECT_TRUE(ResumeStream(admission));
}

TEST_F(StreamServiceTest, AStreamOutlivesItsAbandonedHomeGroup) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 50s, .is_closed = true});
  SetServingGroup(1);
  ReportPosition(ResumeStream(admission).value(), {.generation = 1, .media_time = 10s});
  RemoveGroup(0);
  EXPECT_EQ(LookUpStream(admission).value().position_s(), 10);
}

TEST_F(StreamServiceTest, APointerToAnAbandonedGroupIsNoPosition) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 50s, .is_closed = true});
  SetServingGroup(1);
  ReportPosition(ResumeStream(admission).value(), {.generation = 1, .media_time = 10s});
  RemoveGroup(1);
  SetServingGroup(0);
  EXPECT_EQ(ResumeStream(admission).error().code, ErrorCode::kNotFound);
}

TEST_F(StreamServiceTest, AnUnmarkedPointerToAnAbandonedGroupIsNoPosition) {
  proto::StreamRecord pointer;  // As 0.2.0 wrote it.
  *pointer.mutable_ticket() = ReadTicket(AdmitStream().value());
  pointer.mutable_ticket()->set_stream_id(1 << 20);
  pointer.mutable_ticket()->set_group(1);
  pointer.set_viewer_epoch(1);
  SetUpdateTime(client_process.loop().GetWallTime(), pointer);
  proto::WriteStreams request;
  request.mutable_fence()->set_term(configs[0].owner().term());
  *request.add_records() = pointer;
  ASSERT_TRUE(
      world.Await<void>([&](auto done) { CallWriteQuorum(*headends[0]->rpc_client, configs[0], request, 1s, done); }));
  for (auto& headend : headends) {
    proto::GroupEntry& entry = *headend->stamp.add_groups();
    entry.set_group(1);
    entry.set_is_abandoned(true);
  }
  RemoveGroup(1);
  const auto resumed = world.Await<Admission>([&](auto done) { api.ResumeStream(GetStreamId(pointer), done); });
  ASSERT_FALSE(resumed);
  EXPECT_EQ(resumed.error().code, ErrorCode::kNotFound);
}

TEST_F(StreamServiceTest, OnlyAReleasedRecordOfAGroupThatLeftWithoutACommandIsAPosition) {
  proto::WriteStreams request;  // As 0.2.0 left a pointer to an abandoned group, and a record of a removed one.
  request.mutable_fence()->set_term(configs[0].owner().term());
  const proto::Ticket ticket = ReadTicket(AdmitStream().value());
  for (const bool is_released : {false, true}) {
    proto::StreamRecord& record = *request.add_records();
    *record.mutable_ticket() = ticket;
    record.mutable_ticket()->set_stream_id((is_released ? 2 : 1) << 20);
    record.mutable_ticket()->set_group(1);
    record.set_viewer_epoch(1);
    record.set_position_us(10'000'000);
    if (is_released) record.set_released_epoch(ticket.resume_epoch());
    SetUpdateTime(client_process.loop().GetWallTime(), record);
  }
  ASSERT_TRUE(
      world.Await<void>([&](auto done) { CallWriteQuorum(*headends[0]->rpc_client, configs[0], request, 1s, done); }));
  RemoveGroup(1);
  const auto resume_stream = [&](int index) {
    return world.Await<Admission>([&](auto done) { api.ResumeStream(GetStreamId(request.records(index)), done); });
  };
  const Result<Admission> moved = resume_stream(0);
  EXPECT_TRUE(!moved && moved.error().code == ErrorCode::kNotFound);
  EXPECT_EQ(resume_stream(1).value().start_time, 10s);
}

TEST_F(StreamServiceTest, RepeatedKeysKeepThePauseOfAViewerThatTheyDisconnect) {
  ReportPosition(AdmitStream("order").value(), {.media_time = 10s, .is_paused = true});
  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_TRUE(AdmitStream("order"));
    world.RunFor(5min);
    EXPECT_EQ(CountReservations(), 1);
  }
  world.RunFor(31min);
  EXPECT_EQ(CountReservations(), 0);
}

TEST_F(StreamServiceTest, ADelayedAttemptDoesNotRestartAStreamThatHasPlayedAndStopped) {
  const ApiRequest admission_request{
      "POST", "/v1/streams", {{"title", "film"}, {"idempotency_key", "order"}, {"admission_id", "0000000000000007"}}};
  for (const ApiRequest& request : {admission_request, MakeResumeRequest(AdmitStream().value())}) {
    ASSERT_TRUE(SendRequest(request));
    world.RunFor(1min);
    StreamGrant grant;
    grant.ticket = SendRequest(request).value().at("ticket");  // No viewer has used the first grant.
    ReportPosition(grant, {.is_closed = true});
    const Result<Json> delayed = SendRequest(request);
    EXPECT_TRUE(!delayed && delayed.error().code == ErrorCode::kSupersededRequest);
    world.RunFor(2s);
    EXPECT_EQ(CountReservations(), 0);
  }
}

TEST_F(StreamServiceTest, AGatewaysRenewalNeverRestartsAStoppedStream) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.is_closed = true});
  const auto renewed = world.Await<Admission>(
      [&](auto done) { api.RenewActiveStream(admission.stream_id, ReadTicket(admission).resume_epoch(), done); });
  EXPECT_TRUE(!renewed && renewed.error().code == ErrorCode::kSupersededRequest);
  EXPECT_EQ(LookUpStream(admission).value().state(), "stopped");
}

TEST_F(StreamServiceTest, ADelayedRenewalDoesNotRestartAStoppedStream) {
  const Admission admission = AdmitStream().value();
  const uint64_t epoch = ReadTicket(admission).resume_epoch();
  ReportPosition(admission, {.is_closed = true});
  ReportPosition(RenewTicket(admission).value(), {.is_closed = true});
  for (const uint64_t stopped_epoch : {uint64_t{0}, epoch}) {  // Both requests of that renewal.
    const Result<Json> delayed = SendRequest({"POST",
                                              fmt::format("/v1/streams/{}/renew", FormatId(admission.stream_id)),
                                              {{"resume_epoch", epoch}, {"stopped_epoch", stopped_epoch}}});
    EXPECT_TRUE(!delayed && delayed.error().code == ErrorCode::kSupersededRequest);
  }
  world.RunFor(2s);
  EXPECT_EQ(CountReservations(), 0);
}

// The copy that an abandonment by 0.2.0 left differs from a record that a removal handed over only if that has a
// report.
TEST_F(StreamServiceTest, ASecondaryCopyOfAGroupThatLeftWithoutACommandIsNoPosition) {
  proto::WriteStreams request;  // A split playback's copy in group 0, and a reported one's record from group 1.
  request.mutable_fence()->set_term(configs[0].owner().term());
  const proto::Ticket ticket = ReadTicket(AdmitStream().value());
  for (const bool is_handed_over : {false, true}) {
    proto::StreamRecord& record = *request.add_records();
    *record.mutable_ticket() = ticket;
    record.mutable_ticket()->set_stream_id((is_handed_over ? 2 : 1) << 20);
    record.mutable_ticket()->set_group(1);
    record.mutable_ticket()->set_had_secondary_groups(true);
    record.set_viewer_epoch(1);
    record.set_sequence(2);
    record.set_released_epoch(ticket.resume_epoch());
    record.set_position_us(is_handed_over ? 10'000'000 : 4'000'000);
    record.set_generation(is_handed_over ? 1 : 0);
    SetUpdateTime(client_process.loop().GetWallTime(), record);
  }
  ASSERT_TRUE(
      world.Await<void>([&](auto done) { CallWriteQuorum(*headends[0]->rpc_client, configs[0], request, 1s, done); }));
  RemoveGroup(1);
  const auto resume_stream = [&](int index) {
    return world.Await<Admission>([&](auto done) { api.ResumeStream(GetStreamId(request.records(index)), done); });
  };
  const Result<Admission> copy = resume_stream(0);
  ASSERT_FALSE(copy);
  EXPECT_TRUE(copy.error().message.ends_with("position of 4 s")) << copy.error().message;
  EXPECT_EQ(copy.error().code, ErrorCode::kNotFound);
  EXPECT_EQ(resume_stream(1).value().start_time, 10s);
}

TEST_F(StreamServiceTest, AResumeOfAnArchivedStreamGetsAReplicaIfAReservationArrivesDuringItsRead) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 10s, .is_closed = true});
  world.RunFor(3min);
  proto::StreamOperation operation;
  proto::Ticket& ticket = *operation.mutable_reserve()->mutable_record()->mutable_ticket() = ReadTicket(admission);
  ticket.set_resume_epoch(ticket.resume_epoch() + 1);
  std::optional<AdmissionResult> result;
  for (const SlotIndex slot : {0, 1, 2}) nodes[0][slot]->process.SetPaused(true);
  api.ResumeStream(admission.stream_id, [&](AdmissionResult granted) { result = std::move(granted); });
  world.RunFor(200ms);
  headends[1]->rpc_client->Call<proto::StreamRecord>("headend-0:1", operation, 5s, [](const auto&) {});
  ASSERT_TRUE(world.RunUntil([&] { return CountReservations() == 1; }));
  for (const SlotIndex slot : {0, 1, 2}) nodes[0][slot]->process.SetPaused(false);
  ASSERT_TRUE(world.RunUntil([&] { return result.has_value(); }));
  const Admission resumed = result->value();
  EXPECT_EQ(ReadTicket(resumed).replica_id(), ticket.replica_id());
  EXPECT_EQ(resumed.start_time, 10s);
}

TEST_F(StreamServiceTest, AnArchivedRevocationFencesATicketBeforeAnyMediaIsSent) {
  const Admission admission = AdmitStream().value();
  ASSERT_TRUE(world.Await([&](auto done) { api.RevokeStream(admission.stream_id, done); }));
  AgeRecords(62min);
  PositionService& positions = *nodes[0][7]->positions;
  EXPECT_EQ(world.Await([&](auto done) { positions.CheckArchivedFence(ReadTicket(admission), done); }).error().code,
            ErrorCode::kPermissionDenied);
}

// A node that was cut off gets the restart's ticket from a gateway, and then the stop that preceded it.
TEST_F(StreamServiceTest, ADelayedStopDoesNotEndARestartWhoseRecordItsNodeHasMissed) {
  const Admission first = AdmitStream().value();
  const proto::Ticket ticket = ReadTicket(first);
  const PositionReport stop{.version = PositionVersion{ticket.resume_epoch(), 1, 0}, .is_closed = true};
  TestNode& delayed_node = *nodes[0][7];
  delayed_node.process.SetPaused(true);
  for (SlotIndex slot = 0; slot < 7; ++slot) nodes[0][slot]->positions->RecordPlayerReport(ticket, stop, nullptr);
  ASSERT_TRUE(world.RunUntil([this] { return CountReservations() == 0; }));
  const Admission restart =
      world
          .Await<Admission>([&](auto done) {
            api.RenewPlayback(first.stream_id, ticket.resume_epoch(), {.may_restart = true}, done);
          })
          .value();

  delayed_node.positions->RecordPlayerReport(ReadTicket(restart), {.media_time = std::nullopt}, nullptr);
  delayed_node.positions->RecordPlayerReport(ticket, stop, nullptr);
  delayed_node.process.SetPaused(false);
  world.RunFor(3s);
  EXPECT_EQ(LookUpStream(first).value().state(), "playing");
  EXPECT_EQ(CountReservations(), 1);
}

TEST_F(StreamServiceTest, RepricesOnlyToAMirrorLevelThatExists) {
  const Admission admission = AdmitStream().value();
  AttachAndReport(admission, {.mirror_level = 3});
  for (const uint32_t mirror_level : {0, 3}) {
    catalog.title.mutable_replicas(0)->mutable_info()->set_mirror_level(mirror_level);
    world.RunFor(2s);
    EXPECT_EQ(headends[0]->streams->GetReplicaPins(0, ReplicaId{1})->max_mirror_level, mirror_level);
  }
}

}  // namespace
}  // namespace stripecast
