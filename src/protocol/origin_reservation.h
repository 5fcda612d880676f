#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace stripecast {

// The default of the settings `cdn_origin_share`.
constexpr double kDefaultOriginShare = 0.25;

// What the CDN playbacks of one group or gateway reserve together for their cache misses. All rates are played bits per
// second. See journal/cdn.md. Not thread-safe.
class OriginReservation {
 public:
  // `origin_rate` is the traffic of the last `elapsed`, and `playback_rate` the sum of the playbacks' bitrates. The
  // playbacks reserve their bitrates up to `min_rate` even if every request hits, for an edge that loses its cache.
  void Update(Duration elapsed, double origin_rate, double playback_rate, double min_rate) {
    const double weight = 1 - std::exp(-ToSeconds(elapsed) / kAveragingSeconds);
    mean_origin_rate_ = std::lerp(mean_origin_rate_, origin_rate, weight);
    measured_playback_rate_ = std::lerp(measured_playback_rate_, playback_rate, weight);
    min_rate_ = min_rate;
  }

  [[nodiscard]] double GetMinRate(double playback_rate) const { return std::min(playback_rate, min_rate_); }

  // Playbacks that are too new for the measurement count as missing with every request.
  [[nodiscard]] double GetRate(double playback_rate) const {
    const double expected_rate = mean_origin_rate_ + std::max(playback_rate - measured_playback_rate_, 0.0);
    return std::min(playback_rate, std::max(min_rate_, expected_rate / kMaxUtilization));
  }

 private:
  static constexpr double kAveragingSeconds = 5;
  static constexpr double kMaxUtilization = 0.85;

  double mean_origin_rate_ = 0;
  double measured_playback_rate_ = 0;
  double min_rate_ = 0;
};

}  // namespace stripecast
