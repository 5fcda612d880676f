#pragma once

#include <string>
#include <vector>

#include "media/demux/input_file.h"
#include "media/mp4/box.h"
#include "media/timeline/unit_planner.h"

namespace stripecast {

// Of a `moof` box, and of a `moov` box without the sample tables that ReadMovieBox omits.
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

// Returns the `moov` box at `offset`, whose `header` has a valid size. The sample tables of a long file with many
// tracks can exceed kMaxHeaderBoxSize. The result then has only the sample descriptions of each `stbl` box.
Result<std::string> ReadMovieBox(const InputFile& file, uint64_t offset, const BoxHeader& header);

// Reads only the headers of the file and its fragments. Fails if it is truncated or they are corrupt.
Result<Mp4Index> IndexMp4File(const InputFile& file);

// Returns whether `file` is MP4 with an encrypted track; false also if its header cannot be read.
bool IsEncryptedMp4(const InputFile& file);

}  // namespace stripecast
