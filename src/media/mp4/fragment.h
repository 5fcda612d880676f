#pragma once

#include <optional>
#include <vector>

#include "media/mp4/box.h"

namespace stripecast {

struct Sample {
  static constexpr uint32_t kNonSyncFlag = 0x10000;
  static constexpr uint32_t GetFlags(bool is_keyframe) { return is_keyframe ? 0x2000000 : 0x1000000 | kNonSyncFlag; }
  // Some muxers mark other frames only as depending on others.
  [[nodiscard]] bool is_keyframe() const { return (flags & GetFlags(false)) == 0; }
  bool operator==(const Sample&) const = default;

  uint32_t duration = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
  int32_t composition_offset = 0;
};

// Consecutive samples of one track, as in a `traf` box. Times are in the track's timescale. It owns no bytes.
struct TrackFragment {
  [[nodiscard]] int64_t GetDuration() const {
    int64_t duration = 0;
    for (const Sample& sample : samples) duration += sample.duration;
    return duration;
  }

  uint32_t track_id = 0;
  uint32_t description_index = 1;
  std::optional<int64_t> decode_time;  // If absent, the fragment continues the previous one.
  std::vector<Sample> samples;
  std::vector<ByteSpan> data;        // Concatenated, these are the samples.
  std::vector<Box> auxiliary_boxes;  // Encryption parameters and sample groups.
};

}  // namespace stripecast
