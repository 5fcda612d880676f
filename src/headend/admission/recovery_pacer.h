#pragma once

#include <algorithm>

#include "base/time.h"

namespace stripecast {

// Paces a group's admissions after a shortfall. Nodes can measure a shortfall only while work is waiting, so it may
// outlast their reports. If the load then grows slowly, they notice it again before any stream has lost its slack.
// Not thread-safe.
class RecoveryPacer {
 public:
  // Call several times a second with whether the nodes ask for no new streams.
  void Update(bool has_backlog, TimePoint now) {
    backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, now) : TimePoint::max();
    if (has_backlog && (now < end_time_ || now - backlog_start_time_ >= kMinShortfallDuration))
      end_time_ = now + kDuration;
  }

  [[nodiscard]] bool CanAdmit(TimePoint now) const {
    return now >= end_time_ || next_admission_time_ <= now + kMaxBurst;
  }
  // `load_share` is the new stream's share of the group's configured rate.
  void RecordAdmission(double load_share, TimePoint now) {
    if (now < end_time_)
      next_admission_time_ = std::max(next_admission_time_, now) + FromSeconds(load_share / kGrowthPerSecond);
  }

 private:
  // A burst of starts or seeks ends sooner.
  static constexpr Duration kMinShortfallDuration = 8s;
  static constexpr Duration kDuration = 30s;
  static constexpr double kGrowthPerSecond = 0.02;
  static constexpr Duration kMaxBurst = 500ms;

  TimePoint backlog_start_time_ = TimePoint::max();
  TimePoint end_time_ = TimePoint::min();
  TimePoint next_admission_time_ = TimePoint::min();
};

}  // namespace stripecast
