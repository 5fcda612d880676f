#pragma once

#include <optional>

#include "base/ids.h"
#include "headend/placement/demand.pb.h"

namespace stripecast {

// What the reservations on one replica depend on.
struct ReplicaPins {
  size_t reservation_count = 0;
  uint32_t max_mirror_level = 0;
};

// What a group can give to partial copies of its titles, in sums of bitrates.
struct FeedCapacity {
  double spare_bits_per_second = 0;
  // Of its healthy links or disks, whatever their load.
  double total_bits_per_second = 0;
};

// What admission tells the catalog. Each getter returns nullopt unless this head-end owns `group` and has recovered
// its streams.
class DemandSource {
 public:
  virtual ~DemandSource() = default;
  // Called about once a second.
  [[nodiscard]] virtual std::optional<proto::GroupDemand> GetGroupDemand(GroupIndex group) = 0;
  [[nodiscard]] virtual std::optional<ReplicaPins> GetReplicaPins(GroupIndex group, ReplicaId replica) = 0;
  [[nodiscard]] virtual std::optional<FeedCapacity> GetFeedCapacity(GroupIndex group) = 0;
};

}  // namespace stripecast
