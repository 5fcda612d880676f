#include <algorithm>
#include <limits>
#include <ranges>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

// An addition displaces only what is worth less by this factor at its recent peak.
constexpr double kHysteresisFactor = 4;
// A copy that served less than this share of a group's capacity may be retired at any load.
constexpr double kNegligibleUtilization = 0.02;

struct Removal {
  double value = 0;
  uint64_t byte_count = 0;
  PolicyAction action;
  TitleSnapshot* title = nullptr;
};

double GetPeakDemand(const TitleSnapshot& title) {
  double demand = 0;
  for (const PartSnapshot& part : title.parts) demand += part.recent_peak_demand;
  return demand;
}

// Returns whether the other copies' groups can serve the title's recent peak without `removed`. A copy in a degraded
// group may lack a slot, so one of them must be healthy.
bool IsRedundant(const Plan& plan, const TitleSnapshot& title, const CopySnapshot& removed) {
  const auto is_successor = [&](const CopySnapshot& copy) { return &copy != &removed && IsUsable(copy); };
  const auto is_durable = [&](const CopySnapshot& copy) {
    return is_successor(copy) && plan.snapshot.groups[copy.group].is_healthy;
  };
  const auto copy_count = static_cast<double>(title.copies.size());
  const auto has_headroom = [&](const CopySnapshot& copy) {
    if (&copy == &removed) return true;
    const GroupSnapshot& group = plan.snapshot.groups[copy.group];
    if (group.capacity <= 0) return false;
    double added = 0;
    for (size_t index = 0; index < title.parts.size(); ++index) {
      const PartSnapshot& part = title.parts[index];
      const double bitrate = (part.recent_peak_demand / (copy_count - 1)) - (part.demand / copy_count);
      added += bitrate * GetLevelCost(group, copy.replicas[index].mirror_level) / group.capacity;
    }
    return added < kNegligibleUtilization || plan.forecast.utilizations[copy.group] + added < kBusyUtilization;
  };
  return std::ranges::count_if(title.copies, is_successor) >= title.min_copy_count &&
         std::ranges::any_of(title.copies, is_durable) && std::ranges::all_of(title.copies, has_headroom);
}

bool IsBusy(const CopySnapshot& copy) {
  return std::ranges::count(copy.replicas, ReplicaSnapshot::State::kBusy, &ReplicaSnapshot::state) != 0;
}

// Appends the removal of `surplus` if it is redundant, and of the top layer of each replica in the title's other
// copies. If `is_idle`, the title's recent peak does not count.
void AppendRemovals(const Plan& plan, TitleSnapshot& title, const CopySnapshot& surplus, bool is_idle,
                    std::vector<Removal>& removals) {
  if (!title.is_reclaimable || title.is_protected || std::ranges::any_of(title.copies, IsBusy)) return;
  const double share = is_idle ? 0 : 1 / static_cast<double>(title.copies.size());
  for (const CopySnapshot& copy : title.copies) {
    if (&copy == &surplus && IsRedundant(plan, title, copy)) {
      const uint64_t byte_count = GetCopyBytes(title, copy);
      const PolicyAction action{PolicyAction::Kind::kRetire, title.title_id, title.parts.front().index, copy.group};
      removals.push_back({GetCopyValue(share * GetPeakDemand(title), byte_count), byte_count, action, &title});
      continue;
    }
    const GroupSnapshot& group = plan.snapshot.groups[copy.group];
    for (size_t index = 0; index < title.parts.size(); ++index) {
      const PartSnapshot& part = title.parts[index];
      const uint32_t level = copy.replicas[index].mirror_level;
      if (level == 0) continue;
      const double bitrate = share * part.recent_peak_demand;
      const uint32_t kept_level = plan.settings.has_full_mirrors_only || bitrate == 0 ? 0 : level - 1;
      const uint64_t byte_count = GetLayerBytes(part, kept_level, level);
      const double added_cost = GetLevelCost(group, kept_level) - GetLevelCost(group, level);
      const PolicyAction action{PolicyAction::Kind::kDropLayers, title.title_id, part.index, copy.group, kept_level};
      removals.push_back({bitrate * added_cost / static_cast<double>(byte_count), byte_count, action, &title});
    }
  }
}

}  // namespace

void PlanSpaceReclamation(Plan& plan) {
  std::vector<GroupSnapshot>& groups = plan.snapshot.groups;
  const auto is_short = [&groups](GroupIndex index, double share) {
    return static_cast<double>(groups[index].unused_bytes) < share * static_cast<double>(groups[index].total_bytes);
  };
  std::vector<Removal> removals;
  for (TitleSnapshot& title : plan.snapshot.titles) {
    const auto surplus = std::ranges::find_if(title.copies | std::views::reverse, [&](const CopySnapshot& copy) {
      return is_short(copy.group, kIdleReclamationShare);
    });
    if (surplus == title.copies.rend()) continue;
    const bool is_idle =
        GetDemand(title) == 0 && GetPeakDemand(title) < kNegligibleUtilization * groups[surplus->group].capacity;
    AppendRemovals(plan, title, *surplus, is_idle, removals);
  }
  std::ranges::stable_sort(removals, {}, &Removal::value);
  for (const Removal& removal : removals) {
    // Without a report of the group's owner, its demand is unknown.
    GroupSnapshot& group = groups[removal.action.group];
    if (group.capacity <= 0 ||
        !is_short(removal.action.group, removal.value == 0 ? kIdleReclamationShare : kMinUnusedShare)) {
      continue;
    }
    plan.actions.push_back(removal.action);
    group.unused_bytes += removal.byte_count;
    plan.snapshot.reclaiming_bytes += removal.byte_count;
    removal.title->is_reclaimable = false;
  }
}

void PlanReclamation(Plan& plan) {
  double shortfall_bytes =
      plan.GetReserveBytes() - plan.GetUnspentBytes() - static_cast<double>(plan.snapshot.reclaiming_bytes);
  if (shortfall_bytes <= plan.GetReserveBytes() && plan.blocked_additions.empty()) return;

  std::vector<Removal> removals;
  for (TitleSnapshot& title : plan.snapshot.titles) {
    AppendRemovals(plan, title, title.copies.back(), /*is_idle=*/false, removals);
  }
  std::ranges::stable_sort(removals, {}, &Removal::value);

  auto removal = removals.begin();
  const auto reclaim_bytes = [&](double max_shortfall_bytes, double max_value) {
    for (; removal != removals.end() && shortfall_bytes > max_shortfall_bytes && removal->value < max_value;
         ++removal) {
      plan.actions.push_back(removal->action);
      shortfall_bytes -= static_cast<double>(removal->byte_count);
    }
  };
  reclaim_bytes(plan.GetReserveBytes(), std::numeric_limits<double>::infinity());  // The excess over the budget.
  std::ranges::stable_sort(plan.blocked_additions, std::greater(), &BlockedAddition::value);
  for (const BlockedAddition& addition : plan.blocked_additions) {
    shortfall_bytes += static_cast<double>(addition.byte_count);
    reclaim_bytes(0, addition.value / kHysteresisFactor);
  }
}

}  // namespace stripecast
