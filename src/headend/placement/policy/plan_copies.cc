#include <algorithm>
#include <optional>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

constexpr int kMaxCopiesPerPlan = 16;
constexpr uint32_t kMaxActiveCopiesPerGroup = 4;
// A group may exceed the mean utilization by this share of the mean headroom, and by at least kMinImbalance.
constexpr double kHeadroomShare = 0.25;
constexpr double kMinImbalance = 0.01;
// A copy may exceed the budget if its source will be full while its target has at most this share of that load.
constexpr double kUrgentUtilizationRatio = 0.9;

struct Copy {
  size_t rendition_index = 0;
  GroupIndex source = 0;
  ReplicaSnapshot replica;
  uint64_t byte_count = 0;
  double value = 0;
};

std::optional<GroupIndex> ChooseTarget(const Plan& plan, const RenditionSnapshot& rendition, GroupIndex source,
                                       uint64_t byte_count) {
  std::optional<GroupIndex> target;
  for (GroupIndex index = 0; index < plan.snapshot.groups.size(); ++index) {
    const GroupSnapshot& group = plan.snapshot.groups[index];
    if (group.capacity > 0 && group.group_size == plan.snapshot.groups[source].group_size &&
        group.writable_bytes >= byte_count && group.active_copy_count < kMaxActiveCopiesPerGroup &&
        (!target || plan.forecast.utilizations[index] < plan.forecast.utilizations[*target]) &&
        std::ranges::count(rendition.replicas, index, &ReplicaSnapshot::group) == 0) {
      target = index;
    }
  }
  return target;
}

// Returns the most valuable copy out of the most utilized group that is above the limit and has a useful copy.
std::optional<Copy> ChooseCopy(const Plan& plan) {
  const std::vector<double>& utilizations = plan.forecast.utilizations;
  const double mean = plan.forecast.mean_utilization;
  const double limit = std::max({kBusyUtilization, mean + ((1 - mean) * kHeadroomShare), mean * (1 + kMinImbalance)});
  std::optional<Copy> best;
  for (size_t index = 0; index < plan.snapshot.renditions.size(); ++index) {
    const RenditionSnapshot& rendition = plan.snapshot.renditions[index];
    for (size_t i = 0; i < rendition.replicas.size(); ++i) {
      const ReplicaSnapshot& source = rendition.replicas[i];
      const double utilization = utilizations[source.group];
      const double value = GetReplicaValue(plan.forecast.arriving_bitrates[index][i], GetReplicaBytes(rendition, 0));
      if (utilization <= limit || value <= 0) continue;
      if (best && std::pair(utilization, value) <= std::pair(utilizations[best->source], best->value)) continue;
      const uint64_t byte_count = GetReplicaBytes(rendition, source.mirror_level);
      const auto target = ChooseTarget(plan, rendition, source.group, byte_count);
      if (!target || utilizations[*target] > utilization * (1 - kMinImbalance)) continue;
      best = Copy{index, source.group, {*target, source.mirror_level, true}, byte_count, value};
    }
  }
  return best;
}

}  // namespace

void PlanCopies(Plan& plan) {
  const std::vector<double> current_utilizations = GetCurrentUtilizations(plan.snapshot);
  for (int i = 0; i < kMaxCopiesPerPlan; ++i) {
    const std::optional<Copy> copy = ChooseCopy(plan);
    if (!copy) return;
    const GroupIndex target = copy->replica.group;
    const double source_utilization = plan.forecast.utilizations[copy->source];
    // A crowd is refused for its start rate long before its group is full.
    const RenditionSnapshot& rendition = plan.snapshot.renditions[copy->rendition_index];
    const ReplicaSnapshot& source = *std::ranges::find(rendition.replicas, copy->source, &ReplicaSnapshot::group);
    const bool is_refusing =
        source_utilization > 1 || HasRefusedCrowd(plan.snapshot, rendition, source, current_utilizations[copy->source]);
    const bool prevents_refusals = is_refusing && current_utilizations[target] < kUrgentUtilizationRatio &&
                                   plan.forecast.utilizations[target] < source_utilization * kUrgentUtilizationRatio;
    if (static_cast<double>(copy->byte_count) > plan.GetUnspentBytes() && !prevents_refusals) {
      plan.blocked_additions.push_back({copy->value, copy->byte_count});
      return;
    }
    plan.AddCopy(plan.snapshot.renditions[copy->rendition_index], copy->replica);
    plan.forecast = ForecastLoad(plan.snapshot);
  }
}

}  // namespace stripecast
