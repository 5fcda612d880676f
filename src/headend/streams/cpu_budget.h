#pragma once

#include "base/time.h"
#include "headend/streams/capacity_model.h"
#include "headend/streams/cpu_capacity.h"

namespace stripecast {

// The CPU time that a group may reserve, and the rate at which it may start streams. Not thread-safe.
//
// A start costs about as much as 10 s of playback, for its handshakes and its first units, and no reservation covers
// that. Starts are therefore spaced so that they take at most half of the unreserved CPU time. This also gives the
// nodes time to measure their cost during a ramp.
class CpuBudget {
 public:
  // A lower estimate applies at once. A higher one applies gradually, because an admission cannot be undone.
  void UpdateCapacity(const CpuCapacity& estimate, TimePoint now);
  [[nodiscard]] const CpuCapacity& capacity() const { return capacity_; }

  [[nodiscard]] bool AllowsStart(TimePoint now) const;
  // `load` is that of the group's other streams.
  void RecordStart(double bits_per_second, const StreamLoad& load, uint32_t group_size, TimePoint now);

 private:
  CpuCapacity capacity_;
  double mean_seconds_per_mbit_ = 0;
  TimePoint update_time_;
  TimePoint backlog_end_time_;  // When the recorded starts will have had their CPU time.
};

}  // namespace stripecast
