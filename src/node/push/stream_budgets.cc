#include "node/push/stream_budgets.h"

namespace stripecast {
namespace {

// Units with a deadline may also run a deficit of this size, so that the playback after many seeks does not stall.
constexpr double kBurstSeconds = 16;
// A longer unit is a single frame.
constexpr Duration kMaxCost = 3s;
// Covers the unit that a seek has discarded.
constexpr Duration kDeadlineTolerance = kMaxCost;

}  // namespace

bool StreamBudgets::TryCharge(const Request& request, TimePoint now) {
  TokenBucket& bucket = GetBudget(request, now).media_seconds;
  if (bucket.GetBalance(now) < (request.has_deadline ? -kBurstSeconds : 0)) return false;
  bucket.Consume(ToSeconds(std::min(request.cost, kMaxCost)), now);
  return true;
}

TimePoint StreamBudgets::ReserveDeadline(const Request& request, TimePoint now) {
  TimePoint& end_time = GetBudget(request, now).playback_end_time;
  const TimePoint start_time = std::max(end_time, now);
  end_time = start_time + std::min(request.cost, kMaxCost);
  return start_time - kDeadlineTolerance;
}

StreamBudgets::Budget& StreamBudgets::GetBudget(const Request& request, TimePoint now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + FromSeconds(kBurstSeconds);
    absl::erase_if(budgets_, [now](const auto& entry) {
      return entry.second.media_seconds.GetBalance(now) >= kBurstSeconds && entry.second.playback_end_time <= now;
    });
  }
  // Of each stripe, a node sends at most its own unit and a reconstructed one for each faulty slot.
  const double max_units_per_stripe = 1 + request.scheme.parity_count();
  const TokenBucket full_bucket(max_units_per_stripe / request.scheme.data_count(), kBurstSeconds, now);
  return budgets_.try_emplace(request.stream, Budget{full_bucket, now}).first->second;
}

}  // namespace stripecast
