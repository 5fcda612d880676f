#include "node/position/position_frame.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr uint32_t kMinFormatVersion = 1;
constexpr uint32_t kFormatVersion = 2;
constexpr size_t kChecksumLength = 8;
constexpr size_t kHeaderLength = kChecksumLength + 4;

// Encodes `records` as the field PositionFrame.records, without copying them into a frame first.
void AppendRecords(const std::vector<const proto::StreamRecord*>& records, std::string& bytes) {
  constexpr uint32_t kLengthDelimitedWireType = 2;
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream output(&stream);
  for (const proto::StreamRecord* record : records) {
    output.WriteTag((proto::PositionFrame::kRecordsFieldNumber << 3) | kLengthDelimitedWireType);
    google::protobuf::util::SerializeDelimitedToCodedStream(*record, &output);
  }
}

}  // namespace

std::string EncodePositionFrame(proto::PositionFrame frame, const std::vector<const proto::StreamRecord*>& records) {
  frame.set_format_version(kFormatVersion);
  std::string bytes(kHeaderLength, '\0');
  frame.AppendToString(&bytes);
  AppendRecords(records, bytes);
  auto* const header = reinterpret_cast<unsigned char*>(bytes.data());
  boost::endian::store_little_u32(header + kChecksumLength, bytes.size() - kHeaderLength);
  boost::endian::store_little_u64(header, ComputeChecksum(AsBytes(bytes).subspan(kChecksumLength)));
  return bytes;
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
