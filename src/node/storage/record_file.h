#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace stripecast {

// The framing of the store's metadata files: checksummed records, of which the first names the format and its version.
// See docs/formats/replica-files.md.

// Returns the start of a file of `format`.
std::string EncodeFileHeader(std::string_view format, uint32_t version = 1);
void AppendRecord(std::string_view record, std::string& file);

struct RecordFile {
  std::vector<std::string_view> records;  // Without the header. They point into the parsed bytes.
  bool is_intact = false;                 // Otherwise parsing stopped at a torn or corrupt record.
};

// Fails with kFailedPrecondition for an intact header of another format or a later version.
Result<RecordFile> ParseRecordFile(ByteSpan bytes, std::string_view format, uint32_t max_version = 1);

}  // namespace stripecast
