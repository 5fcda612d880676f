#include "node/storage/record_file.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <optional>
#include <ranges>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr size_t kChecksumLength = 8;
constexpr size_t kPrefixLength = kChecksumLength + 4;

std::string FormatHeaderRecord(std::string_view format, uint32_t version) {
  return fmt::format("{} {}", format, version);
}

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

std::string EncodeFileHeader(std::string_view format, uint32_t version) {
  std::string file;
  AppendRecord(FormatHeaderRecord(format, version), file);
  return file;
}

void AppendRecord(std::string_view record, std::string& file) {
  std::array<uint8_t, kPrefixLength> prefix{};
  boost::endian::store_little_u32(&prefix[kChecksumLength], record.size());
  const Checksum length_checksum = ComputeChecksum(ByteSpan(prefix).subspan(kChecksumLength));
  boost::endian::store_little_u64(prefix.data(), ComputeChecksum(AsBytes(record), length_checksum));
  file.append(AsText(prefix)).append(record);
}

Result<RecordFile> ParseRecordFile(ByteSpan bytes, std::string_view format, uint32_t max_version) {
  RecordFile file;
  const auto header = ConsumeRecord(bytes);
  if (!header) return file;
  const auto is_header = [&](uint32_t version) { return *header == FormatHeaderRecord(format, version); };
  if (std::ranges::none_of(std::views::iota(1U, max_version + 1), is_header)) {
    return MakeError(ErrorCode::kFailedPrecondition, R"(a stored file has the format "{}"; this release reads "{}")",
                     *header, FormatHeaderRecord(format, max_version));
  }
  while (const auto record = ConsumeRecord(bytes)) file.records.push_back(*record);
  file.is_intact = bytes.empty();
  return file;
}

}  // namespace stripecast
