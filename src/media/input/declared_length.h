#pragma once

#include "media/input/input_file.h"

namespace stripecast {

// Fails if `file` is Matroska, AVI or ASF and is shorter than its headers declare, which libavformat only logs.
Result<> CheckDeclaredLength(const InputFile& file);

}  // namespace stripecast
