#include "node/positions/position_frame.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace stripecast {
namespace {

constexpr uint64_t kEpoch = 1'799'526'403'491'868;

// The record that a viewer with an account leaves after ten minutes.
proto::StreamRecord MakeEndedRecord(uint64_t epoch) {
  proto::StreamRecord record;
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_stream_id(1);
  ticket.set_resume_epoch(epoch);
  ticket.set_account("viewer-123");
  ticket.set_title_id(1);
  ticket.set_title_version(1);
  ticket.set_replica_id(1);
  ticket.set_seed(1);
  ticket.set_has_prefix_xor(true);
  ticket.set_admission_unix_us(static_cast<int64_t>(epoch - 700));
  ticket.set_issue_unix_ms(static_cast<int64_t>(epoch / 1000) - (2h / 1ms));
  record.mutable_viewer()->set_admission_id(1);
  record.mutable_viewer()->set_start_epoch(epoch - 900);
  record.set_sequence(300);
  record.set_position_us(600'000'000);
  record.set_viewer_epoch(1);
  record.set_released_epoch(epoch);
  record.set_update_unix_ms(static_cast<int64_t>(epoch / 1000));
  return record;
}

std::string DecodeFirstRecord(const std::string& file) {
  return DecodeRecord(ListEncodedRecords(AsBytes(file)).value().at(0)).value().SerializeAsString();
}

TEST(PositionFrameTest, AnArchivedRecordTakesLessThanOneHundredBytes) {
  StreamRecordMap records;
  for (uint64_t index = 0; index < 1000; ++index)
    records[StreamId{index}] = MakeEndedRecord(kEpoch + (index * 999'983));
  EXPECT_LE(EncodeArchiveFrame(records).size() / records.size(), 95);
}

TEST(PositionFrameTest, AReservationKeepsItsReplica) {
  proto::StreamRecord record = MakeEndedRecord(kEpoch);
  record.clear_released_epoch();
  EXPECT_EQ(DecodeFirstRecord(EncodeArchiveFrame({{StreamId{1}, record}})), record.SerializeAsString());
}

TEST(PositionFrameTest, EveryTimeSurvivesBothFormatsOfTheArchive) {
  for (const uint64_t epoch : {uint64_t{0}, uint64_t{1}, uint64_t{1000}, kEpoch, kEpoch + 1}) {
    for (const uint64_t time :
         {uint64_t{0}, uint64_t{1}, epoch - 1, epoch, epoch + 1, epoch / 1000, MixHash(1, epoch)}) {
      proto::StreamRecord record = MakeEndedRecord(epoch);
      record.mutable_ticket()->set_admission_unix_us(static_cast<int64_t>(time));
      record.mutable_ticket()->set_issue_unix_ms(static_cast<int64_t>(time));
      record.mutable_viewer()->set_start_epoch(time);
      record.mutable_position_version()->set_epoch(time);
      record.mutable_ticket()->clear_replica_id();
      record.mutable_ticket()->clear_seed();
      record.set_released_epoch(time);
      record.set_forwarded_epoch(time);
      EXPECT_EQ(DecodeFirstRecord(EncodeArchiveFrame({{StreamId{1}, record}})), record.SerializeAsString());
      EXPECT_EQ(DecodeFirstRecord(EncodePositionFrame({}, {&record})), record.SerializeAsString());
    }
  }
}

}  // namespace
}  // namespace stripecast
