#pragma once

#include <cmath>
#include <vector>

#include "erasure/group_layout.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {

// What the cluster's reconstruction method lets the policy assume and build.
struct CostModel {
  // Returns GroupSnapshot::level_costs. See proto::GroupDemand for `requested_share`.
  [[nodiscard]] std::vector<double> GetLevelCosts(GroupLayout layout, double requested_share = 0) const {
    const ErasureScheme scheme = layout.scheme();
    std::vector<double> costs(has_mirrors ? scheme.GetMaxMirrorLevel() + 1 : 1);
    for (uint32_t level = 0; level < costs.size(); ++level) {
      const auto get_cost = [&](ViewerXor sums) {
        return GetDegradedCost(scheme, level, sums, layout.reserved_fault_count()).transfer_count;
      };
      costs[level] = std::lerp(get_cost(viewer_xor), get_cost(ViewerXor::kNone), requested_share);
    }
    return costs;
  }

  ViewerXor viewer_xor = ViewerXor::kPrefixAndQ;
  bool has_mirrors = true;
};

}  // namespace stripecast
