#include "headend/admission/audience.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace stripecast {
namespace {

// The least depth of the bucket, so that streams that coincide by chance pass in a small group.
constexpr double kMinBurstStreamCount = 8;

}  // namespace

Cohort SelectFetchingStreams(const CohortKey& key, const Cohort& cohort, uint32_t gateway_count) {
  if (!key.is_cached || gateway_count == 0 || std::cmp_less_equal(cohort.stream_count, gateway_count)) return cohort;
  return {static_cast<int>(gateway_count), cohort.bits_per_second / cohort.stream_count * gateway_count};
}

bool Audience::SharesUnits(const CohortKey& key, uint32_t gateway_count) const {
  const auto cohort = cohorts_.find(key);
  return key.is_cached && gateway_count > 0 && cohort != cohorts_.end() &&
         std::cmp_greater_equal(cohort->second.stream_count, gateway_count);
}

void Audience::AddStream(const CohortKey& key, double bits_per_second, int sign) {
  Cohort& cohort = cohorts_[key];
  cohort.stream_count += sign;
  cohort.bits_per_second += sign * std::llround(bits_per_second);
  if (cohort.stream_count == 0) cohorts_.erase(key);
}

bool Audience::HasEarlierCohort(CohortKey key) const {
  --key.phase_s;
  return cohorts_.contains(key);
}

bool Audience::AllowsStart(int64_t phase_s, double bits_per_second, double group_bits_per_second,
                           uint32_t gateway_count) const {
  const double tokens_per_second = group_bits_per_second / ToSeconds(kFillTime);
  // Returns the most that any range of phases from `phase_s` into `cohorts` exceeds its tokens.
  const auto compute_max_excess = [&](const auto& cohorts) {
    double sum = 0;
    double max_excess = 0;
    for (const auto& [key, cohort] : cohorts) {
      const Duration distance = std::abs(key.phase_s - phase_s) * 1s;
      if (distance > kFillTime) break;
      sum += static_cast<double>(SelectFetchingStreams(key, cohort, gateway_count).bits_per_second);
      max_excess = std::max(max_excess, sum - (tokens_per_second * ToSeconds(distance)));
    }
    return max_excess;
  };
  const auto middle = cohorts_.lower_bound({.phase_s = phase_s});
  const double excess = compute_max_excess(std::ranges::subrange(middle, cohorts_.end())) +
                        compute_max_excess(std::ranges::subrange(cohorts_.begin(), middle) | std::views::reverse);
  return excess + bits_per_second <=
         tokens_per_second + std::max(tokens_per_second, kMinBurstStreamCount * bits_per_second);
}

}  // namespace stripecast
