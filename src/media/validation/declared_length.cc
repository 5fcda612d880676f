#include "media/validation/declared_length.h"

#include <bit>

#include "media/mp4/box.h"

namespace stripecast {
namespace {

constexpr uint32_t kEbmlHeaderId = 0x1a45dfa3;
constexpr uint32_t kAsfHeaderId = 0x3026b275;

size_t GetEbmlFieldSize(const ByteReader& reader) {
  return reader.remainder().empty() ? 1 : std::countl_zero(reader.remainder()[0]) + 1;
}

// Skips each element of known size, up to the segment, and enters the others, which live muxers write.
Result<> CheckMatroskaLength(const InputFile& file) {
  bool is_after_segment = false;
  for (uint64_t offset = 0; offset < file.size();) {
    const Result<Buffer> header = file.ReadRange(offset, 16);
    if (!header) return ForwardError(header);
    const std::optional<EbmlElement> element = ParseEbmlElement(header->span());
    if (element && element->id == kEbmlHeaderId && offset > 0) return MakeConcatenationError(offset);
    if (is_after_segment) break;
    if (!element && header->size() == 16)
      return MakeError(ErrorCode::kInvalidArgument, "the Matroska element at byte {} is corrupt", offset);
    offset += element ? element->header_size + element->size.value_or(0) : 16;
    if (offset > file.size()) return MakeTruncationError(file, "last Matroska element", offset);
    is_after_segment = element->id == kEbmlSegmentId && element->size;
  }
  return {};
}

Result<> CheckRiffLength(const InputFile& file) {
  for (uint64_t offset = 0; offset < file.size();) {
    const Result<Buffer> header = file.ReadRange(offset, 12);
    if (!header) return ForwardError(header);
    ByteReader reader(header->span());
    const std::string_view type = AsText(reader.ReadBytes(4));
    const uint32_t size = std::byteswap(reader.ReadUint32());
    if (type != "RIFF" || size == UINT32_MAX) break;
    if (offset > 0 && AsText(reader.ReadBytes(4)) == "AVI ") return MakeConcatenationError(offset);
    offset += uint64_t{8} + size;
    if (offset > file.size()) return MakeTruncationError(file, "RIFF chunk", offset);
  }
  return {};
}

// The header and the data are the first two objects, and indexes may follow. Each starts with a 16-byte id and its
// size.
Result<> CheckAsfLength(const InputFile& file) {
  constexpr uint64_t kObjectHeaderSize = 24;
  for (uint64_t offset = 0, index = 0;; ++index) {
    const Result<Buffer> header = file.ReadRange(offset, kObjectHeaderSize);
    if (!header) return ForwardError(header);
    ByteReader reader(header->span());
    if (reader.ReadUint32() == kAsfHeaderId && offset > 0) return MakeConcatenationError(offset);
    const uint64_t size = std::byteswap(reader.SkipBytes(12).ReadInteger(8));
    const bool is_incomplete = size > file.size() - offset;
    if (is_incomplete && index < 2)
      return MakeTruncationError(file, index == 0 ? "ASF header" : "ASF data object", offset + size);
    if (is_incomplete || size < kObjectHeaderSize) return {};
    offset += size;
  }
}

}  // namespace

std::optional<EbmlElement> ParseEbmlElement(ByteSpan bytes) {
  ByteReader reader(bytes);
  const size_t id_size = GetEbmlFieldSize(reader);
  const uint64_t id = reader.ReadInteger(std::min<size_t>(id_size, 4));
  const size_t field_size = GetEbmlFieldSize(reader);
  if (id_size > 4 || field_size > 8) return std::nullopt;
  const uint64_t unknown_size = (uint64_t{1} << (7 * field_size)) - 1;
  const uint64_t size = reader.ReadInteger(field_size) & unknown_size;
  if (reader.has_failed()) return std::nullopt;
  return EbmlElement{id, id_size + field_size, size == unknown_size ? std::nullopt : std::optional(size)};
}

Result<> CheckDeclaredLength(const InputFile& file) {
  const Result<Buffer> signature = file.ReadRange(0, 4);
  if (!signature) return ForwardError(signature);
  const uint32_t id = ByteReader(signature->span()).ReadUint32();
  if (id == kEbmlHeaderId) return CheckMatroskaLength(file);
  return id == kAsfHeaderId ? CheckAsfLength(file) : CheckRiffLength(file);
}

}  // namespace stripecast
