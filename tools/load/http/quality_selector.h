#pragma once

#include <algorithm>
#include <deque>
#include <numeric>
#include <span>

#include "tools/load/http/playlist_reader.h"

namespace stripecast {

// The rule by which both kinds of HTTP player choose a rendition.
class QualitySelector {
 public:
  void RecordSegment(uint64_t byte_count, Duration transfer_time) {
    throughputs_.push_back(static_cast<double>(byte_count) * 8 / ToSeconds(std::max(transfer_time, Duration(1))));
    if (throughputs_.size() > kSegmentCount) throughputs_.pop_front();
  }

  // Returns an index into `variants`, which descend. While `buffer_fullness` is below one half, that is the highest
  // variant whose bandwidth the mean throughput of the last segments covers, or else the lowest.
  [[nodiscard]] size_t SelectVariant(std::span<const ListedTrack> variants, double buffer_fullness) const {
    if (throughputs_.empty() || buffer_fullness >= 0.5) return 0;
    const double mean = std::reduce(throughputs_.begin(), throughputs_.end()) / throughputs_.size();
    const auto is_covered = [mean](const ListedTrack& variant) { return variant.bandwidth <= mean; };
    return std::ranges::find_if(variants.first(variants.size() - 1), is_covered) - variants.begin();
  }

 private:
  static constexpr size_t kSegmentCount = 3;

  std::deque<double> throughputs_;  // In bit/s.
};

}  // namespace stripecast
