#include "node/delivery/stream_rate_limiter.h"

#include <utility>

namespace stripecast {
namespace {

// Of each stripe, a node sends at most its own unit and the reconstructed one.
constexpr double kMaxUnitsPerStripe = 2;
constexpr double kBurstSeconds = 16;
// Scheduled units may borrow this much, so that the playback after a delayed seek does not stall.
constexpr double kScheduledDebtSeconds = 16;
// A longer unit is a single frame.
constexpr double kMaxChargeSeconds = 3;
constexpr Duration kCleanupInterval = 30s;
// A stream with a lower balance may use idle capacity: at most kIdleShare of the node's time for all such streams, and
// only while the backlog is below kMaxIdleBacklog.
constexpr double kLowBalanceSeconds = kBurstSeconds / 2;
constexpr double kIdleShare = 0.1;
constexpr double kIdleBurstSeconds = 0.05;
constexpr Duration kMaxIdleBacklog = 50ms;

double GetCharge(Duration unit_duration) { return std::min(ToSeconds(unit_duration), kMaxChargeSeconds); }

}  // namespace

StreamRateLimiter::StreamRateLimiter(std::function<Duration()> get_backlog)
    : get_backlog_(std::move(get_backlog)), idle_capacity_(kIdleShare, kIdleBurstSeconds, TimePoint()) {}

Duration StreamRateLimiter::TryAcquire(const Request& request, TimePoint now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    std::erase_if(budgets_, [now](const auto& entry) {
      return std::min(entry.second.playback.GetBalance(now), entry.second.retries.GetBalance(now)) >= kBurstSeconds;
    });
  }
  const TokenBucket full_bucket(kMaxUnitsPerStripe / (request.group_size - 1), kBurstSeconds, now);
  Budget& budget = budgets_.try_emplace(request.stream, full_bucket, full_bucket).first->second;
  if (std::exchange(budget.generation, request.generation) != request.generation) budget.end_unit = 0;
  const bool is_retry = request.is_uncertain_failover || request.unit < budget.end_unit;
  // The units that follow a stall were requested during it, and must not wait for an empty bucket.
  const bool uses_retry_budget = is_retry && (!request.is_playing || budget.retries.GetBalance(now) >= 0);
  TokenBucket& bucket = uses_retry_budget ? budget.retries : budget.playback;
  const Duration delay = bucket.GetDelay(request.is_startup || is_retry ? 0 : -kScheduledDebtSeconds, now);
  // A start during a debt could be followed by a stall, if idle capacity ends.
  if (request.is_startup && !is_retry && delay > Duration::zero()) return delay;
  if (bucket.GetBalance(now) >= kLowBalanceSeconds || !TryAcquireIdleCapacity(request.service_time, now)) {
    if (delay > Duration::zero()) return delay;
    bucket.Consume(GetCharge(request.unit_duration), now);
  }
  budget.end_unit = std::max(budget.end_unit, request.unit + 1);
  return {};
}

bool StreamRateLimiter::TryAcquireIdleCapacity(Duration service_time, TimePoint now) {
  if (idle_capacity_.GetBalance(now) <= 0 || get_backlog_() > kMaxIdleBacklog) return false;
  idle_capacity_.Consume(ToSeconds(service_time), now);
  return true;
}

void StreamRateLimiter::Refund(StreamId stream, Duration unit_duration, TimePoint now) {
  if (const auto entry = budgets_.find(stream); entry != budgets_.end()) {
    entry->second.retries.Consume(-GetCharge(unit_duration), now);
  }
}

}  // namespace stripecast
