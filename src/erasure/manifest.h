#pragma once

#include <string>
#include <vector>

#include "base/checksum.h"
#include "erasure/timeline.h"

namespace stripecast {

constexpr uint32_t kMaxUnitLength = 32 << 20;

// The lengths, times and checksums of a rendition's units. The rendition is the concatenation of its units.
struct Manifest {
  // Rejects a later format version and inconsistent contents.
  static Result<Manifest> Parse(ByteSpan bytes);
  [[nodiscard]] std::string Serialize() const;

  void AddUnit(uint32_t length, Checksum checksum, Duration duration, bool starts_on_keyframe);
  [[nodiscard]] UnitIndex unit_count() const { return timeline.unit_count(); }

  Timeline timeline;
  std::vector<uint32_t> unit_lengths;
  std::vector<Checksum> unit_checksums;
  std::string sha256;
  std::string media_description;
};

}  // namespace stripecast
