#pragma once

#include <cstdint>

namespace stripecast {

// Returns a well-mixed hash of two values (the SplitMix64 finalizer). The stripe layout on disk depends on it, so it
// must never change.
constexpr uint64_t MixHash(uint64_t seed, uint64_t value) {
  uint64_t hash = seed + ((value + 1) * 0x9E3779B97F4A7C15);
  hash = (hash ^ (hash >> 30)) * 0xBF58476D1CE4E5B9;
  hash = (hash ^ (hash >> 27)) * 0x94D049BB133111EB;
  return hash ^ (hash >> 31);
}

}  // namespace stripecast
