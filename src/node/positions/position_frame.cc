#include "node/positions/position_frame.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/wire_format_lite.h>

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "protocol/legacy_record.h"
#include "protocol/stream_record.h"

namespace stripecast {
namespace {

constexpr uint32_t kMinFormatVersion = 1;
constexpr uint32_t kLogFormatVersion = 5;
constexpr uint32_t kArchiveFormatVersion = 6;
constexpr uint32_t kLegacyArchiveFormatVersion = 4;  // The first with relative times.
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
  target.set_download_state(source.download_state());
  target.set_update_unix_ms(source.update_unix_ms());
  if (source.has_viewing()) {
    *target.mutable_viewing() = source.viewing();
  } else {
    target.clear_viewing();
  }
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

Result<> CheckFormatVersion(uint64_t version, uint32_t max_version) {
  if (version >= kMinFormatVersion && version <= max_version) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "position files have format version {}, but this build reads {} to {}", version, kMinFormatVersion,
                   max_version);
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
  std::string_view shard_entry;
  const auto copy_record_field = [&](int number, uint64_t integer, std::string_view bytes) {
    if (number == proto::StreamRecord::kTicketFieldNumber) ticket = bytes;
    if (number == proto::StreamRecord::kShardEntryFieldNumber) shard_entry = bytes;
    if (number == proto::StreamRecord::kUpdateUnixMsFieldNumber)
      record.update_time = WallTime(std::chrono::milliseconds(integer));
  };
  const auto copy_ticket_field = [&record](int number, uint64_t integer, std::string_view bytes) {
    if (number == proto::Ticket::kStreamIdFieldNumber) record.id = StreamId{integer};
    if (number == proto::Ticket::kAccountFieldNumber) record.account = bytes;
    if (number == proto::Ticket::kLinkIdFieldNumber) record.link_ids[0] = integer;
    if (number == proto::Ticket::kFirstLinkIdFieldNumber) record.link_ids[1] = integer;
  };
  const auto copy_entry_field = [&record](int number, uint64_t integer, std::string_view /*bytes*/) {
    if (number == proto::ShardEntry::kStreamIdFieldNumber) record.copied_stream_id = integer;
    if (number == proto::ShardEntry::kShardFieldNumber) record.shard = static_cast<uint32_t>(integer);
  };
  return VisitFields(record.bytes, copy_record_field) && VisitFields(ticket, copy_ticket_field) &&
         VisitFields(shard_entry, copy_entry_field);
}

// An involution that shortens the varint of a `time` near `base`, and keeps 0, which stands for an absent field.
template <typename Time>
Time ToggleRelativeTime(Time time, uint64_t base) {
  const uint64_t mask = base ^ 1;
  const auto value = static_cast<uint64_t>(time);
  return value == 0 || value == mask ? time : static_cast<Time>(value ^ mask);
}

// Converts between absolute and relative times, in either direction.
void ToggleRelativeTimes(proto::StreamRecord& record) {
  const uint64_t epoch = record.ticket().resume_epoch();
  if (epoch == 0) return;
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_admission_unix_us(ToggleRelativeTime(ticket.admission_unix_us(), epoch));
  if (record.has_viewer())
    record.mutable_viewer()->set_start_epoch(ToggleRelativeTime(record.viewer().start_epoch(), epoch));
  ticket.set_issue_unix_ms(ToggleRelativeTime(ticket.issue_unix_ms(), epoch / 1000));
  record.set_released_epoch(ToggleRelativeTime(record.released_epoch(), epoch));
  record.set_forwarded_epoch(ToggleRelativeTime(record.forwarded_epoch(), epoch));
  record.set_final_copy_epoch(ToggleRelativeTime(record.final_copy_epoch(), epoch));
  record.set_used_epoch(ToggleRelativeTime(record.used_epoch(), epoch));
  if (record.has_shard_entry())
    record.mutable_shard_entry()->set_final_epoch(ToggleRelativeTime(record.shard_entry().final_epoch(), epoch));
  if (!record.has_position_version()) return;
  record.mutable_position_version()->set_epoch(ToggleRelativeTime(record.position_version().epoch(), epoch));
}

// No ticket is issued from the replica of a pointer or of an ended reservation. A copy that has the replica wins
// every merge with this one.
void ClearUnusedReplica(proto::StreamRecord& record) {
  const bool is_unused = record.is_pointer() || record.released_epoch() >= record.ticket().resume_epoch();
  if (!is_unused) return;
  record.mutable_ticket()->clear_lower_renditions();
  record.mutable_ticket()->clear_replica_id();
  record.mutable_ticket()->clear_seed();
}

std::string EncodeFrame(const proto::PositionFrame& frame, const std::vector<const proto::StreamRecord*>& records,
                        const std::vector<const proto::StreamRecord*>& updated_records) {
  std::string bytes(kHeaderLength, '\0');
  frame.AppendToString(&bytes);
  AppendRecords(records, updated_records, bytes);
  auto* const header = reinterpret_cast<unsigned char*>(bytes.data());
  boost::endian::store_little_u32(header + kChecksumLength, bytes.size() - kHeaderLength);
  boost::endian::store_little_u64(header, ComputeChecksum(AsBytes(bytes).subspan(kChecksumLength)));
  return bytes;
}

}  // namespace

std::string EncodePositionFrame(proto::PositionFrame frame, const std::vector<const proto::StreamRecord*>& records,
                                const std::vector<const proto::StreamRecord*>& updated_records) {
  frame.set_format_version(kLogFormatVersion);
  return EncodeFrame(frame, records, updated_records);
}

std::string EncodeArchiveFrame(const StreamRecordMap& records) {
  proto::PositionFrame frame;
  frame.set_format_version(kArchiveFormatVersion);
  for (const auto& [id, record] : records) {
    proto::StreamRecord& archived = *frame.add_records() = record;
    ClearUnusedReplica(archived);
    ToggleRelativeTimes(archived);
  }
  return EncodeFrame(frame, {}, {});
}

Result<proto::StreamRecord> DecodeRecord(const EncodedRecord& encoded) {
  proto::StreamRecord record;
  if (!record.ParseFromArray(encoded.bytes.data(), static_cast<int>(encoded.bytes.size()))) {
    return MakeError(ErrorCode::kDataLoss, "the archived record of stream {} is malformed", FormatId(encoded.id));
  }
  UpgradeStreamRecord(record);
  if (encoded.has_relative_times) ToggleRelativeTimes(record);
  UpgradeMoveOrigin(record);
  return record;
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
  if (const auto checked = CheckFormatVersion(frame.format_version(), kLogFormatVersion); !checked)
    return ForwardError(checked);
  for (proto::StreamRecord& record : *frame.mutable_records()) {
    UpgradeStreamRecord(record);
    UpgradeMoveOrigin(record);
  }
  bytes = bytes.subspan(kHeaderLength + message->size());
  return frame;
}

Result<std::vector<EncodedRecord>> ListEncodedRecords(ByteSpan bytes, std::string_view required_text) {
  uint64_t version = 0;
  std::vector<EncodedRecord> records;
  const auto add_field = [&](int number, uint64_t integer, std::string_view field_bytes) {
    if (number == proto::PositionFrame::kFormatVersionFieldNumber) version = integer;
    if (number == proto::PositionFrame::kRecordsFieldNumber && field_bytes.contains(required_text))
      records.push_back({.bytes = field_bytes});
  };
  const auto message = VerifyFrame(bytes);
  if (!message || !VisitFields(*message, add_field)) return MakeCorruptionError();
  if (const auto checked = CheckFormatVersion(version, kArchiveFormatVersion); !checked) return ForwardError(checked);
  for (EncodedRecord& record : records)
    record.has_relative_times = version == kArchiveFormatVersion || version == kLegacyArchiveFormatVersion;
  if (!std::ranges::all_of(records, DecodeSearchFields)) return MakeCorruptionError();
  return records;
}

}  // namespace stripecast
