#include "headend/catalog/policy/demand_policy.h"

#include "headend/catalog/policy/plan.h"

namespace stripecast {

std::vector<PolicyAction> PlanForDemand(const PolicySettings& settings, DemandSnapshot snapshot) {
  Plan plan{.settings = settings, .snapshot = std::move(snapshot)};
  plan.forecast = ForecastLoad(plan.snapshot);
  PlanCopies(plan);
  PlanMirrors(plan);
  PlanReclamation(plan);
  return std::move(plan.actions);
}

}  // namespace stripecast
