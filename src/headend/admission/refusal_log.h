#pragma once

#include <map>

#include "base/ids.h"
#include "base/recent_counter.h"
#include "base/refusal.h"

namespace stripecast {

// The recent refusals of one group. A refused viewer counts as waiting until its retry is due. Not thread-safe.
class RefusalLog {
 public:
  static constexpr Duration kMaxRetryDelay = 20s;

  void RecordAdmission(TimePoint now);
  void AddRefusal(const Refusal& refusal, ReplicaId replica, int64_t bits_per_second, TimePoint now);

  // Returns the sum of the bitrates of each replica's waiting viewers.
  const std::map<ReplicaId, int64_t>& GetWaitingRates(TimePoint now);
  // Returns the mean delay at which the waiting viewers send a few requests for each one that can be granted. Unless it
  // is 0, `paced_rate` is the bitrate that may start `replica` in each second.
  Duration ComputeRetryDelay(ReplicaId replica, double paced_rate, TimePoint now);
  [[nodiscard]] const std::map<Resource, RecentCounter>& counters() const { return counters_; }

 private:
  void RemoveDueRetries(TimePoint now);
  [[nodiscard]] double GetAdmissionsPerSecond(TimePoint now) const;

  double admissions_per_second_ = 0;  // A moving average, as of `admission_time_`.
  TimePoint admission_time_;
  std::multimap<TimePoint, std::pair<ReplicaId, int64_t>> retries_;
  std::map<ReplicaId, int64_t> waiting_rates_;
  std::map<Resource, RecentCounter> counters_;
};

}  // namespace stripecast
