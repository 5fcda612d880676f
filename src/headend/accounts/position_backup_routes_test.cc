#include "headend/accounts/position_backup_routes.h"

#include <gtest/gtest.h>

#include "headend/accounts/shard_entry.h"

namespace stripecast {
namespace {

constexpr GroupIndex kLiveGroup = 5;
constexpr GroupIndex kRestoredGroup = 1;

proto::StreamRecord MakePlayingRecord() {
  proto::StreamRecord record;
  record.mutable_ticket()->set_stream_id(0x1234'0000);
  record.mutable_ticket()->set_resume_epoch(1000);
  record.mutable_ticket()->set_group(kLiveGroup);
  record.mutable_ticket()->set_replica_id(77);
  record.mutable_ticket()->set_rendition(3);
  record.mutable_viewer()->set_start_epoch(990);
  record.set_viewer_epoch(1000);
  record.set_sequence(8);
  record.set_position_us(16'000'000);
  return record;
}

proto::StreamRecord RestoreRecord(const proto::StreamRecord& saved) {
  proto::TitleInfo version;
  version.set_title_id(9);
  version.add_renditions();
  return MakeRestoredRecord(saved, version, kRestoredGroup);
}

TEST(PositionRestoreTest, RestoredStreamIsStoppedAndMayBeResumed) {
  const proto::StreamRecord restored = RestoreRecord(MakePlayingRecord());
  EXPECT_FALSE(HasReservation(restored, kRestoredGroup));
  EXPECT_TRUE(CheckViewerEpoch(restored, restored.ticket().resume_epoch()));
  EXPECT_EQ(restored.position_us(), 16'000'000);
  EXPECT_EQ(restored.ticket().title_id(), 9);
  EXPECT_EQ(restored.ticket().rendition(), 0);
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
