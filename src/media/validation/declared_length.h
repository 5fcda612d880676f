#pragma once

#include "media/demux/input_file.h"

namespace stripecast {

constexpr uint64_t kEbmlSegmentId = 0x18538067;

struct EbmlElement {
  uint64_t id = 0;
  size_t header_size = 0;
  std::optional<uint64_t> size;  // Without the header. Live muxers leave it unknown.
};

// Returns nullopt unless `bytes` starts with the complete header of a Matroska element.
std::optional<EbmlElement> ParseEbmlElement(ByteSpan bytes);

// Fails if `file` is Matroska, AVI or ASF and is shorter than its headers declare, which libavformat only logs, or if
// another file follows it.
Result<> CheckDeclaredLength(const InputFile& file);

}  // namespace stripecast
