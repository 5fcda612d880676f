#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"

namespace stripecast {

// The period for which the status reports stalls and refusals.
inline constexpr Duration kRecentPeriod = 60s;

// Counts the events of the last kRecentPeriod, with a resolution of 1 s. Not thread-safe.
class RecentCounter {
 public:
  void Increment(TimePoint now, uint32_t count = 1) {
    while (!buckets_.empty() && now - buckets_.front().start_time >= kRecentPeriod) buckets_.pop_front();
    if (buckets_.empty() || now - buckets_.back().start_time >= 1s) buckets_.push_back({now});
    buckets_.back().count += count;
  }

  [[nodiscard]] uint32_t GetCount(TimePoint now) const {
    uint32_t count = 0;
    for (const Bucket& bucket : buckets_) count += now - bucket.start_time < kRecentPeriod ? bucket.count : 0;
    return count;
  }

 private:
  struct Bucket {
    TimePoint start_time;
    uint32_t count = 0;
  };

  std::deque<Bucket> buckets_;
};

}  // namespace stripecast
