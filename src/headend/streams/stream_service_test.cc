#include <gtest/gtest.h>

#include "client/api/headend_client.h"
#include "client/api/stream_api.h"
#include "headend/streams/stream_test_servers.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

constexpr SlotIndex kGroupSize = 8;
constexpr SlotMask kAllSlots = 0xFF;

// Two groups with one head-end each. The client talks to head-end 1; at first only group 0 serves the title.
class StreamServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    catalog.title.set_name("film");
    catalog.title.set_current_version(1);
    proto::TitleInfo& version = *catalog.title.add_versions();
    version.set_version(1);
    version.add_renditions()->set_duration_us(6000'000'000);
    version.mutable_renditions(0)->set_unit_count(3000);
    version.mutable_renditions(0)->set_data_bytes(3000'000'000);
    for (GroupIndex group = 0; group < configs.size(); ++group) {
      headends[group].emplace(world, fmt::format("headend-{}", group), keys, catalog);
      AddGroup(group);
    }
    SetServingGroup(0);
    SetOwner(0, 0);
    SetOwner(1, 1);
  }

  void AddGroup(GroupIndex group) {
    proto::ReplicaRecord& replica = *catalog.title.add_replicas();
    replica.set_version(1);
    replica.mutable_info()->set_group(group);
    replica.mutable_info()->set_replica_id(group + 1);
    configs[group].set_group(group);
    configs[group].set_group_id(group + 1);
    for (SlotIndex slot = 0; slot < group_size; ++slot) {
      proto::SlotAssignment& assignment = *configs[group].add_slots();
      assignment.set_node_name(fmt::format("node-{}-{}", group, slot));
      assignment.set_internal_address(assignment.node_name() + ":1");
    }
    for (SlotIndex slot = 0; slot < group_size; ++slot) nodes[group][slot].emplace(world, keys, configs[group], slot);
  }

  void SetServingGroup(int group) {
    catalog.title.mutable_replicas(group)->set_state(proto::REPLICA_STATE_SERVING);
    catalog.title.mutable_replicas(1 - group)->set_state(proto::REPLICA_STATE_RETIRING);
  }

  void SetOwner(GroupIndex group, size_t headend, bool informs_other = true) {
    proto::GroupOwner& owner = *configs[group].mutable_owner();
    owner.set_name(fmt::format("headend-{}", headend));
    owner.set_rpc_address(owner.name() + ":1");
    owner.set_term(owner.term() + 1);
    headends[headend]->InstallConfig(configs[group]);
    if (informs_other) headends[1 - headend]->InstallConfig(configs[group]);
    world.RunFor(1s);
  }

  // Cuts the power of nodes of group 0 and starts them again, on the disk that `get_disk` returns if it is set.
  void RestartNodes(SlotMask slots, const std::function<SimulatedFileSystem(SlotIndex)>& get_disk = nullptr) {
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
      if (!HasSlot(slots, slot)) continue;
      nodes[0][slot]->process.CutPower();
      if (get_disk) nodes[0][slot]->process.host().file_system = get_disk(slot);
      nodes[0][slot].emplace(world, keys, configs[0], slot);
    }
  }

  Result<Admission> AdmitStream(const std::string& idempotency_key = "") {
    const AdmissionRequest request{
        .title = "film", .start_time = next_start_time += 20s, .idempotency_key = idempotency_key};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  Result<Admission> ResumeStream(const Admission& admission) {
    return world.Await<Admission>([&](auto done) { api.ResumeStream(admission.stream_id, done); });
  }
  Result<StreamGrant> RenewTicket(const StreamGrant& grant) {
    return world.Await<StreamGrant>([&](auto done) { api.CreateGrantRenewer()(grant.ticket, done); });
  }
  // Returns the request of a client that has looked up the stream before its first resume.
  static ApiRequest MakeResumeRequest(const Admission& admission) {
    return {"POST",
            fmt::format("/v1/streams/{}/resume", FormatId(admission.stream_id)),
            {{"client_id", "0000000000000001"}, {"sequence", 1}, {"viewer_epoch", 1}}};
  }
  Result<Json> SendRequest(const ApiRequest& request) {
    return world.Await<Json>([&](auto done) { client->Call(request, done); });
  }
  size_t FillGroup() {
    size_t stream_count = 0;
    for (auto admission = AdmitStream(); admission; admission = AdmitStream(), ++stream_count) AttachViewer(*admission);
    return stream_count;
  }

  static proto::Ticket ReadTicket(const StreamGrant& grant) { return *ReadUnverifiedTicket(grant.ticket); }
  Result<AttachmentId> AttachViewer(const StreamGrant& grant) {
    return nodes[ReadTicket(grant).group()][7]->positions->AttachViewer(ReadTicket(grant));
  }
  void AttachAndReport(const StreamGrant& grant, const PositionReport& report) {
    nodes[0][7]->positions->RecordPosition(AttachViewer(grant).value(), ReadTicket(grant), report, nullptr);
  }
  // Uses a temporary connection to each of `slots`.
  void ReportPosition(const StreamGrant& grant, PositionReport report, SlotMask slots = kAllSlots) {
    report.sequence = ++last_sequence;
    const proto::Ticket ticket = ReadTicket(grant);
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) {
      if (!HasSlot(slots, slot)) continue;
      PositionService& positions = *nodes[ticket.group()][slot]->positions;
      const AttachmentId id = positions.AttachViewer(ticket).value();
      positions.RecordPosition(id, ticket, report, nullptr);
      positions.DetachViewer(id);
    }
    world.RunFor(500ms);
  }
  uint32_t CountReservations(size_t headend = 0, GroupIndex group = 0) {
    return headends[headend]->get_status(group).admitted_viewers();
  }

  SlotIndex group_size = kGroupSize;
  SimulatedWorld world;
  KeyRing keys = KeyRing::Generate();
  TestCatalog catalog;
  std::array<proto::GroupConfig, 2> configs;
  std::array<std::array<std::optional<TestNode>, kGroupSize>, 2> nodes;
  std::array<std::optional<TestHeadend>, 2> headends;
  SimulatedProcess client_process{world, "client"};
  std::unique_ptr<HeadendClient> client =
      HeadendClient::Create(client_process.runtime(), {"headend-1:2"}, IssueToken(keys, Role::kBackend));
  StreamApi api{*client};
  Duration next_start_time{};
  uint64_t last_sequence = 0;
};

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

    EXPECT_EQ(SendRequest(request).error().code, ErrorCode::kFailedPrecondition);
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

TEST_F(StreamServiceTest, TwoStaleDisksAlsoCopyFromTheLastPeer) {
  const Admission admission = AdmitStream().value();
  const SimulatedFileSystem stale_disk = world.GetHost("node-0-0").file_system.CreateSnapshot();
  ReportPosition(admission, {.media_time = 500s}, 0b111);
  nodes[0][2]->process.SetPaused(true);
  RestartNodes(0b011, [&](SlotIndex) { return stale_disk.CreateSnapshot(); });
  world.RunFor(1s);
  nodes[0][2]->process.SetPaused(false);
  world.RunFor(1s);
  nodes[0][2].reset();
  EXPECT_EQ(ResumeStream(admission).value().start_time, 500s);
}

TEST_F(StreamServiceTest, StaleDisksDoNotCatchUpFromEachOther) {
  for (int round = 0; round < 12; ++round) {
    std::vector<SlotIndex> quorum;
    while (quorum.size() < 3) {
      const auto slot = static_cast<SlotIndex>(world.random().DrawInteger(0, kGroupSize - 1));
      if (std::ranges::count(quorum, slot) == 0) quorum.push_back(slot);
    }
    const SlotMask stale_slots = GetSlotBit(quorum[0]) | GetSlotBit(quorum[1]);
    const SlotMask quorum_slots = stale_slots | GetSlotBit(quorum[2]);
    const Admission admission = AdmitStream().value();
    std::map<SlotIndex, SimulatedFileSystem> old_disks;
    for (const SlotIndex slot : quorum) old_disks[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
    ReportPosition(admission, {.generation = 1, .media_time = 2s}, quorum_slots);

    nodes[0][quorum[2]].reset();
    RestartNodes(stale_slots, [&](SlotIndex slot) { return old_disks[slot]; });
    RestartNodes(world.random().DrawInteger(0, kAllSlots) & ~quorum_slots);
    const Result<Admission> early_resume = ResumeStream(admission);
    EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable) << "in round " << round;
    nodes[0][quorum[2]].emplace(world, keys, configs[0], quorum[2]);
    const Admission resumed = ResumeStream(admission).value();
    EXPECT_EQ(resumed.start_time, 2s);
    ReportPosition(resumed, {.is_closed = true});
  }
}

TEST_F(StreamServiceTest, ServesNewAndPlayingStreamsAfterAPowerLossWithOneNodeDead) {
  const Admission playing = AdmitStream().value();
  const Admission idle = AdmitStream().value();
  nodes[0][1].reset();
  RestartNodes(0xFD);
  SetOwner(0, 1);
  ReportPosition(playing, {.media_time = 500s}, 0xFD);
  EXPECT_EQ(ResumeStream(playing).value().start_time, 500s);
  EXPECT_TRUE(AdmitStream("order-1"));

  world.GetHost("node-0-1").file_system = {};
  nodes[0][1].emplace(world, keys, configs[0], 1);
  EXPECT_EQ(ResumeStream(idle).value().start_time, idle.start_time);
}

class GroupOfThreeTest : public StreamServiceTest {
 protected:
  GroupOfThreeTest() { group_size = 3; }
};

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
  EXPECT_EQ(AttachViewer(admission).error().code, ErrorCode::kFailedPrecondition);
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
  world.RunFor(140min);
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
  const auto try_removal = [&] {
    for (int attempt = 0; attempt < 5 && !headends[0]->check_removal(0); ++attempt) world.RunFor(200ms);
    return headends[0]->check_removal(0);
  };
  EXPECT_FALSE(try_removal());
  ReportPosition(admission, {.media_time = 2s, .is_closed = true});
  ASSERT_TRUE(try_removal());
  for (auto& headend : headends) headend->InstallConfig({});
  for (auto& node : nodes[0]) node.reset();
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

  ASSERT_TRUE(AttachViewer(admit_stream(2)));
  world.RunFor(5s);
  EXPECT_FALSE(nodes[0][7]->evictions.contains(playing.stream_id));
  EXPECT_EQ(count_listed_streams(), 2);
  admit_stream(2);
  world.RunFor(1s);
  EXPECT_EQ(nodes[0][7]->evictions[playing.stream_id], ErrorCode::kPermissionDenied);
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
