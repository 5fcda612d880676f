#pragma once

#include <map>

#include "base/ids.h"
#include "base/recent_counter.h"
#include "base/refusal.h"

namespace stripecast {

// The recent refusals of one group. A refused viewer counts as waiting until its retry is due. Not thread-safe.
class RefusalLog {
 public:
  void AddRefusal(const Refusal& refusal, ReplicaId replica, int64_t bits_per_second, TimePoint now);

  // Returns the sum of the bitrates of each replica's waiting viewers.
  const std::map<ReplicaId, int64_t>& GetWaitingRates(TimePoint now);
  size_t CountWaitingViewers(TimePoint now);
  [[nodiscard]] const std::map<Resource, RecentCounter>& counters() const { return counters_; }

 private:
  void RemoveDueRetries(TimePoint now);

  std::multimap<TimePoint, std::pair<ReplicaId, int64_t>> retries_;
  std::map<ReplicaId, int64_t> waiting_rates_;
  std::map<Resource, RecentCounter> counters_;
};

}  // namespace stripecast
