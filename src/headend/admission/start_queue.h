#pragma once

#include <algorithm>

#include "base/time.h"

namespace stripecast {

// Queues a group's starts and resumes for the CPU time of their handshakes and first units. A start that would wait is
// refused. A resume cannot be, so it is told when to connect. Not thread-safe.
class StartQueue {
 public:
  [[nodiscard]] bool CanStart(TimePoint now) const { return end_time_ <= now + kMaxStartBacklog; }
  [[nodiscard]] Duration GetResumeDelay(TimePoint now) const {
    return std::max(end_time_ - now - kMaxResumeBacklog, Duration::zero());
  }

  // `interval` is the time in which the CPUs serve the start or resume.
  void RecordStart(Duration interval, TimePoint now) {
    end_time_ = std::min(std::max(end_time_, now) + interval, now + kMaxResumeBacklog + kMaxResumeDelay);
  }

 private:
  static constexpr Duration kMaxStartBacklog = 500ms;
  // The slack of playing streams absorbs a burst of this length.
  static constexpr Duration kMaxResumeBacklog = 1500ms;
  static constexpr Duration kMaxResumeDelay = 15s;

  TimePoint end_time_;  // When all recorded starts and resumes will have had their CPU time.
};

}  // namespace stripecast
