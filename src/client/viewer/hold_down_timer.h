#pragma once

#include <algorithm>

#include "base/time.h"

namespace stripecast {

// Decides when a slot that failed may serve a stream again. The hold-down doubles with each failure that follows a
// recovery, and starts over after a long healthy period. Repeated calls with the same state have no effect.
class HoldDownTimer {
 public:
  static constexpr Duration kInitialHoldDown = 10s;
  static constexpr Duration kMaxHoldDown = 160s;

  void RecordFailure(TimePoint now) {
    if (recovery_time_ == TimePoint::max()) return;
    const bool is_flapping = hold_down_ > Duration::zero() && now - recovery_time_ < 2 * kMaxHoldDown;
    hold_down_ = is_flapping ? std::min(2 * hold_down_, kMaxHoldDown) : kInitialHoldDown;
    recovery_time_ = TimePoint::max();
  }

  void RecordRecovery(TimePoint now) { recovery_time_ = std::min(recovery_time_, now); }

  // Returns TimePoint::max() while the slot is failed.
  [[nodiscard]] TimePoint GetExpiryTime() const {
    return recovery_time_ == TimePoint::max() ? recovery_time_ : recovery_time_ + hold_down_;
  }

 private:
  Duration hold_down_{};
  TimePoint recovery_time_;
};

}  // namespace stripecast
