#include <gtest/gtest-spi.h>

#include "headend/streams/stream_test_fixture.h"

namespace stripecast {
namespace {

// Node 2 misses every write of a test. Node 0 then returns with an older disk, and node 1 with an empty one.
class HintStoreTest : public GroupOfThreeTest {
 protected:
  void SetUp() override {
    GroupOfThreeTest::SetUp();
    admission = AdmitStream().value();
    ReportPosition(*admission, {.media_time = 500s}, 0b111);
    world.RunFor(2s);
    stale_disk = world.GetHost("node-0-0").file_system.CreateSnapshot();
    nodes[0][2].reset();
  }

  void LoseAcknowledgingDisks() {
    RestartNodes(0b011, [this](SlotIndex slot) { return slot == 0 ? stale_disk : SimulatedFileSystem(); });
    nodes[0][2].emplace(world, keys, configs[0], 2);
  }

  std::optional<Admission> admission;
  SimulatedFileSystem stale_disk;
};

TEST_F(HintStoreTest, KeepsASeekFromItsAcknowledgement) {
  const proto::Ticket ticket = ReadTicket(*admission);
  PositionService& positions = *nodes[0][1]->positions;
  ASSERT_TRUE(world.Await<void>([&](auto done) {
    positions.RecordPosition(positions.AttachViewer(ticket).value(), ticket, {.generation = 1, .media_time = 10s},
                             done);
  }));
  LoseAcknowledgingDisks();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
}

TEST_F(HintStoreTest, KeepsPeriodicReportsAdmissionsAndRevocationsThroughALongOutage) {
  const Admission later = AdmitStream().value();
  const Admission revoked = AdmitStream().value();
  ASSERT_TRUE(SendRequest({"DELETE", fmt::format("/v1/streams/{}", FormatId(revoked.stream_id))}));
  ReportPosition(*admission, {.media_time = 502s}, 0b011);
  world.RunFor(2h);
  LoseAcknowledgingDisks();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 502s);
  EXPECT_EQ(ResumeStream(later).value().start_time, later.start_time);
  EXPECT_EQ(LookUpStream(revoked).value().state(), "revoked");
}

TEST_F(HintStoreTest, ANewOwnerGetsTheRecordsInMemory) {
  ReportPosition(*admission, {.generation = 1, .media_time = 10s}, 0b011);
  SetOwner(0, 1);
  world.RunFor(1s);
  LoseAcknowledgingDisks();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
}

TEST_F(GroupOfThreeTest, ANodeThatMissedAWriteGetsItsHintWithoutARestart) {
  const Admission admission = AdmitStream().value();
  const SimulatedFileSystem stale_disk = world.GetHost("node-0-0").file_system.CreateSnapshot();
  ReportPosition(admission, {.generation = 1, .media_time = 10s}, 0b011);
  world.RunFor(2s);
  headends[0]->process.SetPaused(true);
  RestartNodes(0b011, [&](SlotIndex slot) { return slot == 0 ? stale_disk : SimulatedFileSystem(); });
  SetOwner(0, 1, /*informs_other=*/false);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 10s);
}

TEST_F(HintStoreTest, ANewOwnerGetsTheRecordsOfStreamsThatEndedLongBefore) {
  headends[0]->process.SetPaused(true);
  ReportPosition(*admission, {.generation = 1, .media_time = 10s, .is_closed = true}, 0b011);
  world.RunFor(10min);
  RestartNodes(0b011);
  world.RunFor(10min);
  SetOwner(0, 1, /*informs_other=*/false);
  world.RunFor(2s);
  LoseAcknowledgingDisks();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
}

TEST_F(HintStoreTest, ANodeThatCannotFetchHintsHasNotCaughtUp) {
  ReportPosition(*admission, {.generation = 1, .media_time = 10s}, 0b011);
  world.RunFor(1s);
  for (const char* name : {"node-0-0", "node-0-1", "node-0-2"})
    world.GetHost(name).blocked_destinations = {"headend-0"};
  LoseAcknowledgingDisks();
  world.RunFor(10s);
  TestServer reader(world, "reader", keys);
  const auto page = world.Await<proto::StreamPage>([&](auto done) {
    proto::ScanStreams request;
    request.set_group_id(configs[0].group_id());
    reader.rpc_client->Call<proto::StreamPage>("node-0-0:1", request, 1s, done);
  });
  EXPECT_FALSE(page.value().is_current());
}

// The parameter is the group's size. Slot 1 stays dead after the power loss, the last slot misses writes, and the
// others may return with old disks.
class DurableHintTest : public StreamServiceTest, public testing::WithParamInterface<SlotIndex> {
 protected:
  DurableHintTest() {
    group_size = GetParam();
    can_write_etcd = true;
  }

  void SetUp() override {
    StreamServiceTest::SetUp();
    admission = AdmitStream().value();
    ReportPosition(*admission, {.media_time = 500s}, GetSlotBit(group_size) - 1);
    world.RunFor(3s);
  }

  [[nodiscard]] SlotMask GetWritingSlots() const { return GetSlotBit(group_size - 1) - 1; }

  void CopyDisks() {
    for (SlotIndex slot = 0; slot + 1 < group_size; ++slot)
      old_disks[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
  }

  // As a backup of its files, which the node can tell from its original ones.
  void BackUpFiles(SlotIndex slot) {
    SimulatedProcess& process = nodes[0][slot]->process;
    old_disks[slot] = process.host().file_system.CopyFiles(process.loop().GetWallTime());
  }

  // Returns at the last acknowledgement.
  void SeekWithoutLastSlot() {
    nodes[0][group_size - 1].reset();
    const proto::Ticket ticket = ReadTicket(*admission);
    SlotIndex acknowledgement_count = 0;
    for (SlotIndex slot = 0; slot + 1 < group_size; ++slot) {
      PositionService& positions = *nodes[0][slot]->positions;
      positions.RecordPosition(positions.AttachViewer(ticket).value(), ticket, {.generation = 1, .media_time = 10s},
                               [&](const Result<>& stored) { acknowledgement_count += stored ? 1 : 0; });
    }
    while (acknowledgement_count + 1 < group_size) world.RunFor(100us);
  }

  void StartNode(SlotIndex slot) { nodes[0][slot].emplace(world, keys, configs[0], slot); }

  void CyclePower() {
    headends[0]->process.SetPaused(true);
    for (SlotIndex slot = 0; slot < group_size; ++slot) {
      if (nodes[0][slot]) nodes[0][slot]->process.CutPower();
      nodes[0][slot].reset();
    }
    world.RunFor(1min);
    for (SlotIndex slot = 0; slot < group_size; ++slot) {
      if (slot == 1) continue;
      if (old_disks.contains(slot)) world.GetHost(fmt::format("node-0-{}", slot)).file_system = old_disks[slot];
      StartNode(slot);
    }
    world.RunFor(30s);
    SetOwner(0, 1, /*informs_other=*/false);
  }

  void ReplaceDeadNode() {
    world.GetHost("node-0-1").file_system = {};
    StartNode(1);
  }

  void ExpectErrorUntilDeadNodeReturns() {
    const Result<Admission> early_resume = ResumeStream(*admission);
    EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable);
    StartNode(1);
    EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
  }

  size_t CountHintKeys() { return database.ReadRange(MakePrefixRange("hints/0000000000000001/"))->entries.size(); }

  std::optional<Admission> admission;
  std::map<SlotIndex, SimulatedFileSystem> old_disks;
};

INSTANTIATE_TEST_SUITE_P(GroupSizes, DurableHintTest, testing::Values(3, 4));

TEST_P(DurableHintTest, AnIdleStreamResumesAfterAPowerLossWithOneNodeDead) {
  CyclePower();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 500s);
}

TEST_P(DurableHintTest, AnIdleStreamResumesAfterRestartsBesideADeadNode) {
  nodes[0][1].reset();
  for (int round = 0; round < 20; ++round) {
    world.RunFor(world.random().DrawDuration({}, 3s));
    RestartNodes(GetSlotBit(0) | GetSlotBit(2));
    ASSERT_EQ(LookUpStream(*admission).value().position_s(), 500) << "in round " << round;
  }
}

TEST_P(DurableHintTest, ASeekOutlastsTheOwnerAndEveryDiskFromItsAcknowledgement) {
  CopyDisks();
  SeekWithoutLastSlot();
  CyclePower();
  const Result<Admission> early_resume = ResumeStream(*admission);
  EXPECT_TRUE(early_resume ? early_resume->start_time == 10s : early_resume.error().code == ErrorCode::kUnavailable);
  ReplaceDeadNode();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
}

TEST_P(DurableHintTest, APeriodicReportOutlastsTheOwnerAndEveryDisk) {
  CopyDisks();
  nodes[0][group_size - 1].reset();
  ReportPosition(*admission, {.media_time = 600s}, GetWritingSlots());
  world.RunFor(1s);
  CyclePower();
  ReplaceDeadNode();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 600s);
}

TEST_P(DurableHintTest, HintsAreWrittenAgainAfterALossOfEtcd) {
  CopyDisks();
  SeekWithoutLastSlot();
  database = {};
  StoreFences(0);
  world.RunFor(3s);
  CyclePower();
  ReplaceDeadNode();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
}

TEST_P(DurableHintTest, DisksFromBeforeAnOutageOfTheOwnerGiveAnError) {
  CopyDisks();
  world.RunFor(3s);
  headends[0]->process.SetPaused(true);
  SeekWithoutLastSlot();
  CyclePower();
  ExpectErrorUntilDeadNodeReturns();
}

TEST_P(DurableHintTest, DisksFromDuringAnOutageOfTheOwnerGiveAnError) {
  headends[0]->process.SetPaused(true);
  world.RunFor(3s);
  CopyDisks();
  SeekWithoutLastSlot();
  CyclePower();
  ExpectErrorUntilDeadNodeReturns();
}

TEST_P(DurableHintTest, OldDisksGiveAnErrorAfterALossOfEtcd) {
  CopyDisks();
  SeekWithoutLastSlot();
  database = {};
  CyclePower();
  ExpectErrorUntilDeadNodeReturns();
}

TEST_P(DurableHintTest, ABackupOfEtcdAndOfAllOtherDisksGivesAnError) {
  for (SlotIndex slot = 0; slot < group_size; ++slot) BackUpFiles(slot);
  const MemoryDatabase snapshot = database;
  world.RunFor(8s);
  SeekWithoutLastSlot();
  database = snapshot;
  CyclePower();
  old_disks.clear();
  CyclePower();  // The nodes remember the restore.
  ExpectErrorUntilDeadNodeReturns();
}

TEST_P(DurableHintTest, ABackupFromTheStartOfAnOutageOfTheOwnerGivesAnError) {
  for (SlotIndex slot = 0; slot + 1 < group_size; ++slot) BackUpFiles(slot);
  headends[0]->process.SetPaused(true);
  SeekWithoutLastSlot();
  CyclePower();
  ExpectErrorUntilDeadNodeReturns();
}

// The surviving disks and etcd are those of a power loss at the time of the snapshots.
TEST_P(DurableHintTest, ExpectedFailureSnapshotsOfEtcdAndOfTwoVolumesUndoASeek) {
  for (const SlotIndex slot : {0, 2}) old_disks[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
  const MemoryDatabase snapshot = database;
  world.RunFor(8s);
  SeekWithoutLastSlot();
  database = snapshot;
  CyclePower();
  const Result<Admission> resume = ResumeStream(*admission);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(resume ? resume->start_time == 10s : resume.error().code == ErrorCode::kUnavailable), "resume");
}

TEST_P(DurableHintTest, ExpectedFailureADeadNodeBlocksResumesIfAnotherHadStoppedEarlier) {
  nodes[0][group_size - 1].reset();
  world.RunFor(2s);
  CyclePower();
  const Result<Admission> resume = ResumeStream(*admission);
  EXPECT_TRUE(resume ? resume->start_time == 500s : resume.error().code == ErrorCode::kUnavailable);
  if (group_size == 4) return;  // Its two current nodes are a read quorum.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(resume), "resume");
}

TEST_P(DurableHintTest, ABackupOfEtcdAndOfOneDiskUndoesNoSeek) {
  const SlotIndex last_slot = group_size - 1;
  nodes[0][last_slot].reset();
  world.RunFor(2s);
  CopyDisks();
  old_disks.erase(2);
  const MemoryDatabase snapshot = database;
  world.RunFor(8s);
  ReportPosition(*admission, {.generation = 1, .media_time = 10s}, GetSlotBit(last_slot) - 1);
  database = snapshot;
  CyclePower();
  const Result<Admission> resume = ResumeStream(*admission);
  EXPECT_TRUE(resume ? resume->start_time == 10s : resume.error().code == ErrorCode::kUnavailable);
}

// The surviving disks and etcd are those of a power loss at the time of the copy, after which the resume must succeed.
TEST_P(DurableHintTest, ExpectedFailureVolumeSnapshotsFromTheStartOfAnOutageOfTheOwnerUndoASeek) {
  CopyDisks();
  headends[0]->process.SetPaused(true);
  SeekWithoutLastSlot();
  CyclePower();
  const Result<Admission> resume = ResumeStream(*admission);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(resume ? resume->start_time == 10s : resume.error().code == ErrorCode::kUnavailable), "resume");
}

// The surviving disks and etcd are those of DisksFromDuringAnOutageOfTheOwnerGiveAnError.
TEST_P(DurableHintTest, ExpectedFailureADeadNodeBlocksResumesIfTheOwnerHadStoppedEarlier) {
  headends[0]->process.SetPaused(true);
  world.RunFor(3s);
  CyclePower();
  const Result<Admission> resume = ResumeStream(*admission);
  EXPECT_TRUE(resume ? resume->start_time == 500s : resume.error().code == ErrorCode::kUnavailable);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(resume), "resume");
}

TEST_P(DurableHintTest, ARestoredDiskThatHasCaughtUpSurvivesAPowerLossWithOneNodeDead) {
  BackUpFiles(0);
  RestartNodes(GetSlotBit(0), [this](SlotIndex slot) { return old_disks.extract(slot).mapped(); });
  world.RunFor(5s);
  CyclePower();
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 500s);
}

TEST_P(DurableHintTest, AnOwnerThatStopsAnsweringDelaysASeekByLessThanHalfASecond) {
  headends[0]->process.SetPaused(true);
  const TimePoint start_time = client_process.loop().Now();
  SeekWithoutLastSlot();
  EXPECT_LT(client_process.loop().Now() - start_time, 300ms);
}

TEST_P(DurableHintTest, EtcdHasHintsOnlyWhileASlotLacksThem) {
  EXPECT_EQ(CountHintKeys(), 1);
  SeekWithoutLastSlot();
  EXPECT_EQ(CountHintKeys(), 2);
  StartNode(group_size - 1);
  world.RunFor(5s);
  EXPECT_EQ(CountHintKeys(), 1);

  RemoveGroup(0);
  proto::GroupEntry& entry = *headends[1]->stamp.add_groups();
  entry.set_group_id(configs[0].group_id());
  entry.set_is_removed(true);
  world.RunFor(2min);
  EXPECT_EQ(CountHintKeys(), 0);
}

// The parameter is the number of restored disks in a group of eight. They and the dead slot 0 had the last seek.
class RestoredDiskTest : public StreamServiceTest, public testing::WithParamInterface<SlotIndex> {};

INSTANTIATE_TEST_SUITE_P(DiskCounts, RestoredDiskTest, testing::Range<SlotIndex>(1, kGroupSize));

TEST_P(RestoredDiskTest, AResumeBesideADeadNodeWaitsOnlyIfItMayHaveTheLastCopy) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 500s});
  std::map<SlotIndex, SimulatedFileSystem> backups;
  for (SlotIndex slot = 1; slot <= GetParam(); ++slot) {
    backups[slot] = nodes[0][slot]->process.host().file_system.CopyFiles(client_process.loop().GetWallTime());
  }
  ReportPosition(admission, {.generation = 1, .media_time = 10s}, 0b1111);
  nodes[0][0].reset();
  RestartNodes(GetSlotBit(GetParam() + 1) - 2, [&](SlotIndex slot) { return backups.at(slot); });
  world.RunFor(5s);
  if (GetParam() >= 3) {
    const Result<Admission> early_resume = ResumeStream(admission);
    ASSERT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable);
    nodes[0][0].emplace(world, keys, configs[0], 0);
  }
  EXPECT_EQ(ResumeStream(admission).value().start_time, 10s);
}

TEST_F(StreamServiceTest, PeersDetectThreeVolumesThatWereRevertedBesideADeadNode) {
  const Admission admission = AdmitStream().value();
  ReportPosition(admission, {.media_time = 500s});
  std::map<SlotIndex, SimulatedFileSystem> snapshots;
  for (const SlotIndex slot : {1, 2, 3}) snapshots[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
  ReportPosition(admission, {.generation = 1, .media_time = 10s}, 0b1111);
  world.RunFor(1s);
  nodes[0][0].reset();
  RestartNodes(0b1111'0000);  // The witnesses have the versions on disk.
  RestartNodes(0b1110, [&](SlotIndex slot) { return snapshots.at(slot); });
  world.RunFor(5s);
  const Result<Admission> early_resume = ResumeStream(admission);
  ASSERT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable);
  nodes[0][0].emplace(world, keys, configs[0], 0);
  EXPECT_EQ(ResumeStream(admission).value().start_time, 10s);
}

TEST_F(StreamServiceTest, NoPeerTakesAPowerLossDuringReportsForARollback) {
  const Admission admission = AdmitStream().value();
  nodes[0][0].reset();
  for (int round = 1; round <= 20; ++round) {
    ReportPosition(admission, {.media_time = 500s}, 0b1111'1110);
    for (SlotIndex slot = 1; slot < kGroupSize; ++slot) {
      PositionService& positions = *nodes[0][slot]->positions;
      const proto::Ticket ticket = ReadTicket(admission);
      positions.RecordPosition(positions.AttachViewer(ticket).value(), ticket,
                               {.sequence = ++last_sequence, .media_time = 500s}, nullptr);
    }
    world.RunFor(world.random().DrawDuration(395ms, 410ms));  // Around the commit of those reports.
    RestartNodes(0b1111'1110);
    ASSERT_EQ(LookUpStream(admission).value().position_s(), 500) << "in round " << round;
  }
}

}  // namespace
}  // namespace stripecast
