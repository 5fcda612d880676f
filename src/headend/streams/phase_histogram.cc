#include "headend/streams/phase_histogram.h"

#include <array>
#include <cmath>
#include <numeric>

namespace stripecast {
namespace {

constexpr Duration kBinWidth = 500ms;
constexpr int64_t kMaxWindowBinCount = 16;

int64_t GetBin(WallTime phase) { return phase.time_since_epoch() / kBinWidth; }

}  // namespace

void PhaseHistogram::AddRate(WallTime phase, double link_rate) {
  if ((rates_by_bin_[GetBin(phase)] += std::llround(link_rate)) == 0) rates_by_bin_.erase(GetBin(phase));
}

bool PhaseHistogram::HasHeadroom(WallTime phase, const GroupResources& resources, const StreamLoad& group_load,
                                 const StreamLoad& stream_load) const {
  // prefix_sums[kMaxWindowBinCount] ends with the bin of `phase`.
  const int64_t base_bin = GetBin(phase) - kMaxWindowBinCount;
  std::array<double, 2 * kMaxWindowBinCount> prefix_sums{};
  const auto end = rates_by_bin_.lower_bound(base_bin + std::ssize(prefix_sums));
  for (auto bin = rates_by_bin_.upper_bound(base_bin); bin != end; ++bin) {
    prefix_sums[bin->first - base_bin] = static_cast<double>(bin->second);
  }
  std::partial_sum(prefix_sums.begin(), prefix_sums.end(), prefix_sums.begin());

  for (int64_t width = 1; width <= kMaxWindowBinCount; width *= 2) {
    const double window_s = ToSeconds(width * kBinWidth);
    const double limit = std::min(ComputeInPhaseLimit(resources, group_load, window_s),
                                  ComputeCrowdLimit(resources, group_load, stream_load, window_s));
    for (int64_t last = kMaxWindowBinCount; last < kMaxWindowBinCount + width; ++last) {
      if (prefix_sums[last] - prefix_sums[last - width] > limit) return false;
    }
  }
  return true;
}

}  // namespace stripecast
