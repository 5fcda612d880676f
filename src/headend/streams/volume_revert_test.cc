#include <gtest/gtest-spi.h>

#include "headend/streams/stream_test_fixture.h"

namespace stripecast {
namespace {

// Slots 0 to 3 acknowledge a seek from 500 s to 10 s, and stop before their next heartbeat could announce that commit.
class UnannouncedCommitTest : public StreamServiceTest {
 protected:
  // The first `reverted_count` of them return with a snapshot of their volumes from just before the seek, and slot 3
  // stays dead. Returns false if a resume then starts at the earlier position.
  bool KeepsSeek(SlotIndex reverted_count) {
    const Admission admission = AdmitStream().value();
    ReportPosition(admission, {.media_time = 500s});
    world.RunFor(5s);
    std::map<SlotIndex, SimulatedFileSystem> snapshots;
    size_t synced_count = 0;
    const proto::Ticket ticket = ReadTicket(admission);
    for (SlotIndex slot = 0; slot < 4; ++slot) {
      snapshots[slot] = nodes[0][slot]->process.host().file_system.CreateSnapshot();
      PositionService& positions = *nodes[0][slot]->positions;
      positions.RecordPosition(positions.AttachViewer(ticket).value(), ticket, {.generation = 1, .media_time = 10s},
                               [&](const Result<>& synced) { synced_count += synced ? 1 : 0; });
    }
    EXPECT_TRUE(world.RunUntil([&] { return synced_count == 4; }));
    nodes[0][3].reset();
    RestartNodes(GetSlotBit(reverted_count) - 1, [&](SlotIndex slot) { return snapshots[slot]; });
    world.RunFor(5s);
    const Result<Admission> resumed = ResumeStream(admission);
    return resumed ? resumed->start_time == 10s : resumed.error().code == ErrorCode::kUnavailable;
  }
};

TEST_F(UnannouncedCommitTest, OutlastsTheRevertOfTwoVolumesBesideADeadNode) { EXPECT_TRUE(KeepsSeek(2)); }

// The seven disks are those of a history in which only the dead node has received the seek.
TEST_F(UnannouncedCommitTest, ExpectedFailureOutlastsTheRevertOfThreeVolumesBesideADeadNode) {
  const bool has_seek = KeepsSeek(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_seek), "has_seek");
}

}  // namespace
}  // namespace stripecast
