#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace stripecast {

// CRC-64/XZ.
using Checksum = uint64_t;

// Bytes with the checksum that was computed from them.
struct ChecksummedBuffer {
  Buffer buffer;
  Checksum checksum = 0;
};

// Returns the checksum of the bytes that `previous` covers followed by `bytes`.
Checksum ComputeChecksum(ByteSpan bytes, Checksum previous = 0);

// Returns the checksum of the bytes that `checksum` covers followed by `zero_count` zeros, in O(log zero_count).
Checksum PadChecksum(Checksum checksum, size_t zero_count);

// Returns the checksum of the XOR of two inputs of `length` bytes each.
Checksum XorChecksums(Checksum first, Checksum second, size_t length);

}  // namespace stripecast
