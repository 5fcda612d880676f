#include "headend/accounts/position_backup_routes.h"

#include <gtest/gtest.h>

#include "headend/accounts/shard_entry.h"

namespace stripecast {
namespace {

constexpr GroupIndex kLiveGroup = 5;
constexpr GroupIndex kRestoredGroup = 1;
constexpr uint64_t kTitleId = 9;

proto::StreamRecord MakePlayingRecord() {
  proto::StreamRecord record;
  record.mutable_ticket()->set_stream_id(0x1234'0000);
  record.mutable_ticket()->set_resume_epoch(1000);
  record.mutable_ticket()->set_title_id(kTitleId);
  record.mutable_ticket()->set_title_version(1);
  record.mutable_ticket()->set_group(kLiveGroup);
  record.mutable_ticket()->set_replica_id(77);
  record.mutable_ticket()->set_rendition(3);
  record.mutable_viewer()->set_start_epoch(990);
  record.set_viewer_epoch(1000);
  record.set_sequence(8);
  record.set_position_us(16'000'000);
  return record;
}

// The title has the replica of MakePlayingRecord only if `has_replica`.
proto::StreamRecord RestoreRecord(const proto::StreamRecord& saved, uint64_t title_id = kTitleId,
                                  bool has_replica = true) {
  proto::TitleRecord title;
  title.set_title_id(title_id);
  title.set_current_version(2);
  title.add_versions()->set_version(2);
  title.mutable_versions(0)->add_renditions();
  title.add_replicas()->mutable_info()->set_replica_id(has_replica ? 77 : 78);
  return MakeRestoredRecord(saved, title, kRestoredGroup);
}

TEST(PositionRestoreTest, RestoredStreamIsStoppedAndMayBeResumed) {
  const proto::StreamRecord restored = RestoreRecord(MakePlayingRecord());
  EXPECT_FALSE(HasReservation(restored, kRestoredGroup));
  EXPECT_TRUE(CheckViewerEpoch(restored, restored.ticket().resume_epoch()));
  EXPECT_EQ(restored.position_us(), 16'000'000);
  EXPECT_EQ(restored.ticket().title_id(), 9);
  EXPECT_EQ(restored.ticket().rendition(), 0);
}

TEST(PositionRestoreTest, TicketOfLostReplicaNeedsRenewalAndKeepsItsVersion) {
  const proto::StreamRecord restored = RestoreRecord(MakePlayingRecord(), kTitleId, /*has_replica=*/false);
  const Result<> checked = CheckTicketEpoch(restored, 1000);
  ASSERT_FALSE(checked);
  EXPECT_EQ(checked.error().code, ErrorCode::kStaleTicket);
  EXPECT_EQ(restored.ticket().title_version(), 1);
}

TEST(PositionRestoreTest, StreamOfAnotherTitleIdOutranksItsSavedCopy) {
  proto::StreamRecord copy = MakePlayingRecord();
  MergeStreamRecord(RestoreRecord(copy, kTitleId + 1, /*has_replica=*/false), copy);
  EXPECT_EQ(copy.ticket().title_id(), kTitleId + 1);
  EXPECT_EQ(copy.ticket().title_version(), 2);
  EXPECT_EQ(copy.position_us(), 16'000'000);
}

TEST(PositionRestoreTest, LiveStreamKeepsItsReservationAndPosition) {
  const proto::StreamRecord restored = RestoreRecord(MakePlayingRecord());
  for (const bool has_sought_back : {false, true}) {
    proto::StreamRecord live = MakePlayingRecord();
    if (has_sought_back) live.set_generation(1);
    if (has_sought_back) live.set_position_us(0);
    proto::StreamRecord entry = MakeShardEntry(live, 0);
    MergeStreamRecord(MakeShardEntry(restored, 0, /*is_final=*/true), entry);
    EXPECT_FALSE(IsFinalCopy(entry));
    MergeStreamRecord(restored, live);
    EXPECT_TRUE(HasReservation(live, kLiveGroup));
    EXPECT_TRUE(CheckTicketEpoch(live, 1000));
    EXPECT_EQ(live.ticket().replica_id(), 77);
    EXPECT_EQ(live.position_us(), has_sought_back ? 0 : 16'000'000);
  }
}

}  // namespace
}  // namespace stripecast
