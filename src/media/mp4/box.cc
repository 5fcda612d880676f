#include "media/mp4/box.h"

#include <algorithm>

namespace stripecast {

ByteSpan ByteReader::ReadBytes(size_t byte_count) {
  if (byte_count > remainder_.size()) {
    has_failed_ = true;
    remainder_ = {};
    return {};
  }
  const ByteSpan bytes = remainder_.first(byte_count);
  remainder_ = remainder_.subspan(byte_count);
  return bytes;
}

uint64_t ByteReader::ReadInteger(size_t byte_count) {
  uint64_t value = 0;
  for (const uint8_t byte : ReadBytes(byte_count)) value = value << 8 | byte;
  return value;
}

ByteReader& ByteReader::SkipBytes(size_t byte_count) {
  ReadBytes(byte_count);
  return *this;
}

BoxHeader ParseBoxHeader(ByteSpan bytes, uint64_t available_size) {
  ByteReader reader(bytes);
  const uint32_t size = reader.ReadUint32();
  const std::string_view type = AsText(reader.ReadBytes(4));
  if (size == 1) return {type, reader.ReadInteger(8), kMaxBoxHeaderSize};
  return {type, size == 0 ? available_size : size, 8};
}

std::vector<Box> ParseBoxes(ByteSpan bytes) {
  std::vector<Box> boxes;
  while (true) {
    const BoxHeader header = ParseBoxHeader(bytes, bytes.size());
    if (header.size < header.header_size || header.size > bytes.size()) return boxes;
    const ByteSpan box_bytes = bytes.first(header.size);
    boxes.push_back({header.type, box_bytes, box_bytes.subspan(header.header_size)});
    bytes = bytes.subspan(header.size);
  }
}

ByteSpan FindBox(ByteSpan bytes, std::initializer_list<std::string_view> path) {
  for (const std::string_view type : path) {
    const std::vector<Box> boxes = ParseBoxes(bytes);
    const auto box = std::ranges::find(boxes, type, &Box::type);
    if (box == boxes.end()) return {};
    bytes = box->payload;
  }
  return bytes;
}

bool HasMp4Signature(ByteSpan file_start) {
  constexpr std::string_view kFirstBoxTypes[] = {"ftyp", "styp", "moov", "moof", "mdat", "free", "skip", "wide"};
  return std::ranges::count(kFirstBoxTypes, ParseBoxHeader(file_start, 0).type) > 0;
}

std::string ReplaceBoxes(ByteSpan boxes, const BoxReplacements& replacements) {
  BoxWriter writer;
  for (const Box& box : ParseBoxes(boxes)) {
    const auto next = replacements.lower_bound(box.bytes.data());
    if (next == replacements.end() || next->first >= std::to_address(box.bytes.end())) {
      writer.WriteBytes(box.bytes);
    } else if (next->first == box.bytes.data()) {
      writer.WriteBytes(AsBytes(next->second));
    } else {
      ByteReader payload(box.payload);
      writer.BeginBox(box.type);
      writer.WriteBytes(payload.ReadBytes(box.type == "stsd" ? 8 : 0));
      writer.WriteBytes(AsBytes(ReplaceBoxes(payload.remainder(), replacements)));
      writer.EndBox();
    }
  }
  return writer.bytes();
}

void BoxWriter::BeginBox(std::string_view type) {
  open_box_offsets_.push_back(size());
  WriteInteger(0, 4);
  bytes_ += type;
}

void BoxWriter::BeginFullBox(std::string_view type, uint8_t version, uint32_t flags) {
  BeginBox(type);
  WriteInteger(version, 1);
  WriteInteger(flags, 3);
}

void BoxWriter::EndBox() {
  OverwriteUint32(open_box_offsets_.back(), size() - open_box_offsets_.back());
  open_box_offsets_.pop_back();
}

void BoxWriter::WriteInteger(uint64_t value, size_t byte_count) {
  while (byte_count-- > 0) bytes_.push_back(static_cast<char>(value >> (8 * byte_count)));
}

void BoxWriter::OverwriteUint32(size_t offset, uint32_t value) {
  for (size_t index = 0; index < 4; ++index) bytes_[offset + index] = static_cast<char>(value >> (24 - 8 * index));
}

}  // namespace stripecast
