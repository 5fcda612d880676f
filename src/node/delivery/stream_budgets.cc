#include "node/delivery/stream_budgets.h"

namespace stripecast {
namespace {

// Of each stripe, a node sends at most its own unit and the reconstructed one.
constexpr double kMaxUnitsPerStripe = 2;
// Units with a deadline may also run a deficit of this size, so that the playback after many seeks does not stall.
constexpr double kBurstSeconds = 16;
// A longer unit is a single frame.
constexpr Duration kMaxCost = 3s;

}  // namespace

bool StreamBudgets::TryCharge(const Request& request, TimePoint now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + FromSeconds(kBurstSeconds);
    absl::erase_if(media_seconds_, [now](const auto& entry) { return entry.second.GetBalance(now) >= kBurstSeconds; });
  }
  TokenBucket& bucket =
      media_seconds_.try_emplace(request.stream, kMaxUnitsPerStripe / (request.group_size - 1), kBurstSeconds, now)
          .first->second;
  if (bucket.GetBalance(now) < (request.has_deadline ? -kBurstSeconds : 0)) return false;
  bucket.Consume(ToSeconds(std::min(request.cost, kMaxCost)), now);
  return true;
}

}  // namespace stripecast
