#pragma once

#include <vector>

#include "erasure/group_layout.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {

// What the cluster's reconstruction method lets the policy assume and build.
struct CostModel {
  // Returns GroupSnapshot::level_costs.
  [[nodiscard]] std::vector<double> GetLevelCosts(GroupLayout layout) const {
    const ErasureScheme scheme = layout.scheme();
    std::vector<double> costs(has_mirrors ? scheme.GetMaxMirrorLevel() + 1 : 1);
    for (uint32_t level = 0; level < costs.size(); ++level) {
      costs[level] = GetDegradedCost(scheme, level, viewer_xor, layout.reserved_fault_count()).transfer_count;
    }
    return costs;
  }

  ViewerXor viewer_xor = ViewerXor::kPrefixAndQ;
  bool has_mirrors = true;
};

}  // namespace stripecast
