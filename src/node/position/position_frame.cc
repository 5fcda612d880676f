#include "node/position/position_frame.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kChecksumLength = 8;
constexpr size_t kHeaderLength = kChecksumLength + 4;

}  // namespace

std::string EncodePositionFrame(proto::PositionFrame frame) {
  frame.set_format_version(kFormatVersion);
  std::string bytes(kHeaderLength, '\0');
  frame.AppendToString(&bytes);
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
  if (frame.format_version() != kFormatVersion) {
    return MakeError(ErrorCode::kFailedPrecondition, "position files have format version {}, but this build reads {}",
                     frame.format_version(), kFormatVersion);
  }
  bytes = bytes.subspan(length);
  return frame;
}

}  // namespace stripecast
