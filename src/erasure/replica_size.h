#pragma once

#include <cstdint>
#include <span>

namespace stripecast {

// Returns the bytes of mirror layers 1 to `mirror_level`. `mirror_layer_bytes` starts at layer 1; a layer that it lacks
// counts as `parity_bytes`, which is an upper bound.
inline uint64_t SumMirrorBytes(std::span<const uint64_t> mirror_layer_bytes, uint64_t parity_bytes,
                               uint32_t mirror_level) {
  uint64_t byte_count = 0;
  for (uint32_t index = 0; index < mirror_level; ++index) {
    byte_count += index < mirror_layer_bytes.size() ? mirror_layer_bytes[index] : parity_bytes;
  }
  return byte_count;
}

}  // namespace stripecast
