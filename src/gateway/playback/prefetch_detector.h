#pragma once

#include <algorithm>
#include <cstddef>
#include <set>

namespace stripecast {

// Finds how many segments a player may have requested before another, and not yet have in its buffer. A player that
// prefetches shows that number at each start or seek, by requesting adjacent segments while its buffer is still empty.
class PrefetchDetector {
 public:
  // Covers the default settings of the libraries, also at a gateway that has seen no start or seek.
  static constexpr ptrdiff_t kMinDepth = 2;

  // Parallel requests may arrive in any order.
  void RecordRequest(ptrdiff_t segment_index, bool is_buffer_empty) {
    if (!is_buffer_empty || std::ssize(segment_indexes_) == kMaxDepth) segment_indexes_.clear();
    if (!is_buffer_empty) return;
    segment_indexes_.insert(segment_index);
    ptrdiff_t first_index = segment_index;
    ptrdiff_t last_index = segment_index;
    while (segment_indexes_.contains(first_index - 1)) --first_index;
    while (segment_indexes_.contains(last_index + 1)) ++last_index;
    depth_ = std::max(depth_, last_index - first_index + 1);
  }

  [[nodiscard]] ptrdiff_t depth() const { return depth_; }

 private:
  static constexpr ptrdiff_t kMaxDepth = 64;

  std::set<ptrdiff_t> segment_indexes_;  // Requested since the buffer became empty.
  ptrdiff_t depth_ = kMinDepth;
};

}  // namespace stripecast
