#pragma once

#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"

namespace stripecast {

// Reads big-endian fields. A read past the end returns zero or no bytes and sets has_failed().
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remainder_(bytes) {}

  ByteSpan ReadBytes(size_t byte_count);
  // `byte_count` is at most 8.
  uint64_t ReadInteger(size_t byte_count);
  uint32_t ReadUint32() { return static_cast<uint32_t>(ReadInteger(4)); }
  ByteReader& SkipBytes(size_t byte_count);

  [[nodiscard]] ByteSpan remainder() const { return remainder_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  ByteSpan remainder_;
  bool has_failed_ = false;
};

struct BoxHeader {
  std::string_view type;
  uint64_t size = 0;  // Includes the header. It is not validated.
  size_t header_size = 0;
};

// A view of one ISO BMFF box.
struct Box {
  std::string_view type;
  ByteSpan bytes;
  ByteSpan payload;
};

constexpr size_t kMaxBoxHeaderSize = 16;

// A box of size 0 extends to the end of its parent, which is `available_size` bytes from its start.
BoxHeader ParseBoxHeader(ByteSpan bytes, uint64_t available_size);
// Returns the consecutive boxes in `bytes`, up to the first that is incomplete.
std::vector<Box> ParseBoxes(ByteSpan bytes);
// Returns the payload of the first box at `path`, or no bytes.
ByteSpan FindBox(ByteSpan bytes, std::initializer_list<std::string_view> path);
bool HasMp4Signature(ByteSpan file_start);

// New bytes for boxes, by the address of each box's first byte.
using BoxReplacements = std::map<const uint8_t*, std::string>;

// Returns `boxes` with `replacements`, and with new sizes for their ancestors. Those hold only boxes, or are `stsd`.
std::string ReplaceBoxes(ByteSpan boxes, const BoxReplacements& replacements);

// Serializes nested boxes.
class BoxWriter {
 public:
  void BeginBox(std::string_view type);
  void BeginFullBox(std::string_view type, uint8_t version, uint32_t flags);
  void EndBox();

  void WriteInteger(uint64_t value, size_t byte_count);
  void WriteBytes(ByteSpan bytes) { bytes_ += AsText(bytes); }
  void OverwriteUint32(size_t offset, uint32_t value);

  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  std::string bytes_;
  std::vector<size_t> open_box_offsets_;
};

}  // namespace stripecast
