#include "node/delivery/stream_rate_limiter.h"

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
    std::erase_if(buckets_, [now](const auto& entry) { return entry.second.GetBalance(now) >= kBurstSeconds; });
  }
  const double rate = kMaxUnitsPerStripe / (request.group_size - 1);
  TokenBucket& bucket = buckets_.try_emplace(request.stream, rate, kBurstSeconds, now).first->second;
  const Duration delay = bucket.GetDelay(request.is_startup ? 0 : -kScheduledDebtSeconds, now);
  // A start during a debt could be followed by a stall, if idle capacity ends.
  if (request.is_startup && delay > Duration::zero()) return delay;
  if (bucket.GetBalance(now) < kLowBalanceSeconds && TryAcquireIdleCapacity(request.service_time, now)) return {};
  if (delay == Duration::zero()) bucket.Consume(GetCharge(request.unit_duration), now);
  return delay;
}

bool StreamRateLimiter::TryAcquireIdleCapacity(Duration service_time, TimePoint now) {
  if (idle_capacity_.GetBalance(now) <= 0 || get_backlog_() > kMaxIdleBacklog) return false;
  idle_capacity_.Consume(ToSeconds(service_time), now);
  return true;
}

void StreamRateLimiter::Refund(StreamId stream, Duration unit_duration, TimePoint now) {
  if (const auto entry = buckets_.find(stream); entry != buckets_.end()) {
    entry->second.Consume(-GetCharge(unit_duration), now);
  }
}

}  // namespace stripecast
