#pragma once

#include "media/mp4/movie.h"

namespace stripecast {

// Corrects the absolute data offsets of fragmented MP4 units for an output that skips the units before them.
class OffsetRebaser {
 public:
  // The output starts with `init_segment`.
  explicit OffsetRebaser(std::string init_segment) : header_(std::move(init_segment)), output_size_(header_.size()) {}

  // Call it for consecutive units. Returns `unit` itself if it is MPEG-TS or has only relative offsets.
  Buffer RebaseUnit(const Buffer& unit);

 private:
  // `boxes` starts with a `moof` box at `offset` in the output.
  [[nodiscard]] std::optional<uint64_t> FindSkippedSize(std::span<const Box> boxes, uint64_t offset) const;

  std::string header_;
  uint64_t output_size_;
  std::optional<uint64_t> skipped_size_;
};

}  // namespace stripecast
