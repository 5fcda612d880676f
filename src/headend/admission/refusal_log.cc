#include "headend/admission/refusal_log.h"

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kMinRetryDelay = 1s;
// A refusal costs CPU time on a head-end and on a read quorum of nodes. These rates leave no free capacity unused.
constexpr double kMinRetriesPerSecond = 100;
constexpr double kRetriesPerAdmission = 4;
constexpr double kAveragingSeconds = 1;

}  // namespace

void RefusalLog::RecordAdmission(TimePoint now) {
  admissions_per_second_ = GetAdmissionsPerSecond(now) + (1 / kAveragingSeconds);
  admission_time_ = now;
}

double RefusalLog::GetAdmissionsPerSecond(TimePoint now) const {
  return admissions_per_second_ * std::exp(-ToSeconds(now - admission_time_) / kAveragingSeconds);
}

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

Duration RefusalLog::ComputeRetryDelay(ReplicaId replica, double paced_rate, TimePoint now) {
  RemoveDueRetries(now);
  double delay_s = static_cast<double>(retries_.size()) /
                   std::max(kMinRetriesPerSecond, kRetriesPerAdmission * GetAdmissionsPerSecond(now));
  if (paced_rate > 0 && waiting_rates_.contains(replica)) {
    delay_s = std::max(delay_s, static_cast<double>(waiting_rates_.at(replica)) / (kRetriesPerAdmission * paced_rate));
  }
  return std::clamp(FromSeconds(delay_s), kMinRetryDelay, kMaxRetryDelay);
}

void RefusalLog::RemoveDueRetries(TimePoint now) {
  for (; !retries_.empty() && retries_.begin()->first < now; retries_.erase(retries_.begin())) {
    const auto [replica, bits_per_second] = retries_.begin()->second;
    if ((waiting_rates_[replica] -= bits_per_second) == 0) waiting_rates_.erase(replica);
  }
}

}  // namespace stripecast
