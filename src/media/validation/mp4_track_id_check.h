#pragma once

#include "media/demux/input_file.h"

namespace stripecast {

// Fails if `file` has MP4 fragments and a track without a valid id, for which libavformat 5.1 loops a billion times in
// each fragment. Like libavformat, it needs no MP4 signature, and follows boxes that are misplaced or too long.
Result<> CheckMp4TrackIds(const InputFile& file);

}  // namespace stripecast
