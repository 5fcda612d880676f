#include "protocol/stream_record.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace stripecast {
namespace {

proto::StreamRecord MakeRecord(uint64_t resume_epoch, uint64_t generation, uint64_t sequence, int64_t position_us) {
  proto::StreamRecord record;
  record.mutable_ticket()->set_resume_epoch(resume_epoch);
  record.set_generation(generation);
  record.set_sequence(sequence);
  record.set_position_us(position_us);
  return record;
}

TEST(StreamRecordTest, LatestVersionWinsInEveryMergeOrder) {
  std::vector records{MakeRecord(1, 9, 9, 900), MakeRecord(2, 1, 7, 800), MakeRecord(2, 2, 1, 20),
                      MakeRecord(2, 2, 2, 10), MakeRecord(0, 0, 0, 0)};
  records[4].set_released_epoch(2);
  records[0].set_is_revoked(true);
  std::vector<size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    proto::StreamRecord merged;
    for (const size_t index : order) MergeStreamRecord(records[index], merged);
    EXPECT_EQ(merged.position_us(), 10);
    EXPECT_EQ(merged.released_epoch(), 2);
    EXPECT_TRUE(merged.is_revoked());
    for (const auto& record : records) EXPECT_FALSE(MergeStreamRecord(record, merged));
  } while (std::ranges::next_permutation(order).found);
}

TEST(StreamRecordTest, CopyInALaterTicketLosesToAPositionThatWasStoredMeanwhile) {
  std::vector records{MakeRecord(1, 4, 4, 900), MakeRecord(1, 5, 5, 20), MakeRecord(2, 0, 0, 900),
                      MakeRecord(2, 0, 1, 900)};
  SetPositionVersion(GetPositionVersion(records[0]), records[2]);
  SetPositionVersion({}, records[3]);
  std::vector<size_t> order{0, 1, 2, 3};
  do {
    proto::StreamRecord merged;
    for (const size_t index : order) MergeStreamRecord(records[index], merged);
    EXPECT_EQ(merged.position_us(), 20);
    EXPECT_EQ(merged.ticket().resume_epoch(), 2);
    for (const auto& record : records) EXPECT_FALSE(MergeStreamRecord(record, merged));
    MergeStreamRecord(MakeRecord(2, 1, 2, 30), merged);
    EXPECT_EQ(merged.position_us(), 30);
  } while (std::ranges::next_permutation(order).found);
}

TEST(StreamRecordTest, DistinguishesAnotherViewerFromARenewedTicket) {
  proto::StreamRecord record = MakeRecord(7, 0, 0, 0);
  record.set_viewer_epoch(5);
  EXPECT_EQ(CheckTicketEpoch(record, 4).error().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(CheckTicketEpoch(record, 5).error().code, ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(CheckTicketEpoch(record, 7));
  record.set_released_epoch(7);
  EXPECT_EQ(CheckTicketEpoch(record, 7).error().code, ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(CheckTicketEpoch(record, 8));
}

}  // namespace
}  // namespace stripecast
