#include "node/position/position_frame.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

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
  const size_t length =
      kHeaderLength + (bytes.size() < kHeaderLength ? 0 : boost::endian::load_little_u32(&bytes[kChecksumLength]));
  proto::PositionFrame frame;
  if (length > bytes.size() ||
      ComputeChecksum(bytes.first(length).subspan(kChecksumLength)) != boost::endian::load_little_u64(bytes.data()) ||
      !frame.ParseFromArray(bytes.data() + kHeaderLength, static_cast<int>(length - kHeaderLength))) {
    return MakeError(ErrorCode::kDataLoss, "a position frame is truncated or fails its checksum");
  }
  if (frame.format_version() < kMinFormatVersion || frame.format_version() > kFormatVersion) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "position files have format version {}, but this build reads {} to {}", frame.format_version(),
                     kMinFormatVersion, kFormatVersion);
  }
  bytes = bytes.subspan(length);
  return frame;
}

}  // namespace stripecast
