#include <algorithm>
#include <limits>
#include <ranges>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

// An addition displaces only what is worth less by this factor at its recent peak.
constexpr double kHysteresisFactor = 4;
// A replica that served less than this share of a group's capacity may be retired at any load.
constexpr double kNegligibleUtilization = 0.02;

struct Removal {
  double value = 0;
  uint64_t byte_count = 0;
  PolicyAction action;
  RenditionSnapshot* rendition = nullptr;
};

// Returns whether the other replicas' groups can serve the rendition's recent peak without `removed`. A copy in a
// degraded group may lack a slot, so one of them must be healthy.
bool IsRedundant(const Plan& plan, const RenditionSnapshot& rendition, const ReplicaSnapshot& removed) {
  const auto replica_count = static_cast<double>(rendition.replicas.size());
  const double added_bitrate =
      (rendition.recent_peak_demand / (replica_count - 1)) - (rendition.demand / replica_count);
  const auto is_durable = [&](const ReplicaSnapshot& replica) {
    return &replica != &removed && plan.snapshot.groups[replica.group].is_healthy;
  };
  return std::ranges::any_of(rendition.replicas, is_durable) &&
         std::ranges::all_of(rendition.replicas, [&](const ReplicaSnapshot& replica) {
           if (&replica == &removed) return true;
           const GroupSnapshot& group = plan.snapshot.groups[replica.group];
           if (group.capacity <= 0) return false;
           const double added = added_bitrate * GetReplicaCost(plan.snapshot, replica) / group.capacity;
           return added < kNegligibleUtilization ||
                  plan.forecast.utilizations[replica.group] + added < kBusyUtilization;
         });
}

// Appends the removal of `surplus` if it is redundant, and of the top layer of each other replica of `rendition`.
void AppendRemovals(const Plan& plan, RenditionSnapshot& rendition, const ReplicaSnapshot& surplus, double peak_demand,
                    std::vector<Removal>& removals) {
  if (!rendition.is_reclaimable || rendition.is_prepared ||
      std::ranges::any_of(rendition.replicas, &ReplicaSnapshot::is_busy))
    return;
  const double bitrate = peak_demand / static_cast<double>(rendition.replicas.size());
  for (const ReplicaSnapshot& replica : rendition.replicas) {
    PolicyAction action{PolicyAction::Kind::kRetire, rendition.title_id, rendition.rendition, replica.group};
    if (rendition.replicas.size() > 1 && &replica == &surplus && !replica.has_dependent &&
        IsRedundant(plan, rendition, replica)) {
      const uint64_t byte_count = GetReplicaBytes(rendition, replica.mirror_level);
      removals.push_back({GetReplicaValue(bitrate, byte_count), byte_count, action, &rendition});
    } else if (replica.mirror_level > 0) {
      action.kind = PolicyAction::Kind::kDropLayers;
      action.mirror_level = plan.settings.has_full_mirrors_only || bitrate == 0 ? 0 : replica.mirror_level - 1;
      const uint64_t byte_count = GetLayerBytes(rendition, action.mirror_level, replica.mirror_level);
      const double added_cost =
          GetReplicaCost(plan.snapshot, {replica.group, action.mirror_level}) - GetReplicaCost(plan.snapshot, replica);
      removals.push_back({bitrate * added_cost / static_cast<double>(byte_count), byte_count, action, &rendition});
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
  for (RenditionSnapshot& rendition : plan.snapshot.renditions) {
    const auto surplus = std::ranges::find_if(rendition.replicas | std::views::reverse, [&](const auto& replica) {
      return is_short(replica.group, kIdleReclamationShare);
    });
    if (surplus == rendition.replicas.rend()) continue;
    const bool is_idle = rendition.demand == 0 &&
                         rendition.recent_peak_demand < kNegligibleUtilization * groups[surplus->group].capacity;
    AppendRemovals(plan, rendition, *surplus, is_idle ? 0 : rendition.recent_peak_demand, removals);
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
    removal.rendition->is_reclaimable = false;
  }
}

void PlanReclamation(Plan& plan) {
  double shortfall_bytes =
      plan.GetReserveBytes() - plan.GetUnspentBytes() - static_cast<double>(plan.snapshot.reclaiming_bytes);
  if (shortfall_bytes <= plan.GetReserveBytes() && plan.blocked_additions.empty()) return;

  std::vector<Removal> removals;
  for (RenditionSnapshot& rendition : plan.snapshot.renditions) {
    AppendRemovals(plan, rendition, rendition.replicas.back(), rendition.recent_peak_demand, removals);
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
