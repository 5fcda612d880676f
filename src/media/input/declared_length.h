#pragma once

#include "media/input/input_file.h"

namespace stripecast {

// Fails if `file` is Matroska, AVI or ASF and is shorter than its headers declare, which libavformat only logs, or if
// another file follows it.
Result<> CheckDeclaredLength(const InputFile& file);

}  // namespace stripecast
