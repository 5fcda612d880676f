#include "node/position/position_frame.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/wire_format_lite.h>

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "protocol/stream_record.h"

namespace stripecast {
namespace {

constexpr uint32_t kMinFormatVersion = 1;
constexpr uint32_t kFormatVersion = 3;
constexpr size_t kChecksumLength = 8;
constexpr size_t kHeaderLength = kChecksumLength + 4;

// Copies between a StreamRecord and a PositionUpdate.
void CopyPosition(const auto& source, auto& target) {
  target.set_generation(source.generation());
  target.set_sequence(source.sequence());
  target.set_position_us(source.position_us());
  if (source.has_position_version()) {
    *target.mutable_position_version() = source.position_version();
  } else {
    target.clear_position_version();
  }
  target.set_is_paused(source.is_paused());
  target.set_update_unix_ms(source.update_unix_ms());
}

// Encodes the fields PositionFrame.records and PositionFrame.updates, without copying them into a frame first.
void AppendRecords(const std::vector<const proto::StreamRecord*>& records,
                   const std::vector<const proto::StreamRecord*>& updated_records, std::string& bytes) {
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream output(&stream);
  const auto append_field = [&output](uint32_t field_number, const google::protobuf::MessageLite& message) {
    constexpr uint32_t kLengthDelimitedWireType = 2;
    output.WriteTag((field_number << 3) | kLengthDelimitedWireType);
    google::protobuf::util::SerializeDelimitedToCodedStream(message, &output);
  };
  for (const proto::StreamRecord* record : records) append_field(proto::PositionFrame::kRecordsFieldNumber, *record);
  proto::PositionUpdate update;
  for (const proto::StreamRecord* record : updated_records) {
    update.set_stream_id(record->ticket().stream_id());
    update.set_resume_epoch(record->ticket().resume_epoch());
    CopyPosition(*record, update);
    append_field(proto::PositionFrame::kUpdatesFieldNumber, update);
  }
}

std::unexpected<Error> MakeCorruptionError() {
  return MakeError(ErrorCode::kDataLoss, "a position frame is truncated or fails its checksum");
}

// Returns the message of the frame at the start of `bytes`, if its checksum matches.
Result<std::string_view> VerifyFrame(ByteSpan bytes) {
  const size_t length =
      kHeaderLength + (bytes.size() < kHeaderLength ? 0 : boost::endian::load_little_u32(&bytes[kChecksumLength]));
  if (length > bytes.size() ||
      ComputeChecksum(bytes.first(length).subspan(kChecksumLength)) != boost::endian::load_little_u64(bytes.data())) {
    return MakeCorruptionError();
  }
  return std::string_view(reinterpret_cast<const char*>(bytes.data()) + kHeaderLength, length - kHeaderLength);
}

Result<> CheckFormatVersion(uint64_t version) {
  if (version >= kMinFormatVersion && version <= kFormatVersion) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "position files have format version {}, but this build reads {} to {}", version, kMinFormatVersion,
                   kFormatVersion);
}

// Calls `visit(field_number, integer, bytes)` for each field of `message`. Returns false if it is malformed.
bool VisitFields(std::string_view message, const auto& visit) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  while (const uint32_t tag = input.ReadTagNoLastTag()) {
    const WireFormat::WireType type = WireFormat::GetTagWireType(tag);
    uint64_t integer = 0;
    std::string_view bytes;
    if (type == WireFormat::WIRETYPE_VARINT || type == WireFormat::WIRETYPE_LENGTH_DELIMITED) {
      if (!input.ReadVarint64(&integer)) return false;
    } else if (!(type == WireFormat::WIRETYPE_FIXED64 ? input.ReadLittleEndian64(&integer)
                                                      : WireFormat::SkipField(&input, tag))) {
      return false;
    }
    if (type == WireFormat::WIRETYPE_LENGTH_DELIMITED) {
      bytes = message.substr(input.CurrentPosition(), integer);
      if (bytes.size() != integer || !input.Skip(static_cast<int>(integer))) return false;
    }
    visit(WireFormat::GetTagFieldNumber(tag), integer, bytes);
  }
  return true;
}

bool DecodeSearchFields(EncodedRecord& record) {
  std::string_view ticket;
  const auto copy_record_field = [&](int number, uint64_t integer, std::string_view bytes) {
    if (number == proto::StreamRecord::kTicketFieldNumber) ticket = bytes;
    if (number == proto::StreamRecord::kUpdateUnixMsFieldNumber)
      record.update_time = WallTime(std::chrono::milliseconds(integer));
  };
  const auto copy_ticket_field = [&record](int number, uint64_t integer, std::string_view bytes) {
    if (number == proto::Ticket::kStreamIdFieldNumber) record.id = StreamId{integer};
    if (number == proto::Ticket::kAccountFieldNumber) record.account = bytes;
    if (number == proto::Ticket::kLinkIdFieldNumber) record.link_ids[0] = integer;
    if (number == proto::Ticket::kFirstLinkIdFieldNumber) record.link_ids[1] = integer;
  };
  return VisitFields(record.bytes, copy_record_field) && VisitFields(ticket, copy_ticket_field);
}

}  // namespace

std::string EncodePositionFrame(proto::PositionFrame frame, const std::vector<const proto::StreamRecord*>& records,
                                const std::vector<const proto::StreamRecord*>& updated_records) {
  frame.set_format_version(kFormatVersion);
  std::string bytes(kHeaderLength, '\0');
  frame.AppendToString(&bytes);
  AppendRecords(records, updated_records, bytes);
  auto* const header = reinterpret_cast<unsigned char*>(bytes.data());
  boost::endian::store_little_u32(header + kChecksumLength, bytes.size() - kHeaderLength);
  boost::endian::store_little_u64(header, ComputeChecksum(AsBytes(bytes).subspan(kChecksumLength)));
  return bytes;
}

void ApplyPositionUpdate(const proto::PositionUpdate& update, proto::StreamRecord& record) {
  // The file may still have a later state from before the record left memory.
  if (update.resume_epoch() != record.ticket().resume_epoch()) return;
  proto::StreamRecord updated_record = record;
  CopyPosition(update, updated_record);
  MergeStreamRecord(updated_record, record);
}

Result<proto::PositionFrame> ConsumePositionFrame(ByteSpan& bytes) {
  const auto message = VerifyFrame(bytes);
  proto::PositionFrame frame;
  if (!message || !frame.ParseFromArray(message->data(), static_cast<int>(message->size())))
    return MakeCorruptionError();
  if (const auto checked = CheckFormatVersion(frame.format_version()); !checked) return ForwardError(checked);
  bytes = bytes.subspan(kHeaderLength + message->size());
  return frame;
}

Result<std::vector<EncodedRecord>> ListEncodedRecords(ByteSpan bytes) {
  uint64_t version = 0;
  std::vector<EncodedRecord> records;
  const auto add_field = [&](int number, uint64_t integer, std::string_view field_bytes) {
    if (number == proto::PositionFrame::kFormatVersionFieldNumber) version = integer;
    if (number == proto::PositionFrame::kRecordsFieldNumber) records.push_back({.bytes = field_bytes});
  };
  const auto message = VerifyFrame(bytes);
  if (!message || !VisitFields(*message, add_field)) return MakeCorruptionError();
  if (const auto checked = CheckFormatVersion(version); !checked) return ForwardError(checked);
  if (!std::ranges::all_of(records, DecodeSearchFields)) return MakeCorruptionError();
  return records;
}

}  // namespace stripecast
