#include "headend/placement/policy/demand_policy.h"

#include "headend/placement/policy/plan.h"

namespace stripecast {

std::vector<PolicyAction> PlanForDemand(const PolicySettings& settings, DemandSnapshot snapshot) {
  Plan plan{.settings = settings, .snapshot = std::move(snapshot)};
  for (const Preparation& preparation : plan.snapshot.preparations) PlanPreparation(plan, preparation);
  for (GroupSnapshot& group : plan.snapshot.groups) {
    const auto kept_bytes = static_cast<uint64_t>(kMinAdditionShare * static_cast<double>(group.total_bytes));
    group.writable_bytes -= std::min(group.writable_bytes, kept_bytes);
  }
  plan.forecast = ForecastLoad(plan.snapshot);
  PlanCopies(plan);
  PlanMirrors(plan);
  PlanSpaceReclamation(plan);
  PlanReclamation(plan);
  return std::move(plan.actions);
}

PreparationStatus GetPreparationStatus(const PolicySettings& settings, DemandSnapshot snapshot, TitleId title_id) {
  Plan plan{.settings = settings, .snapshot = std::move(snapshot)};
  for (const Preparation& preparation : plan.snapshot.preparations) {
    PreparationStatus status = PlanPreparation(plan, preparation);
    if (plan.snapshot.titles[preparation.title_index].title_id == title_id) return status;
  }
  return {};
}

}  // namespace stripecast
