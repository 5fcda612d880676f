#pragma once

#include "media/demux/input_file.h"

namespace stripecast {

// Follows the elements of a Matroska, AVI, FLV, MXF, ASF or MPEG-PS `file` from its start to its end. Fails at bytes
// that are no element, which libavformat would skip without an error, and at encrypted elements. In other formats that
// libavformat resynchronizes, it looks for a range of zeros.
Result<> CheckStructure(const InputFile& file);

}  // namespace stripecast
