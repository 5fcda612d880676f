#include "node/storage/record_file.h"

#include <array>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kChecksumLength = 8;
constexpr size_t kPrefixLength = kChecksumLength + 4;

std::string FormatHeaderRecord(std::string_view format) { return fmt::format("{} {}", format, kFormatVersion); }

// Removes the first record from `bytes` if it is intact.
std::optional<std::string_view> ConsumeRecord(ByteSpan& bytes) {
  if (bytes.size() < kPrefixLength) return std::nullopt;
  const size_t frame_length = kPrefixLength + boost::endian::load_little_u32(&bytes[kChecksumLength]);
  if (frame_length > bytes.size()) return std::nullopt;
  const ByteSpan frame = bytes.first(frame_length);
  if (ComputeChecksum(frame.subspan(kChecksumLength)) != boost::endian::load_little_u64(frame.data())) {
    return std::nullopt;
  }
  bytes = bytes.subspan(frame_length);
  return AsText(frame.subspan(kPrefixLength));
}

}  // namespace

std::string EncodeFileHeader(std::string_view format) {
  std::string file;
  AppendRecord(FormatHeaderRecord(format), file);
  return file;
}

void AppendRecord(std::string_view record, std::string& file) {
  std::array<uint8_t, kPrefixLength> prefix{};
  boost::endian::store_little_u32(&prefix[kChecksumLength], record.size());
  const Checksum length_checksum = ComputeChecksum(ByteSpan(prefix).subspan(kChecksumLength));
  boost::endian::store_little_u64(prefix.data(), ComputeChecksum(AsBytes(record), length_checksum));
  file.append(AsText(prefix)).append(record);
}

Result<RecordFile> ParseRecordFile(ByteSpan bytes, std::string_view format) {
  RecordFile file;
  const auto header = ConsumeRecord(bytes);
  if (!header) return file;
  if (*header != FormatHeaderRecord(format)) {
    return MakeError(ErrorCode::kFailedPrecondition, R"(a stored file has the format "{}"; this release reads "{}")",
                     *header, FormatHeaderRecord(format));
  }
  while (const auto record = ConsumeRecord(bytes)) file.records.push_back(*record);
  file.is_intact = bytes.empty();
  return file;
}

}  // namespace stripecast
