#pragma once

#include <string>
#include <vector>

#include "media/demux/input_file.h"
#include "media/timeline/unit_planner.h"

namespace stripecast {

// Of a `moov` or `moof` box.
constexpr uint64_t kMaxHeaderBoxSize = 64 << 20;

// The structure of an MP4 or QuickTime file.
struct Mp4Index {
  bool is_encrypted = false;
  // Why the file cannot be split unchanged. The fields below are valid only if it is fragmented.
  std::string remux_reason;
  std::string header;                // The `ftyp` and `moov` boxes.
  bool has_header_samples = false;   // The `moov` box holds the first fragment.
  std::vector<CutPoint> cut_points;  // One for each fragment with video or audio.
};

// Reads only the headers of the file and its fragments. Fails if it is truncated or they are corrupt.
Result<Mp4Index> IndexMp4File(const InputFile& file);

// Returns whether `file` is MP4 with an encrypted track; false also if its header cannot be read.
bool IsEncryptedMp4(const InputFile& file);

}  // namespace stripecast
