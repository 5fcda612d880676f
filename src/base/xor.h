#pragma once

#include "base/buffer.h"

namespace stripecast {

// Sets `output` to `first` XOR `second`, each truncated or padded with zeros to the length of `output`.
// `output` may be the same memory as `first`. Fastest when all three are aligned to 32 bytes, as a new Buffer is.
void XorBytes(ByteSpan first, ByteSpan second, MutableByteSpan output);

}  // namespace stripecast
