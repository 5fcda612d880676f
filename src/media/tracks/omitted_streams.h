#pragma once

#include "erasure/manifest.h"
#include "media/demux/input_file.h"

namespace stripecast {

// A file that is stored unchanged may have streams that no player gets, such as LATM audio or bitmap subtitles. Returns
// a phrase for each video, audio or subtitle stream in `file_start` that the description in `manifest` lacks.
Result<std::vector<std::string>> ListOmittedStreams(const InputFile& file_start, const Manifest& manifest);

}  // namespace stripecast
