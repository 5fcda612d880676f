#pragma once

#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// Checks, until it is destroyed, that no two processes serve one slot for more than a few seconds while both of them
// and a majority of the group can talk to each other. It sends nothing and draws no random value.
class HolderCheck {
 public:
  explicit HolderCheck(SimulatedCluster& cluster) : cluster_(cluster) { CheckHolders(); }

 private:
  using Slot = std::pair<uint64_t, SlotIndex>;  // With its group's id.

  void CheckHolders();

  SimulatedCluster& cluster_;
  std::map<Slot, TimePoint> conflict_start_times_;
  Lifetime lifetime_;
};

}  // namespace stripecast
