#include "headend/cluster/group_change.h"

#include <fmt/format.h>

#include <algorithm>

namespace stripecast {

GroupChange::GroupChange(proto::GroupConfig current, std::string type, std::string_view description)
    : config(std::move(current)),
      event_type(std::move(type)),
      event_message(fmt::format("group {}: {}", config.group(), description)) {
  config.set_version(config.version() + 1);
}

void GroupChange::SetOwner(const proto::HeadendRecord& headend, uint32_t reserved_faults) {
  config.set_reserved_faults(reserved_faults);
  proto::GroupOwner& owner = *config.mutable_owner();
  owner.set_name(headend.name());
  owner.set_instance_id(headend.instance_id());
  owner.set_term(owner.term() + 1);
  owner.set_rpc_address(headend.rpc_address());
  owner.set_http_address(headend.http_address());
}

void GroupChange::AssignSlot(int slot, const proto::NodeProperties& node, bool is_eviction) {
  proto::SlotAssignment& assignment = *config.mutable_slots(slot);
  auto& former_holders = *assignment.mutable_former_holders();
  const auto returning = std::find_if(former_holders.begin(), former_holders.end(),
                                      [&](const auto& former) { return former.node_id() == node.node_id(); });
  if (returning != former_holders.end()) former_holders.erase(returning);
  if (assignment.node_id() != 0) {
    proto::FormerHolder& former = *former_holders.Add();
    former.set_node_id(assignment.node_id());
    former.set_is_evicted(is_eviction);
    former.set_was_rebuilding(assignment.needs_rebuild());
    assignment.set_needs_rebuild(true);
  }
  assignment.set_node_id(node.node_id());
  assignment.set_epoch(config.version());
  assignment.clear_maintenance_end_unix_s();
  CopyNodeProperties(node, assignment);
  *claimed_nodes.emplace_back().mutable_properties() = node;
}

bool CopyNodeProperties(const proto::NodeProperties& node, proto::SlotAssignment& slot) {
  if (slot.node_name() == node.name() && slot.failure_domain() == node.failure_domain() &&
      HasSameAddresses(node, slot) && slot.mount_point() == node.mount_point()) {
    return false;
  }
  slot.set_node_name(node.name());
  slot.set_failure_domain(node.failure_domain());
  CopyAddresses(node, slot);
  slot.set_mount_point(node.mount_point());
  return true;
}

}  // namespace stripecast
