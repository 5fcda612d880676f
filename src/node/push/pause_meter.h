#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace stripecast {

// Measures proto::NodeLoad::pause_share from the lateness of a periodic timer. Pauses that are each too short for a
// suspicion leave no other symptom, because the node catches up in between. Not thread-safe.
class PauseMeter {
 public:
  // A shorter delay is only a busy event loop.
  static constexpr Duration kMinPause = 150ms;

  // The timer has expired after `elapsed` instead of `period`.
  void RecordInterval(Duration period, Duration elapsed) {
    const Duration lateness = elapsed - period;
    // On average, the pause has begun in the middle of the period.
    const Duration pause = lateness < kMinPause ? 0s : std::min(lateness + (period / 2), kMaxPause);
    share_ = (share_ * std::exp(-ToSeconds(elapsed) / kAveragingSeconds)) + (ToSeconds(pause) / kAveragingSeconds);
  }

  [[nodiscard]] double share() const { return share_; }

 private:
  // One long pause is no pattern, and the group notices it anyway.
  static constexpr Duration kMaxPause = 500ms;
  static constexpr double kAveragingSeconds = 10;

  double share_ = 0;
};

}  // namespace stripecast
