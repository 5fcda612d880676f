#pragma once

#include "base/buffer.h"

namespace stripecast {

// Arithmetic in GF(2^8) with the polynomial 0x11D, in which addition is XOR.
using FieldElement = uint8_t;

FieldElement MultiplyElements(FieldElement first, FieldElement second);
// `element` must not be 0.
FieldElement InvertElement(FieldElement element);

// Adds `coefficient` times each byte of `input` to `sum`. `input` is truncated or padded with zeros to the length of
// `sum`, and must not overlap it.
void AddScaledBytes(FieldElement coefficient, ByteSpan input, MutableByteSpan sum);

}  // namespace stripecast
