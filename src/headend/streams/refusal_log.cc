#include "headend/streams/refusal_log.h"

namespace stripecast {

void RefusalLog::AddRefusal(const Refusal& refusal, ReplicaId replica, int64_t bits_per_second, TimePoint now) {
  RemoveDueRetries(now);
  retries_.emplace(now + refusal.retry_delay, std::pair(replica, bits_per_second));
  waiting_rates_[replica] += bits_per_second;
  counters_[refusal.resource].Increment(now);
}

const std::map<ReplicaId, int64_t>& RefusalLog::GetWaitingRates(TimePoint now) {
  RemoveDueRetries(now);
  return waiting_rates_;
}

size_t RefusalLog::CountWaitingViewers(TimePoint now) {
  RemoveDueRetries(now);
  return retries_.size();
}

void RefusalLog::RemoveDueRetries(TimePoint now) {
  for (; !retries_.empty() && retries_.begin()->first < now; retries_.erase(retries_.begin())) {
    const auto [replica, bits_per_second] = retries_.begin()->second;
    if ((waiting_rates_[replica] -= bits_per_second) == 0) waiting_rates_.erase(replica);
  }
}

}  // namespace stripecast
