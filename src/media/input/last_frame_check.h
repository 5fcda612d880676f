#pragma once

#include "media/input/input_file.h"

namespace stripecast {

// Decodes the video stream `stream_index` of the MPEG-TS `file` from `keyframe_offset`, and fails if its last frame is
// incomplete. Video packets in MPEG-TS declare no length, so only a decoder can tell.
Result<> CheckLastFrame(const InputFile& file, int stream_index, uint64_t keyframe_offset);

}  // namespace stripecast
