#include "headend/cluster/spare_policy.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>

#include "headend/cluster/restored_nodes.h"
#include "protocol/address.h"
#include "protocol/capacity.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// A fault of a peer can look like one of each holder in turn, and must not use up every spare.
constexpr int kMaxFailedRebuildCount = 2;
constexpr Duration kMinRebuildFailureDuration = 10s;

// A slot may stay in its domain, or join one whose loss would already cost the group two slots.
bool MayHoldSlot(const proto::GroupConfig& config, int slot, const proto::NodeProperties& node) {
  const proto::SlotAssignment& holder = config.slots(slot);
  // A holder that has been down since version 0.2.0 still has that version's default, its name.
  const std::string holder_domain =
      holder.failure_domain() == holder.node_name() ? GetAddressHost(holder.internal_address()) : "";
  return node.failure_domain() == holder.failure_domain() || node.failure_domain() == holder_domain ||
         std::ranges::count(config.slots(), node.failure_domain(), &proto::SlotAssignment::failure_domain) != 1;
}

// Returns whether parity can supply the pieces of `slot` without `missing_slots`.
bool CanRebuild(const GroupView& group, int slot, SlotMask missing_slots) {
  return group.CanTolerate(missing_slots | GetSlotBit(slot));
}

bool HasDamage(const GroupView& group, int slot) {
  return !group.slots[slot].status.storage().damaged_replica_ids().empty();
}

// Returns whether `former`, which sent `report`, would serve the whole slot sooner than its present holder. The choice
// risks no data, because each reads from the other what parity cannot supply.
bool CompletesSooner(const GroupView& group, int slot, const proto::FormerHolder& former,
                     const proto::NodeReport& report) {
  if (former.is_displaced() || !group.config.slots(slot).needs_rebuild() || HasSlot(group.unreachable_slots, slot)) {
    return false;
  }
  const proto::StorageStatus& storage = report.status().storage();
  if (!HasSlot(group.unrebuilt_slots, slot)) {
    // The present holder has every file, but is repairing those that it inherited.
    return !CanRebuild(group, slot, group.suspected_slots) && HasSlot(group.unverified_slots, slot) &&
           group.slots[slot].status.storage().has_known_damage() && !former.was_rebuilding() &&
           !storage.has_known_damage() && storage.stored_bytes() > 0;
  }
  const bool is_peer_suspected = (group.suspected_slots & ~GetSlotBit(slot)) != 0;
  const bool has_more_data = storage.stored_bytes() > group.slots[slot].status.storage().stored_bytes();
  // The present holder's bytes may be those of new copies, which the group's own titles do not need.
  if (is_peer_suspected && !CanRebuild(group, slot, group.suspected_slots | group.unrebuilt_slots)) {
    return has_more_data || (!former.was_rebuilding() && storage.stored_bytes() > 0);
  }
  return has_more_data && !former.is_evicted() && !report.is_lagging() && !storage.has_known_damage();
}

GroupChange StartSlotChange(const GroupView& group, int slot, const char* event_type, std::string_view description) {
  return {group.config, event_type, fmt::format("{} in slot {}", description, slot)};
}

}  // namespace

bool IsDomainOfOtherSlot(const proto::GroupConfig& config, int slot, const std::string& failure_domain) {
  for (int other = 0; other < config.slots_size(); ++other) {
    if (other != slot && config.slots(other).failure_domain() == failure_domain) return true;
  }
  return false;
}

const Spare* FindSpare(const GroupView& group, int slot, std::span<const Spare> spares) {
  uint64_t needed_bytes = 0;
  double link_mbit = std::numeric_limits<double>::infinity();
  double disk_mib_s = link_mbit;
  double disk_iops = link_mbit;
  const auto get_iops = [](const auto& node) { return GetDiskIops(node.disk_mib_s(), node.disk_iops()); };
  for (int other = 0; other < group.config.slots_size(); ++other) {
    const SlotView& view = group.slots[other];
    if (other != slot) needed_bytes = std::max(needed_bytes, view.status.storage().stored_bytes());
    link_mbit = std::min(link_mbit, view.properties.link_mbit());
    disk_mib_s = std::min(disk_mib_s, view.properties.disk_mib_s());
    disk_iops = std::min(disk_iops, get_iops(view.properties));
  }
  const auto get_rank = [&](const Spare& spare) {
    const proto::NodeProperties& node = spare.properties;
    const double rate_share =
        std::min({1.0, node.link_mbit() / link_mbit, node.disk_mib_s() / disk_mib_s, get_iops(node) / disk_iops});
    return std::pair(!IsDomainOfOtherSlot(group.config, slot, node.failure_domain()), rate_share);
  };
  const Spare* best = nullptr;
  for (const Spare& spare : spares) {
    // A spare removes the files that it has of any other slot.
    if (spare.storage.free_bytes() + spare.storage.stored_bytes() < needed_bytes) continue;
    if (!MayHoldSlot(group.config, slot, spare.properties)) continue;
    if (best == nullptr || get_rank(spare) > get_rank(*best)) best = &spare;
  }
  return best;
}

GroupChange PlanSpareAssignment(const GroupView& group, int slot, const Spare& spare, bool is_eviction) {
  GroupChange change = StartSlotChange(group, slot, "spare_assigned",
                                       spare.properties.name() + " replaces " + group.config.slots(slot).node_name());
  change.AssignSlot(slot, spare.properties, is_eviction);
  return change;
}

const proto::NodeProperties* FindNewDisk(const ClusterState& state, const GroupView& group, int slot, TimePoint now) {
  const auto record = state.records.nodes.find(group.config.slots(slot).node_name());
  if (record == state.records.nodes.end() || record->second.value.is_retired()) return nullptr;
  const proto::NodeProperties& node = record->second.value.properties();
  const proto::NodeReport* report = state.FindReport(NodeId{node.node_id()}, now);
  if (report == nullptr || !report->is_spare() || report->has_failed_disk() || HasRetainedFiles(*report) ||
      IsGroupMember(group.config, NodeId{node.node_id()}) || LacksMount(node, group.config.slots(slot).mount_point())) {
    return nullptr;
  }
  return MayHoldSlot(group.config, slot, node) ? &node : nullptr;
}

GroupChange PlanDiskAssignment(const GroupView& group, int slot, const proto::NodeProperties& node) {
  GroupChange change = StartSlotChange(group, slot, "disk_replaced", node.name() + " has returned with a new disk");
  change.AssignSlot(slot, node);
  return change;
}

std::optional<GroupChange> SparePolicy::PlanChange(const GroupView& group) {
  for (const auto rule :
       {&SparePolicy::CompleteRebuild, &SparePolicy::ReleaseFormerHolders, &SparePolicy::UpdateAddresses,
        &SparePolicy::ReturnSlot, &SparePolicy::AssignNewDisk, &SparePolicy::AssignSpare,
        &SparePolicy::ReplaceFailingHolder, &SparePolicy::SeparateDomains}) {
    for (int slot = 0; slot < group.config.slots_size(); ++slot) {
      if (auto change = (this->*rule)(group, slot)) return change;
    }
  }
  return std::nullopt;
}

std::optional<GroupChange> SparePolicy::CompleteRebuild(const GroupView& group, int slot) {
  const proto::SlotAssignment& assignment = group.config.slots(slot);
  if (!assignment.needs_rebuild() || HasSlot(group.GetUnreliableSlots(), slot)) return std::nullopt;
  GroupChange change =
      StartSlotChange(group, slot, "rebuild_completed", assignment.node_name() + " has completed its rebuild");
  change.config.mutable_slots(slot)->set_needs_rebuild(false);
  // A former holder may have the only copy of a lost piece.
  if (!HasDamage(group, slot)) change.config.mutable_slots(slot)->clear_former_holders();
  return change;
}

std::optional<GroupChange> SparePolicy::ReleaseFormerHolders(const GroupView& group, int slot) {
  if (HasSlot(group.GetUnreliableSlots(), slot)) return std::nullopt;
  const auto& exhausted_addresses = group.slots[slot].status.storage().exhausted_former_holders();
  const auto is_unneeded = [&](const proto::FormerHolder& former) {
    const proto::NodeProperties* node = state_.records.FindNode(NodeId{former.node_id()});
    return !HasDamage(group, slot) ||
           (node != nullptr && std::ranges::count(exhausted_addresses, node->internal_address()) > 0);
  };
  if (std::ranges::none_of(group.config.slots(slot).former_holders(), is_unneeded)) return std::nullopt;
  GroupChange change =
      HasDamage(group, slot)
          ? StartSlotChange(group, slot, "former_holder_released", "a former holder has none of the lost pieces")
          : StartSlotChange(group, slot, "slot_repaired", "no damaged replica remains");
  auto& holders = *change.config.mutable_slots(slot)->mutable_former_holders();
  holders.erase(std::remove_if(holders.begin(), holders.end(), is_unneeded), holders.end());
  return change;
}

std::optional<GroupChange> SparePolicy::UpdateAddresses(const GroupView& group, int slot) {
  proto::SlotAssignment assignment = group.config.slots(slot);
  const proto::NodeProperties* node = state_.records.FindNode(NodeId{assignment.node_id()});
  if (node == nullptr || !CopyNodeProperties(*node, assignment)) return std::nullopt;
  GroupChange change = StartSlotChange(group, slot, "node_moved", node->name() + " is at " + node->internal_address());
  *change.config.mutable_slots(slot) = std::move(assignment);
  return change;
}

std::optional<GroupChange> SparePolicy::ReturnSlot(const GroupView& group, int slot) {
  const proto::SlotAssignment& assignment = group.config.slots(slot);
  for (const proto::FormerHolder& former : assignment.former_holders()) {
    const proto::NodeProperties* node = state_.records.FindNode(NodeId{former.node_id()});
    const proto::NodeReport* report = state_.FindReport(NodeId{former.node_id()}, now_);
    if (node == nullptr || report == nullptr || report->group_id() != group.config.group_id() ||
        report->config_version() < assignment.epoch() ||
        std::popcount(report->connected_slots()) < GetMajority(group.config.slots_size())) {
      continue;
    }
    // A failed disk may still be readable, which helps only while as many nodes are down as there are parities.
    const SlotMask down_slots = group.suspected_slots & group.unreachable_slots;
    if (report->has_failed_disk() && GetErasureScheme(group.config).CountTolerableFaults(down_slots) > 0) continue;
    const bool is_preferred = CompletesSooner(group, slot, former, *report);
    if (!is_preferred && (!IsReplacementDue(group, slot) || MayBeNeededByRestoredNodes(group, slot))) continue;
    GroupChange change = StartSlotChange(group, slot, "slot_returned", node->name() + " is reinstated");
    change.AssignSlot(slot, *node);
    change.config.mutable_slots(slot)->mutable_former_holders()->rbegin()->set_is_displaced(is_preferred);
    return change;
  }
  return std::nullopt;
}

std::optional<GroupChange> SparePolicy::AssignNewDisk(const GroupView& group, int slot) {
  if (!HasSlot(group.suspected_slots, slot) || !CanRebuild(group, slot, group.unrebuilt_slots)) return std::nullopt;
  const proto::NodeProperties* node = FindNewDisk(state_, group, slot, now_);
  if (node == nullptr || MayBeNeededByRestoredNodes(group, slot)) return std::nullopt;
  // Another machine may have the name by mistake, so it waits like any spare.
  const bool is_same_machine = node->internal_address() == group.config.slots(slot).internal_address();
  if (!is_same_machine && !IsReplacementDue(group, slot)) return std::nullopt;
  return PlanDiskAssignment(group, slot, *node);
}

std::optional<GroupChange> SparePolicy::AssignSpare(const GroupView& group, int slot) {
  if (!CanRebuild(group, slot, group.unrebuilt_slots) || !IsReplacementDue(group, slot)) return std::nullopt;
  return TakeSpare(group, slot, FindSpare(group, slot, spares_), /*is_eviction=*/false);
}

std::optional<GroupChange> SparePolicy::ReplaceFailingHolder(const GroupView& group, int slot) {
  const proto::SlotAssignment& assignment = group.config.slots(slot);
  const Duration failure_duration = std::chrono::milliseconds(group.slots[slot].status.storage().rebuild_failure_ms());
  // The report may have expired since the view was made.
  const proto::NodeReport* report = state_.FindReport(NodeId{assignment.node_id()}, now_);
  if (!CanRebuild(group, slot, group.GetFaultySlots()) || HasSlot(group.unreachable_slots, slot) ||
      failure_duration < std::max(delays_.node, kMinRebuildFailureDuration) ||
      wall_time_ < GetMaintenanceEnd(group, slot) || report == nullptr ||
      report->config_version() < assignment.epoch() ||
      std::ranges::count_if(assignment.former_holders(), &proto::FormerHolder::was_rebuilding) >=
          kMaxFailedRebuildCount) {
    return std::nullopt;
  }
  return TakeSpare(group, slot, FindSpare(group, slot, spares_), /*is_eviction=*/true);
}

// A holder's domain changes when its disk is moved, which must not cost it the slot before a spare can take over.
std::optional<GroupChange> SparePolicy::SeparateDomains(const GroupView& group, int slot) {
  const auto is_busy = [&](int index) {
    return wall_time_ < GetMaintenanceEnd(group, index) || !group.config.slots(index).former_holders().empty();
  };
  const proto::SlotAssignment& assignment = group.config.slots(slot);
  if (!IsDomainOfOtherSlot(group.config, slot, assignment.failure_domain()) || group.GetUnreliableSlots() != 0 ||
      std::ranges::any_of(std::views::iota(0, group.config.slots_size()), is_busy)) {
    return std::nullopt;
  }
  const Spare* spare = FindSpare(group, slot, spares_);
  if (spare == nullptr || IsDomainOfOtherSlot(group.config, slot, spare->properties.failure_domain()))
    return std::nullopt;
  return TakeSpare(group, slot, spare, /*is_eviction=*/true);
}

std::optional<GroupChange> SparePolicy::TakeSpare(const GroupView& group, int slot, const Spare* spare,
                                                  bool is_eviction) {
  if (spare == nullptr || MayBeNeededByRestoredNodes(group, slot)) return std::nullopt;
  GroupChange change = PlanSpareAssignment(group, slot, *spare, is_eviction);
  spares_.erase(spares_.begin() + (spare - spares_.data()));
  return change;
}

bool SparePolicy::IsReplacementDue(const GroupView& group, int slot) const {
  if (!HasSlot(group.suspected_slots, slot) || wall_time_ < GetMaintenanceEnd(group, slot)) return false;
  // The nodes of a rebooted machine do not start at the same instant, so it counts as down for delays_.node longer.
  const bool awaits_reboot =
      state_.machine_down_times.contains(group.slots[slot].properties.machine()) && group.CountTolerableFaults() > 0;
  return GetSuspicionDuration(group.config, slot, state_.GetGroupReports(group.config, now_)) >=
         (awaits_reboot ? std::max(delays_.machine, delays_.node) : delays_.node);
}

}  // namespace stripecast
