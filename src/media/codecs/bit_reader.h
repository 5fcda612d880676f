#pragma once

#include "base/buffer.h"

namespace stripecast {

// Reads the most significant bit first. Bits past the end are zero.
class BitReader {
 public:
  explicit BitReader(ByteSpan bytes) : bytes_(bytes) {}

  uint32_t ReadBits(int bit_count) {
    uint32_t value = 0;
    for (; bit_count > 0; --bit_count, ++offset_) {
      value = value << 1 | (offset_ / 8 < bytes_.size() ? bytes_[offset_ / 8] >> (7 - offset_ % 8) & 1 : 0);
    }
    return value;
  }

  bool ReadFlag() { return ReadBits(1) != 0; }

  void SkipBits(size_t bit_count) { offset_ += bit_count; }

  uint32_t ReadGolomb() {
    int zero_count = 0;
    while (zero_count < 31 && !ReadFlag()) ++zero_count;
    return (1U << zero_count) - 1 + ReadBits(zero_count);
  }

  void SkipGolombs(uint32_t count) {
    while (count-- > 0) ReadGolomb();
  }

 private:
  ByteSpan bytes_;
  size_t offset_ = 0;
};

}  // namespace stripecast
