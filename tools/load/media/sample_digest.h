#pragma once

#include "base/checksum.h"
#include "base/hash.h"
#include "base/time.h"

namespace stripecast {

// What a decoder learns about a sample besides its bytes.
struct SampleProperties {
  uint32_t length = 0;
  Duration presentation_time{};
  Duration duration{};
  bool is_keyframe = false;
};

// Summarizes a set of samples. It depends on each sample's bytes and properties, but not on the boxes around them.
struct SampleDigest {
  uint64_t sample_count = 0;
  uint64_t length = 0;
  Checksum checksum = 0;

  void AddSample(const SampleProperties& sample, Checksum data_checksum) {
    const uint64_t timing = MixHash(sample.presentation_time.count(), sample.duration.count());
    *this += {1, sample.length, MixHash(MixHash(timing, sample.is_keyframe ? 1 : 0), data_checksum)};
  }

  SampleDigest& operator+=(const SampleDigest& other) {
    sample_count += other.sample_count;
    length += other.length;
    checksum += other.checksum;
    return *this;
  }
  bool operator==(const SampleDigest&) const = default;
};

}  // namespace stripecast
