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

struct Candidate {
  size_t title_index = 0;
  size_t source_index = 0;  // In the title's copies.
  CopySnapshot copy;
  double source_utilization = 0;
  double value = 0;
};

// Returns the least utilized group that can take a copy with the mirror levels of `source`, and that copy.
std::optional<CopySnapshot> ChooseTarget(const Plan& plan, const TitleSnapshot& title, const CopySnapshot& source) {
  const uint64_t byte_count = GetCopyBytes(title, source);
  std::optional<GroupIndex> target;
  for (GroupIndex index = 0; index < plan.snapshot.groups.size(); ++index) {
    const GroupSnapshot& group = plan.snapshot.groups[index];
    if (group.capacity > 0 && group.writable_bytes >= byte_count &&
        group.active_copy_count < kMaxActiveCopiesPerGroup &&
        (!target || plan.forecast.utilizations[index] < plan.forecast.utilizations[*target]) &&
        std::ranges::count(title.copies, index, &CopySnapshot::group) == 0) {
      target = index;
    }
  }
  if (!target) return std::nullopt;
  const auto max_level = static_cast<uint32_t>(plan.snapshot.groups[*target].level_costs.size() - 1);
  return MakeNewCopy(title, *target,
                     [&](size_t part) { return std::min(source.replicas[part].mirror_level, max_level); });
}

// Returns the most valuable copy out of the most utilized group that is above the limit and has a useful copy.
std::optional<Candidate> ChooseCopy(const Plan& plan) {
  const std::vector<double>& utilizations = plan.forecast.utilizations;
  const double mean = plan.forecast.mean_utilization;
  const double limit = std::max({kBusyUtilization, mean + ((1 - mean) * kHeadroomShare), mean * (1 + kMinImbalance)});
  std::optional<Candidate> best;
  for (size_t index = 0; index < plan.snapshot.titles.size(); ++index) {
    const TitleSnapshot& title = plan.snapshot.titles[index];
    uint64_t base_bytes = 0;
    for (const PartSnapshot& part : title.parts) base_bytes += GetReplicaBytes(part, /*mirror_level=*/0);
    for (size_t i = 0; i < title.copies.size(); ++i) {
      const double utilization = utilizations[title.copies[i].group];
      const double value = GetCopyValue(plan.forecast.arriving_bitrates[index][i], base_bytes);
      if (utilization <= limit || value <= 0) continue;
      if (best && std::pair(utilization, value) <= std::pair(best->source_utilization, best->value)) continue;
      std::optional<CopySnapshot> copy = ChooseTarget(plan, title, title.copies[i]);
      if (!copy || utilizations[copy->group] > utilization * (1 - kMinImbalance) || !CanBeCopied(title)) continue;
      best = Candidate{index, i, std::move(*copy), utilization, value};
    }
  }
  return best;
}

bool PreventsRefusals(const Plan& plan, const Candidate& candidate) {
  const TitleSnapshot& title = plan.snapshot.titles[candidate.title_index];
  const CopySnapshot& source = title.copies[candidate.source_index];
  const GroupIndex target = candidate.copy.group;
  // A crowd is refused for its start rate long before its group is full.
  const bool is_refusing = candidate.source_utilization > 1 ||
                           HasRefusedCrowd(plan.snapshot, title, source, plan.current_utilizations[source.group]);
  return is_refusing && plan.current_utilizations[target] < kUrgentUtilizationRatio &&
         plan.forecast.utilizations[target] < candidate.source_utilization * kUrgentUtilizationRatio;
}

}  // namespace

void PlanCopies(Plan& plan) {
  for (int i = 0; i < kMaxCopiesPerPlan; ++i) {
    const std::optional<Candidate> candidate = ChooseCopy(plan);
    if (!candidate) return;
    TitleSnapshot& title = plan.snapshot.titles[candidate->title_index];
    const uint64_t byte_count = GetCopyBytes(title, candidate->copy);
    if (static_cast<double>(byte_count) > plan.GetUnspentBytes() && !PreventsRefusals(plan, *candidate)) {
      plan.blocked_additions.push_back({candidate->value, byte_count});
      return;
    }
    plan.AddCopy(title, candidate->copy);
    plan.forecast = ForecastLoad(plan.snapshot);
  }
}

}  // namespace stripecast
