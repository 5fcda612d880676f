#pragma once

#include <vector>

#include "erasure/reconstruction_plan.h"

namespace stripecast {

// What the cluster's reconstruction method lets the policy assume and build.
struct CostModel {
  // Returns GroupSnapshot::level_costs.
  [[nodiscard]] std::vector<double> GetLevelCosts(ErasureScheme scheme) const {
    std::vector<double> costs(has_mirrors ? scheme.GetMaxMirrorLevel() + 1 : 1);
    for (uint32_t level = 0; level < costs.size(); ++level) {
      costs[level] = GetDegradedCost(scheme, level, viewer_xor).transfer_count;
    }
    return costs;
  }

  ViewerXor viewer_xor = ViewerXor::kPrefix;
  bool has_mirrors = true;
};

}  // namespace stripecast
