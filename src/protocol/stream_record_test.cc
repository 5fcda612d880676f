#include "protocol/stream_record.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "protocol/legacy_record.h"
#include "protocol/legacy_record.pb.h"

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

TEST(StreamRecordTest, ATicketFromAViewerNeverReplacesWhatAnOwnerWroteAboutThatViewer) {
  std::vector records{MakeRecord(1, 0, 0, 0), MakeRecord(2, 0, 0, 0), MakeRecord(2, 0, 5, 50), MakeRecord(0, 0, 0, 0)};
  records[0].mutable_viewer()->set_max_streams(1);
  records[1].mutable_viewer()->set_max_streams(2);
  records[2].mutable_viewer()->set_ticket_epoch(0);  // Of a node that missed the write of records[1].
  std::vector<size_t> order{0, 1, 2, 3};
  do {
    proto::StreamRecord first_half;
    proto::StreamRecord merged;
    for (const size_t index : {0, 1}) MergeStreamRecord(records[order[index]], first_half);
    for (const size_t index : {2, 3}) MergeStreamRecord(records[order[index]], merged);
    MergeStreamRecord(first_half, merged);
    EXPECT_EQ(merged.viewer().SerializeAsString(), records[1].viewer().SerializeAsString());
    EXPECT_EQ(merged.position_us(), 50);
    for (const auto& record : records) EXPECT_FALSE(MergeStreamRecord(record, merged));
  } while (std::ranges::next_permutation(order).found);
}

TEST(StreamRecordTest, EachGroupKeepsItsLatestOriginInEveryMergeOrder) {
  std::vector records(4, MakeRecord(9, 0, 0, 0));
  AddOrigin(/*group=*/3, /*resume_epoch=*/2, proto::MoveOrigin::ENDED, records[0]);
  AddOrigin(/*group=*/3, /*resume_epoch=*/5, proto::MoveOrigin::SERVING, records[1]);
  AddOrigin(/*group=*/0, /*resume_epoch=*/4, proto::MoveOrigin::ENDED, records[2]);
  AddOrigin(/*group=*/0, /*resume_epoch=*/4, proto::MoveOrigin::LEFT, records[3]);
  proto::StreamRecord expected = records[2];
  *expected.add_origins() = records[1].origins(0);
  std::vector<size_t> order{0, 1, 2, 3};
  do {
    proto::StreamRecord merged;
    for (const size_t index : order) MergeStreamRecord(records[index], merged);
    EXPECT_EQ(merged.DebugString(), expected.DebugString());
    for (const auto& record : records) EXPECT_FALSE(MergeStreamRecord(record, merged));
  } while (std::ranges::next_permutation(order).found);
}

TEST(StreamRecordTest, TheUpgradeNamesTheOriginOfAnActiveStreamOfVersion040) {
  proto::StreamRecord active = MakeRecord(9, 1, 2, 30);
  active.mutable_viewer()->mutable_move_origin()->set_group(3);
  active.mutable_viewer()->mutable_move_origin()->set_resume_epoch(5);
  proto::StreamRecord stopped = active;
  stopped.set_released_epoch(9);
  for (proto::StreamRecord* record : {&active, &stopped}) {
    UpgradeMoveOrigin(*record);
    ASSERT_EQ(record->origins_size(), 1);
    EXPECT_EQ(record->origins(0).group(), 3);
  }
  EXPECT_EQ(active.origins(0).state(), proto::MoveOrigin::LEFT);
  EXPECT_EQ(stopped.origins(0).state(), proto::MoveOrigin::ENDED);
}

TEST(StreamRecordTest, TheUpgradeMovesEveryFieldOfALegacyTicket) {
  proto::LegacyTicket legacy;
  legacy.mutable_resume_request()->set_client_id(7);
  legacy.mutable_resume_request()->set_sequence(2);
  legacy.set_has_separate_audio(true);
  legacy.set_needs_any_two_renditions(true);
  legacy.set_max_streams(3);
  legacy.set_admission_id(4);
  legacy.set_start_epoch(5);
  legacy.set_has_several_holders(true);
  legacy.set_is_stopping(true);
  legacy.set_has_replaced_link(true);
  proto::StreamRecord record = MakeRecord(9, 1, 2, 30);
  ASSERT_TRUE(record.mutable_ticket()->MergeFromString(legacy.SerializeAsString()));

  proto::StreamRecord expected = MakeRecord(9, 1, 2, 30);
  ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(
      "ticket { first_link_id: 0 } viewer { start_epoch: 5 max_streams: 3 admission_id: 4 audio: ANY_RENDITION "
      "has_several_holders: true is_stopping: true }",
      &expected));
  expected.mutable_viewer()->set_resume_id(MakeResumeId(7, 2));
  for (int repetition = 0; repetition < 2; ++repetition) {
    UpgradeStreamRecord(record);
    EXPECT_EQ(record.DebugString(), expected.DebugString());
  }
}

TEST(StreamRecordTest, AnUpgradedRecordKeepsItsPositionAndOnlyTheRenditionsOfItsGroup) {
  proto::LegacyTicket legacy;
  ASSERT_TRUE(
      google::protobuf::TextFormat::ParseFromString("lower_renditions { rendition: 1 group: 0 replica_id: 5 } "
                                                    "lower_renditions { rendition: 2 group: 3 replica_id: 6 seed: 7 }",
                                                    &legacy));
  proto::StreamRecord record = MakeRecord(9, 1, 2, 30);
  record.mutable_ticket()->set_group(3);
  ASSERT_TRUE(record.mutable_ticket()->MergeFromString(legacy.SerializeAsString()));
  UpgradeStreamRecord(record);
  EXPECT_EQ(record.position_us(), 30);
  ASSERT_EQ(record.ticket().lower_renditions_size(), 1);
  EXPECT_EQ(record.ticket().lower_renditions(0).rendition(), 2);
  EXPECT_EQ(record.ticket().lower_renditions(0).replica_id(), 6);
  EXPECT_EQ(record.ticket().lower_renditions(0).seed(), 7);
  EXPECT_TRUE(record.ticket().had_secondary_groups());
  EXPECT_TRUE(HasReservation(record, 3));
  EXPECT_FALSE(HasReservation(record, 0));
}

TEST(StreamRecordTest, DistinguishesAnotherViewerFromARenewedTicket) {
  proto::StreamRecord record = MakeRecord(7, 0, 0, 0);
  record.set_viewer_epoch(5);
  EXPECT_EQ(CheckTicketEpoch(record, 4).error().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(CheckTicketEpoch(record, 5).error().code, ErrorCode::kStaleTicket);
  EXPECT_TRUE(CheckTicketEpoch(record, 7));
  record.set_released_epoch(7);
  EXPECT_EQ(CheckTicketEpoch(record, 7).error().code, ErrorCode::kStaleTicket);
  EXPECT_TRUE(CheckTicketEpoch(record, 8));
}

}  // namespace
}  // namespace stripecast
