#include "headend/cluster/operator_requests.h"

#include <bit>

#include "headend/cluster/restored_nodes.h"
#include "headend/cluster/spare_policy.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

Result<> CheckOtherSlotsAreHealthy(const GroupView& group, int slot, WallTime wall_time) {
  for (int other = 0; other < group.config.slots_size(); ++other) {
    std::string_view state;
    if (GetMaintenanceEnd(group, other) > wall_time) state = "in maintenance";
    if (HasSlot(group.unverified_slots, other)) state = "verifying or repairing its data";
    if (HasSlot(group.GetFaultySlots(), other)) state = "down or rebuilding";
    if (other == slot || state.empty()) continue;
    return MakeError(ErrorCode::kFailedPrecondition,
                     "cannot take {} out of service: group {} is degraded because slot {} ({}) is {}; retry when it "
                     "has full redundancy",
                     group.config.slots(slot).node_name(), group.config.group(), other,
                     group.config.slots(other).node_name(), state);
  }
  return {};
}

// Replacing a faulty slot costs no redundancy, and needs only that parity can rebuild it.
bool IsFaultyAndRebuildable(const GroupView& group, int slot, WallTime wall_time) {
  SlotMask missing_slots = group.GetUnreliableSlots();
  for (int other = 0; other < group.config.slots_size(); ++other) {
    if (GetMaintenanceEnd(group, other) > wall_time) missing_slots |= GetSlotBit(other);
  }
  return HasSlot(group.GetFaultySlots(), slot) && group.CanTolerate(missing_slots);
}

// The group could answer no read until a spare had copied the records of one of the former holders.
Result<> CheckRecordsRemain(const GroupView& group, int slot) {
  const uint32_t copy_count = GetQuorumPolicy(group.config).GetPositionCopyCount();
  const int faulty_count = std::popcount(group.GetFaultySlots());
  if (HasSlot(group.GetFaultySlots(), slot) || std::cmp_less(faulty_count + 1, copy_count)) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "cannot replace {}: {} slots of group {} are down or rebuilding, so it may have the last copy of a "
                   "position or revocation; retry after their rebuild",
                   group.config.slots(slot).node_name(), faulty_count, group.config.group());
}

}  // namespace

GroupChange PlanDrain(const GroupView& group, bool is_draining) {
  GroupChange change(group.config, is_draining ? "drain_started" : "drain_cancelled",
                     is_draining ? "draining" : "no longer draining");
  change.config.set_is_draining(is_draining);
  return change;
}

GroupChange PlanGroupRemoval(GroupIndex group, uint64_t group_id) {
  constexpr uint64_t kFinalVersion = uint64_t{1} << 52;
  proto::GroupConfig config;
  config.set_group(group);
  config.set_group_id(group_id);
  config.set_version(kFinalVersion);
  return {std::move(config), "group_removed", "removed; its nodes are spares"};
}

Result<GroupChange> PlanMaintenance(const GroupView& group, int slot, WallTime wall_time, Duration duration) {
  const std::string& name = group.config.slots(slot).node_name();
  if (duration == 0s) {
    GroupChange change(group.config, "maintenance_ended", name + " has left maintenance");
    change.config.mutable_slots(slot)->clear_maintenance_end_unix_s();
    return change;
  }
  if (const auto healthy = CheckOtherSlotsAreHealthy(group, slot, wall_time); !healthy) return ForwardError(healthy);
  GroupChange change(group.config, "maintenance_started",
                     fmt::format("{} is in maintenance for {} s", name, ToSeconds(duration)));
  const auto end_time =
      std::chrono::ceil<std::chrono::seconds>(wall_time + group.slots[slot].peer_clock_offset + duration);
  change.config.mutable_slots(slot)->set_maintenance_end_unix_s(end_time.time_since_epoch().count());
  return change;
}

Result<GroupChange> PlanReplacement(const ClusterState& state, const GroupView& group, int slot, TimePoint now,
                                    bool is_forced) {
  if (!is_forced && IsNeededByRestoredNodes(group, slot)) {
    return MakeError(ErrorCode::kFailedPrecondition, "cannot replace {}: {}", group.config.slots(slot).node_name(),
                     DescribeIrreplaceableSlot(group, slot));
  }
  if (!is_forced && !IsFaultyAndRebuildable(group, slot, state.get_wall_time())) {
    if (const auto healthy = CheckOtherSlotsAreHealthy(group, slot, state.get_wall_time()); !healthy)
      return ForwardError(healthy);
  }
  if (const auto checked = CheckRecordsRemain(group, slot); !checked) return ForwardError(checked);
  const std::vector<Spare> spares = state.GetSpares(now);
  const Spare* spare = FindSpare(group, slot, spares);
  if (spare == nullptr) {
    if (const auto* node = FindNewDisk(state, group, slot, now)) return PlanDiskAssignment(group, slot, *node);
    if (const auto known = state.CheckSparesAreKnown(now); !known) return ForwardError(known);
    return MakeError(ErrorCode::kFailedPrecondition,
                     "cannot replace {}: none of the {} spares is large enough and outside the other failure domains "
                     "of group {}; start one",
                     group.config.slots(slot).node_name(), spares.size(), group.config.group());
  }
  return PlanSpareAssignment(group, slot, *spare, /*is_eviction=*/true);
}

}  // namespace stripecast
