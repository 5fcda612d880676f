#pragma once

#include "base/time.h"

namespace stripecast {

// What a process's work costs. By default it takes no time.
struct CpuCosts {
  double seconds_per_call = 0;  // Of a socket or the disk.
  double seconds_per_byte = 0;  // That such a call transfers.
};

// A cgroup's limit on the CPU time of several processes: once they have used a period's quota, all wait for the next.
class CpuQuota {
 public:
  void set_core_count(double core_count) { core_count_ = core_count; }

  // Charges `seconds`, and returns the time from which the processes may run.
  TimePoint Charge(double seconds, TimePoint now) {
    if (now >= period_end_time_) {
      period_end_time_ = now + kPeriod;
      period_start_seconds_ = std::min(used_seconds_, period_start_seconds_ + GetPeriodQuota());
    }
    used_seconds_ += seconds;
    return used_seconds_ - period_start_seconds_ < GetPeriodQuota() ? now : period_end_time_;
  }

  [[nodiscard]] double core_count() const { return core_count_; }
  [[nodiscard]] double used_seconds() const { return used_seconds_; }

  static constexpr double kUnlimitedCoreCount = 1e6;

 private:
  static constexpr Duration kPeriod = 100ms;

  [[nodiscard]] double GetPeriodQuota() const { return core_count_ * ToSeconds(kPeriod); }

  double core_count_ = kUnlimitedCoreCount;
  double used_seconds_ = 0;
  double period_start_seconds_ = 0;
  TimePoint period_end_time_;
};

}  // namespace stripecast
