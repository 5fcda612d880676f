#pragma once

#include <algorithm>
#include <array>

#include "erasure/manifest.h"

namespace stripecast {

// Sums by how much streams will exceed their titles' mean bitrates in each period of the next ten minutes, if they play
// on. Admission prices a stream at the mean, which holds only while positions are spread over the titles.
class ExcessForecast {
 public:
  void AddStream(const Manifest& manifest, double mean_bytes_per_second, UnitIndex next_unit) {
    const Timeline& timeline = manifest.timeline;
    UnitIndex unit = std::min(next_unit, timeline.unit_count());
    Duration end_time = timeline.GetStartTime(unit);
    for (double& excess_length : excess_lengths_) {
      const Duration start_time = timeline.GetStartTime(unit);
      end_time += kPeriod;
      uint64_t length = 0;
      for (; unit < timeline.unit_count() && timeline.GetStartTime(unit) < end_time; ++unit)
        length += manifest.unit_lengths[unit];
      excess_length +=
          static_cast<double>(length) - (mean_bytes_per_second * ToSeconds(timeline.GetStartTime(unit) - start_time));
    }
  }

  [[nodiscard]] double GetMaxBytesPerSecond() const {
    return std::max(0.0, std::ranges::max(excess_lengths_)) / ToSeconds(kPeriod);
  }

 private:
  static constexpr Duration kPeriod = 20s;

  std::array<double, 30> excess_lengths_{};
};

}  // namespace stripecast
