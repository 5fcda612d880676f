#include "headend/cluster/restored_nodes.h"

#include <fmt/format.h>

#include <bit>
#include <utility>

namespace stripecast {

bool IsNeededByRestoredNodes(const GroupView& group, int slot) {
  SlotMask restored_slots = 0;
  for (int other = 0; std::cmp_less(other, group.slots.size()); ++other) {
    if (other != slot && group.slots[other].status.has_restored_log()) restored_slots |= GetSlotBit(other);
  }
  // A node that has not started yet may have been restored too.
  const SlotMask uncertain_slots = restored_slots | group.GetFaultySlots() | GetSlotBit(slot);
  return restored_slots != 0 && GetQuorumPolicy(group.config).IsPositionWriteQuorum(uncertain_slots);
}

bool MayBeNeededByRestoredNodes(const GroupView& group, int slot) {
  return IsNeededByRestoredNodes(group, slot) ||
         GetQuorumPolicy(group.config).IsPositionWriteQuorum(group.suspected_slots | group.unreachable_slots);
}

SlotMask FindIrreplaceableSlots(const GroupView& group) {
  SlotMask slots = 0;
  for (int slot = 0; slot < group.config.slots_size(); ++slot) {
    if (HasSlot(group.suspected_slots | group.unreachable_slots, slot) && IsNeededByRestoredNodes(group, slot)) {
      slots |= GetSlotBit(slot);
    }
  }
  return slots;
}

std::string DescribeIrreplaceableSlot(const GroupView& group, int slot) {
  return fmt::format(
      "nodes of group {0} were restored from a backup, so {1} may have the only copy of a position or revocation; "
      "start {1} with its disk, or accept the loss with `stripecast nodes replace {1} --force`",
      group.config.group(), group.config.slots(slot).node_name());
}

std::string DescribeStaleReadRemedy(const ClusterView& cluster, GroupIndex group) {
  const GroupView* view = cluster.FindGroup(group);
  const SlotMask slots = view != nullptr ? FindIrreplaceableSlots(*view) : 0;
  return slots != 0 ? DescribeIrreplaceableSlot(*view, std::countr_zero(slots)) : "start or replace that node";
}

}  // namespace stripecast
