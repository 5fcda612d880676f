#include "headend/admission/capacity_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "headend/admission/cpu_capacity.h"
#include "protocol/capacity.h"

namespace stripecast {
namespace {

// docs/design/admission.md derives the formulas.
constexpr double kUnitSeconds = 2;
constexpr double kMaxUnitSeconds = 3;
constexpr double kViewerBufferSeconds = 6;
constexpr double kFailoverSeconds = 1;
constexpr double kBitrateDeviationCount = 3;
constexpr double kPlacementDeviationCount = 4;
constexpr double kMaxPlacementBacklogSeconds = 1.5;
constexpr std::array kNodeResources{Resource::kLink, Resource::kDisk, Resource::kCpu};
// Acknowledgements of reports, announcements and short packets, which do not shrink with the bitrate.
constexpr double kStreamOverheadBitsPerSecond = 10'000;
// The margin that `utilization` leaves covers the overhead up to this share of the bitrate.
constexpr double kCoveredOverheadShare = 0.01;
// That margin also covers discarded units up to this share of a node's rate.
constexpr double kCoveredDiscardShare = 0.03;
constexpr double kMaxDiscardShare = 0.5;
constexpr uint32_t kMaxStreamCount = 1'000'000;
// Fewer reads are the rounding error of a sum of loads.
constexpr double kMinReadsPerSecond = 1e-3;

DegradedCost GetMainTrackCost(GroupLayout layout, const StreamProfile& profile) {
  return GetDegradedCost(layout.scheme(), profile.mirror_level, profile.viewer_xor, layout.reserved_fault_count());
}

// Each unit of each track is one read, and so is each input of a reconstruction, however short.
double CountReadsPerSecond(GroupLayout layout, const StreamProfile& profile) {
  const double video_count = profile.units_per_second * GetMainTrackCost(layout, profile).read_count;
  const double audio_count = profile.audio.units_per_second * GetMainTrackCost(layout, {}).read_count;
  return std::max(video_count, profile.lower_video_reads_per_second) +
         profile.audio.reads_per_second.value_or(audio_count);
}

DegradedCost GetProfileCost(GroupLayout layout, const StreamProfile& profile) {
  DegradedCost cost = GetMainTrackCost(layout, profile);
  cost = {std::max(cost.transfer_count, profile.lower_video_cost.transfer_count),
          std::max(cost.read_count, profile.lower_video_cost.read_count)};
  cost.transfer_count -= (cost.transfer_count - 1) * profile.partial_saving;
  if (profile.audio.bits_per_second == 0) return cost;
  const DegradedCost audio_cost = profile.audio.cost.value_or(GetProfileCost(layout, {}));
  const double audio_share = profile.audio.bits_per_second / profile.bits_per_second;
  cost.transfer_count =
      std::lerp(cost.transfer_count, audio_cost.transfer_count + (profile.audio.is_relayed ? 1 : 0), audio_share);
  cost.read_count = std::lerp(cost.read_count, audio_cost.read_count, audio_share);
  return cost;
}

double GetSurvivorCount(const GroupResources& resources) { return resources.GetLayout().GetSurvivorCount(); }

double GetRawNodeRate(const GroupResources& resources, Resource resource) {
  if (resource == Resource::kDisk) {
    const double transfer_rate = resources.disk_mib_s * (8 << 20);
    return transfer_rate / (1 + (transfer_rate / (resources.disk_iops * resources.mean_read_bits)));
  }
  if (resource != Resource::kCpu) return GetLinkGoodput(resources.link_mbit);
  return resources.cpu_mbit > 0 ? 1e6 * resources.cpu_mbit : std::numeric_limits<double>::infinity();
}

double GetStreamShare(const GroupResources& resources, Resource resource) {
  // A rebuild yields to viewers when CPU time is short.
  if (resource == Resource::kCpu) return std::min(resources.utilization, kCpuUtilization);
  return resources.utilization - (resources.reserves_rebuild ? kRebuildShare : 0);
}

// A read-through has neither a prefix XOR nor mirror layers.
double GetFeedCost(const GroupResources& resources) { return GetProfileCost(resources.GetLayout(), {}).transfer_count; }

// Returns the share of a survivor's `resource` that `load` and the feeds take, plus `deviation_count` times the root of
// `variance`.
double ComputeSurvivorShare(const GroupResources& resources, Resource resource, const StreamLoad& load,
                            double deviation_count, double variance) {
  const double capacity = GetSurvivorCount(resources) * GetNodeRate(resources.WithReadsOf(load), resource);
  const double feed_share = resources.feed_rate == 0 ? 0 : resources.feed_rate * GetFeedCost(resources) / capacity;
  if (std::round(load.stream_count) < 1 || load.played_rate <= 0) return feed_share;
  double rate = resource == Resource::kDisk ? load.disk_rate : load.link_rate;
  rate *= 1 + (deviation_count * std::sqrt(std::max(variance, 0.0)) / load.played_rate);
  if (resource == Resource::kCpu) rate += 1e6 * resources.cpu_stream_mbit * load.stream_count;
  return feed_share + (rate / capacity);
}

double ComputeSustainedShare(const GroupResources& resources, Resource resource, const StreamLoad& load) {
  return ComputeSurvivorShare(resources, resource, load, kBitrateDeviationCount, load.stripe_variance);
}

double ComputeResourceShare(const GroupResources& resources, Resource resource, const StreamLoad& load) {
  // A node's excess by chance peaks after half a stripe and is gone after a whole one, so slack may absorb it.
  const double half_stripe_s = GetSurvivorCount(resources) * kUnitSeconds / 2;
  const double burst_share =
      ComputeSurvivorShare(resources, resource, load, kPlacementDeviationCount, load.unit_second_moment);
  // Bitrates above their means can last for minutes, so they must fit in the budget.
  return std::max(ComputeSustainedShare(resources, resource, load) / GetStreamShare(resources, resource),
                  burst_share / (1 + kMaxPlacementBacklogSeconds / half_stripe_s));
}

}  // namespace

GroupResources GroupResources::WithReadsOf(const StreamLoad& load) const {
  GroupResources resources = *this;
  if (load.reads_per_second >= kMinReadsPerSecond && load.disk_rate > 0)
    resources.mean_read_bits = load.disk_rate / load.reads_per_second;
  return resources;
}

void StreamLoad::Add(const StreamLoad& other, double weight) {
  link_rate += weight * other.link_rate;
  disk_rate += weight * other.disk_rate;
  stripe_variance += weight * other.stripe_variance;
  unit_second_moment += weight * other.unit_second_moment;
  played_rate += weight * other.played_rate;
  stream_count += weight * other.stream_count;
  reads_per_second += weight * other.reads_per_second;
}

StreamLoad ComputeStreamLoad(GroupLayout layout, const StreamProfile& profile) {
  const DegradedCost cost = GetProfileCost(layout, profile);
  const double rate = profile.bits_per_second;
  const double stripe_variance = std::pow(profile.stripe_bits_per_second_deviation, 2);
  const double overhead = std::max(0.0, kStreamOverheadBitsPerSecond - (kCoveredOverheadShare * rate));
  return {.link_rate = (rate * cost.transfer_count) + overhead,
          .disk_rate = rate * cost.read_count,
          .stripe_variance = stripe_variance,
          .unit_second_moment = (rate * rate) + (layout.scheme().data_count() * stripe_variance),
          .played_rate = rate,
          .stream_count = 1,
          .reads_per_second = CountReadsPerSecond(layout, profile)};
}

StreamLoad ComputeChainLoad(GroupLayout layout, const StreamProfile& profile) {
  const DegradedCost cost = GetProfileCost(layout, profile);
  return {.link_rate = profile.bits_per_second * (cost.transfer_count - 1),
          .disk_rate = profile.bits_per_second * (cost.read_count - 1),
          .reads_per_second =
              CountReadsPerSecond(layout, profile) - profile.units_per_second - profile.audio.units_per_second};
}

double GetNodeRate(const GroupResources& resources, Resource resource) {
  const double rate = GetRawNodeRate(resources, resource);
  if (rate <= 0) return 0;
  const double discard_share = resources.discard_rate / (GetSurvivorCount(resources) * rate);
  return rate * (1 - std::clamp(discard_share - kCoveredDiscardShare, 0.0, kMaxDiscardShare));
}

Resource GetSlowestResource(const GroupResources& resources) {
  return std::ranges::min(kNodeResources, {}, [&](Resource resource) { return GetNodeRate(resources, resource); });
}

double GetGroupRate(const GroupResources& resources) {
  return GetSurvivorCount(resources) * GetNodeRate(resources, GetSlowestResource(resources));
}

LoadShare ComputeLoadShare(const GroupResources& resources, const StreamLoad& load) {
  const auto compute_share = [&](Resource resource) {
    return LoadShare{ComputeResourceShare(resources, resource, load), resource};
  };
  return std::ranges::max(kNodeResources | std::views::transform(compute_share), {}, &LoadShare::value);
}

double ComputeExcessShare(const GroupResources& resources, const StreamLoad& load) {
  const double margin = kBitrateDeviationCount * std::sqrt(std::max(load.stripe_variance, 0.0));
  return resources.excess_rate > margin && load.played_rate > 0 ? (resources.excess_rate - margin) / load.played_rate
                                                                : 0;
}

double ComputeNodeShare(const GroupResources& resources, const StreamLoad& load) {
  const auto compute_share = [&](Resource resource) { return ComputeSustainedShare(resources, resource, load); };
  return std::ranges::max(kNodeResources | std::views::transform(compute_share));
}

uint32_t ComputeMaxStreamCount(const GroupResources& resources, const StreamLoad& stream_load) {
  const auto counts = std::views::iota(1U, kMaxStreamCount + 1);
  const auto is_admissible = [&](uint32_t stream_count) {
    StreamLoad load;
    load.Add(stream_load, stream_count);
    return ComputeLoadShare(resources, load).value <= 1;
  };
  return static_cast<uint32_t>(std::ranges::partition_point(counts, is_admissible) - counts.begin());
}

double ComputeBudget(const GroupResources& resources) {
  const auto compute_budget = [&](Resource resource) {
    return GetNodeRate(resources, resource) * GetStreamShare(resources, resource);
  };
  return GetSurvivorCount(resources) * std::ranges::min(kNodeResources | std::views::transform(compute_budget));
}

double ComputeSpareFeedRate(const GroupResources& resources, const StreamLoad& load) {
  return std::max(0.0, 1 - ComputeLoadShare(resources, load).value) * ComputeBudget(resources) / GetFeedCost(resources);
}

bool CanSendUnit(const GroupResources& resources, uint32_t unit_length, bool has_long_units) {
  const double lead_s = kViewerBufferSeconds - (has_long_units ? kMaxUnitSeconds : kUnitSeconds);
  const GroupResources for_unit = resources.WithReadsOf({.disk_rate = 8.0 * unit_length, .reads_per_second = 1});
  return 2 * 8.0 * unit_length <= (lead_s - kFailoverSeconds) * GetNodeRate(for_unit, GetSlowestResource(for_unit));
}

}  // namespace stripecast
