#pragma once

#include "media/demux/input_file.h"

namespace stripecast {

// Fails if `file` ends inside the last frame of a video or audio stream. It is for formats whose frames declare no
// length, such as MPEG-TS and MPEG-PS, where only a decoder can tell. See journal/media-splitting.md.
Result<> CheckLastFrames(const InputFile& file);

}  // namespace stripecast
