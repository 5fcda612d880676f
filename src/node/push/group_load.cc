#include "node/push/group_load.h"

#include <algorithm>

namespace stripecast {

GroupLoad SummarizeGroupLoad(std::span<const proto::NodeLoad> loads, bool is_reserve_in_use) {
  const auto affects_group = [&](auto predicate) {
    return std::ranges::count_if(loads, predicate) > (is_reserve_in_use ? 0 : 1);
  };
  const auto is_slow = [](const proto::NodeLoad& load) { return load.capacity_share() < kMinCapacityShare; };
  GroupLoad group{.is_late = affects_group(&proto::NodeLoad::is_late),
                  .is_short_of_capacity = affects_group(is_slow),
                  .are_most_slots_slow = 2 * std::ranges::count_if(loads, is_slow) > std::ssize(loads)};
  for (const proto::NodeLoad& load : loads) {
    group.reachable_slots |= load.reachable_slot_mask();
    if (!is_slow(load)) group.serving_slots |= load.reachable_slot_mask();
    if (group.is_late && load.has_admission_cutoff()) {
      group.admission_cutoff = std::min(group.admission_cutoff, load.admission_cutoff());
    }
  }
  return group;
}

}  // namespace stripecast
