#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

#include "base/hash.h"

namespace stripecast {

// A small seeded generator whose sequence is the same on every platform.
class LoadRandom {
 public:
  explicit LoadRandom(uint64_t seed) : seed_(seed) {}

  uint64_t GenerateBits() { return MixHash(seed_, count_++); }
  // Returns a value in [0, 1).
  double GenerateUniform() { return static_cast<double>(GenerateBits() >> 11) * 0x1p-53; }
  double GenerateExponential(double mean) { return -mean * std::log1p(-GenerateUniform()); }
  // Returns a value with mean 1 whose logarithm is normal with the standard deviation `sigma`.
  double GenerateLogNormal(double sigma) {
    const double radius = std::sqrt(GenerateExponential(2));
    return std::exp((sigma * radius * std::cos(2 * std::numbers::pi * GenerateUniform())) - (sigma * sigma / 2));
  }
  uint32_t GenerateIndex(uint32_t count) { return static_cast<uint32_t>(GenerateBits() % count); }

 private:
  uint64_t seed_;
  uint64_t count_ = 0;
};

}  // namespace stripecast
