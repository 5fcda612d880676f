#include "headend/streams/capacity_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "protocol/capacity.h"

namespace stripecast {
namespace {

// docs/admission.md derives the formulas.
constexpr double kUnitSeconds = 2;
constexpr double kBitrateDeviationCount = 3;
constexpr double kPlacementDeviationCount = 4;
constexpr double kMaxPlacementBacklogSeconds = 1.5;
constexpr double kMaxInPhaseBacklogSeconds = 0.5;
constexpr double kPeakDeviationCount = 2;
constexpr double kMinCrowdShare = 0.1;
constexpr double kMaxSkewShare = 0.035;
// Acknowledgements of reports, announcements and short packets, which do not shrink with the bitrate.
constexpr double kStreamOverheadBitsPerSecond = 10'000;
// The margin that `utilization` leaves covers the overhead up to this share of the bitrate.
constexpr double kCoveredOverheadShare = 0.01;
constexpr uint32_t kMaxStreamCount = 1'000'000;

double GetDiskRate(const GroupResources& resources) { return resources.disk_mib_s * (8 << 20); }
double GetSurvivorCount(const GroupResources& resources) { return resources.group_size - 1; }

double GetStreamShare(const GroupResources& resources) {
  return resources.utilization - (resources.reserves_rebuild ? kRebuildShare : 0);
}

// `rate` is the mean demand of `load` on a resource of which each survivor has `node_capacity`.
double ComputeResourceShare(const GroupResources& resources, const StreamLoad& load, double rate,
                            double node_capacity) {
  const double capacity = GetSurvivorCount(resources) * node_capacity;
  const auto get_deviation = [&](double variance) {
    return std::sqrt(std::max(variance, 0.0)) * rate / load.played_rate;
  };

  // Bitrates above their means can last for minutes, so they must fit in the budget.
  const double sustained_rate = rate + (kBitrateDeviationCount * get_deviation(load.stripe_variance));
  // A node's excess by chance peaks after half a stripe and is gone after a whole one, so slack may absorb it.
  const double half_stripe_s = GetSurvivorCount(resources) * kUnitSeconds / 2;
  const double burst_rate = rate + (kPlacementDeviationCount * get_deviation(load.unit_second_moment));
  return std::max(sustained_rate / (capacity * GetStreamShare(resources)),
                  burst_rate / (capacity * (1 + kMaxPlacementBacklogSeconds / half_stripe_s)));
}

}  // namespace

void StreamLoad::Add(const StreamLoad& other, double weight) {
  link_rate += weight * other.link_rate;
  disk_rate += weight * other.disk_rate;
  stripe_variance += weight * other.stripe_variance;
  unit_second_moment += weight * other.unit_second_moment;
  played_rate += weight * other.played_rate;
}

StreamLoad PriceStream(uint32_t group_size, const StreamProfile& profile) {
  const DegradedCost cost = GetDegradedCost(group_size, profile.mirror_level, profile.viewer_xor);
  const double rate = profile.bits_per_second;
  const double stripe_variance = std::pow(profile.stripe_bits_per_second_deviation, 2);
  const double overhead = std::max(0.0, kStreamOverheadBitsPerSecond - (kCoveredOverheadShare * rate));
  return {.link_rate = (rate * cost.transfer_count) + overhead,
          .disk_rate = rate * cost.read_count,
          .stripe_variance = stripe_variance,
          .unit_second_moment = (rate * rate) + ((group_size - 1) * stripe_variance),
          .played_rate = rate};
}

double ComputeLoadShare(const GroupResources& resources, const StreamLoad& load) {
  if (load.played_rate <= 0) return 0;
  return std::max(ComputeResourceShare(resources, load, load.link_rate, GetLinkGoodput(resources.link_mbit)),
                  ComputeResourceShare(resources, load, load.disk_rate, GetDiskRate(resources)));
}

uint32_t ComputeMaxStreamCount(const GroupResources& resources, const StreamLoad& stream_load) {
  const auto counts = std::views::iota(1U, kMaxStreamCount + 1);
  const auto is_admissible = [&](uint32_t stream_count) {
    StreamLoad load;
    load.Add(stream_load, stream_count);
    return ComputeLoadShare(resources, load) <= 1;
  };
  return static_cast<uint32_t>(std::ranges::partition_point(counts, is_admissible) - counts.begin());
}

double ComputeBudget(const GroupResources& resources) {
  return GetSurvivorCount(resources) * std::min(GetLinkGoodput(resources.link_mbit), GetDiskRate(resources)) *
         GetStreamShare(resources);
}

double ComputeBusiestLinkLimit(const GroupResources& resources) {
  return GetLinkGoodput(resources.link_mbit) * std::min(1.0, GetStreamShare(resources) + kMaxSkewShare);
}

bool CanSendUnit(const GroupResources& resources, uint32_t unit_length) {
  return 8.0 * unit_length <= kUnitSeconds * std::min(GetLinkGoodput(resources.link_mbit), GetDiskRate(resources));
}

double ComputeInPhaseLimit(const GroupResources& resources, const StreamLoad& group_load, double window_s) {
  // Within the window, the node sends a unit for each stream in phase instead of that stream's even share.
  const double excess_s = (kUnitSeconds * resources.group_size) - window_s;
  if (excess_s <= 0) return std::numeric_limits<double>::infinity();
  const double capacity = GetSurvivorCount(resources) * GetLinkGoodput(resources.link_mbit);
  return (capacity * (window_s + kMaxInPhaseBacklogSeconds) - group_load.link_rate * window_s) / excess_s;
}

double ComputeCrowdLimit(const GroupResources& resources, const StreamLoad& group_load, const StreamLoad& stream_load,
                         double window_s) {
  const double relative_variance = (stream_load.unit_second_moment / std::pow(stream_load.played_rate, 2)) - 1;
  const double peak_ratio = 1 + (kPeakDeviationCount * std::sqrt(std::max(0.0, relative_variance)));
  const double period_s = window_s + kUnitSeconds;
  const double excess_s = (2 * peak_ratio * kUnitSeconds * resources.group_size) - period_s;
  if (excess_s <= 0) return std::numeric_limits<double>::infinity();
  const double capacity = GetSurvivorCount(resources) * GetLinkGoodput(resources.link_mbit);
  return std::max(kMinCrowdShare * capacity,
                  (capacity * (period_s + kMaxPlacementBacklogSeconds) - group_load.link_rate * period_s) / excess_s);
}

}  // namespace stripecast
