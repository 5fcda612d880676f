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

}  // namespace
}  // namespace stripecast
