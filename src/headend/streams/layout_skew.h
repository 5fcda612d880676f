#pragma once

#include <map>
#include <vector>

#include "headend/streams/capacity_model.h"
#include "layout/stripe_map.h"

namespace stripecast {

// The sustained link load of a group's busiest survivor, over all single failures.
//
// A title with few stripes loads the slots unevenly, and all viewers of a replica load them in the same way, so that
// does not average out. Transfers are counted from the stripe map; unit lengths are known only by their variance.
// Not thread-safe.
class LayoutSkew {
 public:
  explicit LayoutSkew(uint32_t group_size) : link_rates_(size_t{group_size} * group_size) {}

  // `sign` is 1 to add a stream and -1 to remove it. `load` is its price.
  void AddStream(ReplicaId replica, const StripeMap& map, const StreamProfile& profile, const StreamLoad& load,
                 int sign);

  // In bits per second.
  [[nodiscard]] double GetMaxLinkRate() const;

 private:
  struct ReplicaState {
    int stream_count = 0;
    double deviation = 0;  // Of one link's rate, from the lengths of its units.
    // By mirror level and viewer; indexed like link_rates_.
    std::map<std::pair<uint32_t, ViewerXor>, std::vector<double>> transfer_shares;
  };

  std::map<ReplicaId, ReplicaState> replicas_;
  std::vector<double> link_rates_;  // At `failed_slot * group_size + slot`.
  double even_link_rate_ = 0;       // Of the titles that are too long to count.
  double variance_ = 0;
};

}  // namespace stripecast
