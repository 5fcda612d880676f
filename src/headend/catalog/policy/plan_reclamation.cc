#include <algorithm>
#include <limits>

#include "headend/catalog/policy/plan.h"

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

// Appends the removal of the rendition's newest replica if it is redundant, and of the top layer of each other replica.
void AppendRemovals(const Plan& plan, const RenditionSnapshot& rendition, std::vector<Removal>& removals) {
  const double bitrate = rendition.recent_peak_demand / static_cast<double>(rendition.replicas.size());
  for (const ReplicaSnapshot& replica : rendition.replicas) {
    PolicyAction action{PolicyAction::Kind::kRetire, rendition.title_id, rendition.rendition, replica.group};
    if (rendition.replicas.size() > 1 && &replica == &rendition.replicas.back() && !replica.has_dependent &&
        IsRedundant(plan, rendition, replica)) {
      const uint64_t byte_count = GetReplicaBytes(rendition, replica.mirror_level);
      removals.push_back({GetReplicaValue(bitrate, byte_count), byte_count, action});
    } else if (replica.mirror_level > 0) {
      action.kind = PolicyAction::Kind::kDropLayers;
      action.mirror_level = plan.settings.has_full_mirrors_only || bitrate == 0 ? 0 : replica.mirror_level - 1;
      const uint64_t byte_count = GetLayerBytes(rendition, action.mirror_level, replica.mirror_level);
      const double added_cost =
          GetReplicaCost(plan.snapshot, {replica.group, action.mirror_level}) - GetReplicaCost(plan.snapshot, replica);
      removals.push_back({bitrate * added_cost / static_cast<double>(byte_count), byte_count, action});
    }
  }
}

}  // namespace

void PlanReclamation(Plan& plan) {
  double shortfall_bytes =
      plan.GetReserveBytes() - plan.GetUnspentBytes() - static_cast<double>(plan.snapshot.reclaiming_bytes);
  if (shortfall_bytes <= plan.GetReserveBytes() && plan.blocked_additions.empty()) return;

  std::vector<Removal> removals;
  for (const RenditionSnapshot& rendition : plan.snapshot.renditions) {
    if (rendition.is_reclaimable && std::ranges::none_of(rendition.replicas, &ReplicaSnapshot::is_busy)) {
      AppendRemovals(plan, rendition, removals);
    }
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
