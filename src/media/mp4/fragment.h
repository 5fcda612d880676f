#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "media/mp4/box.h"

namespace stripecast {

// How long the last frame of a video is shown if it is presented after the end of its decode times.
constexpr Duration kDelayedFrameDuration = 40ms;

// Returns whether `box` is the form that `senc` has in the Protected Interoperable File Format (PIFF).
inline bool IsPiffEncryptionBox(const Box& box) {
  return box.type == "uuid" &&
         AsText(box.payload).starts_with("\xa2\x39\x4f\x52\x5a\x9b\x4f\x14\xa2\x44\x6c\x42\x7c\x64\x8d\xf4");
}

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

  // Returns the bytes of each sample. No sample may cross two parts of `data`.
  [[nodiscard]] std::vector<ByteSpan> SplitSamples() const {
    std::vector<ByteSpan> spans;
    ByteReader reader({});
    for (auto part = data.begin(); const Sample& sample : samples) {
      while (reader.remainder().empty() && part != data.end()) reader = ByteReader(*part++);
      spans.push_back(reader.ReadBytes(sample.size));
    }
    return spans;
  }

  uint32_t track_id = 0;
  uint32_t description_index = 1;
  std::optional<int64_t> decode_time;  // If absent, the fragment continues the previous one.
  std::vector<Sample> samples;
  std::vector<ByteSpan> data;        // Concatenated, these are the samples.
  std::vector<Box> auxiliary_boxes;  // Encryption parameters and sample groups.
  std::vector<Box> movie_boxes;      // The `pssh` boxes of its `moof`.
  // Concatenated, the initialization vectors and subsamples that no box of `auxiliary_boxes` holds.
  std::vector<ByteSpan> encryption_data;
  std::vector<uint8_t> encryption_sizes;  // For each sample, unless `auxiliary_boxes` has a `saiz` box for that data.
  bool has_subsamples = false;            // Of `encryption_data`.
  std::vector<uint16_t> adts_formats;     // Of the headers that were removed from the samples; one for each run.
};

}  // namespace stripecast
