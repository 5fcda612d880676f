#include "headend/cluster/node_registry.h"

#include "headend/cluster/group_change.h"
#include "protocol/address.h"
#include "protocol/group_config.h"

namespace stripecast {

namespace {

// Returns the group whose slot the node holds, or has held and keeps its disk for.
const proto::GroupConfig* FindMemberGroup(const ClusterState& state, uint64_t node_id) {
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) {
    if (IsGroupMember(*config, NodeId{node_id})) return config;
  }
  return nullptr;
}

// A disk that was copied before its original got a slot has no peers that could fence it. It differs from a moved disk
// with a damaged group.config only in that the original is still there, or soon returns.
Result<> CheckSlotClaim(const ClusterState& state, const proto::RegisterNode& request, Duration spare_delay,
                        TimePoint now, WallTime wall_time) {
  const proto::NodeProperties& node = request.properties();
  const NodeId id{node.node_id()};
  const proto::GroupConfig* config = FindMemberGroup(state, node.node_id());
  const auto slot = config == nullptr ? std::nullopt : FindSlot(*config, id);
  if (request.has_slot() || !slot) return {};
  const proto::SlotAssignment& holder = config->slots(static_cast<int>(*slot));
  const proto::NodeProperties* recorded = state.records.FindNode(id);
  const auto observation = state.nodes.find(id);
  const TimePoint report_time = observation == state.nodes.end() ? state.start_time : observation->second.receive_time;
  const bool is_same_node = holder.node_name() == node.name() &&
                            GetAddressHost(holder.internal_address()) == GetAddressHost(node.internal_address());
  const Duration clock_offset = state.GetPeerClockOffset(holder, state.GetGroupReports(*config, now));
  if (is_same_node || (recorded != nullptr && recorded->internal_address() == node.internal_address()) ||
      (wall_time >= GetMaintenanceEnd(holder, clock_offset) && now - report_time > spare_delay + kReportTimeout)) {
    return {};
  }
  return MakeError(ErrorCode::kAlreadyExists,
                   "the disk of {} is a copy of that of {}, which holds slot {} of group {} at {}; empty its "
                   "data_directory",
                   node.name(), holder.node_name(), *slot, config->group(), holder.internal_address());
}

}  // namespace

Result<ClusterUpdate> PlanRegistration(const ClusterState& state, const proto::RegisterNode& request,
                                       Duration spare_delay, TimePoint now, WallTime wall_time) {
  if (const auto claimed = CheckSlotClaim(state, request, spare_delay, now, wall_time); !claimed)
    return ForwardError(claimed);
  const proto::NodeProperties& node = request.properties();
  const proto::GroupConfig* group = FindMemberGroup(state, node.node_id());
  const auto is_other_live_process = [&](const proto::NodeProperties& recorded) {
    if (request.is_elected() && recorded.node_id() == node.node_id()) return false;  // Its group has decided.
    return recorded.internal_address() != node.internal_address() &&
           state.FindReport(NodeId{recorded.node_id()}, now) != nullptr;
  };
  ClusterUpdate update;
  if (const auto record = state.records.nodes.find(node.name()); record != state.records.nodes.end()) {
    const proto::NodeProperties& recorded = record->second.value.properties();
    const bool is_same_disk = recorded.node_id() == node.node_id();
    if (is_same_disk && state.records.FindNode(NodeId{node.node_id()}) == nullptr &&
        !record->second.value.has_moved() && group == nullptr) {
      return MakeError(ErrorCode::kPermissionDenied, "{} is retired; empty its data_directory to rejoin", node.name());
    }
    if (recorded.SerializeAsString() == node.SerializeAsString() && !record->second.value.is_retired()) return update;
    // A group's member takes its name back from a node that has registered under it during its absence.
    const bool owns_name = group != nullptr && FindMemberGroup(state, recorded.node_id()) == nullptr &&
                           std::ranges::count(group->slots(), node.name(), &proto::SlotAssignment::node_name) > 0;
    if (!owns_name && is_other_live_process(recorded)) {
      return MakeError(ErrorCode::kAlreadyExists, "the node at {} is also named \"{}\"; rename one",
                       recorded.internal_address(), node.name());
    }
  }
  const proto::NodeProperties* renamed = state.records.FindNode(NodeId{node.node_id()});
  if (renamed != nullptr && renamed->name() != node.name()) {
    if (is_other_live_process(*renamed)) {
      return MakeError(ErrorCode::kAlreadyExists, "the disk of {} is a copy of that of {}; empty its data_directory",
                       node.name(), renamed->name());
    }
    *update.nodes.emplace_back().mutable_properties() = *renamed;
    update.nodes.back().set_is_retired(true);
    update.nodes.back().set_has_moved(true);
  }
  *update.nodes.emplace_back().mutable_properties() = node;
  return update;
}

Result<> CheckMountPoint(const ClusterState& state, const proto::RegisterNode& request) {
  const proto::NodeProperties& node = request.properties();
  std::string expected;
  const auto record = state.records.nodes.find(node.name());
  if (record != state.records.nodes.end() && record->second.value.properties().node_id() != node.node_id()) {
    expected = record->second.value.properties().mount_point();
  }
  // Unlike a node's record, the stamp and a group's configuration survive the loss of etcd.
  if (state.LacksListedMount(node)) {
    expected = GetStampEntry(state.get_catalog_stamp(), {proto::StampEntry::MOUNT_POINT, node.name()}).mount_point();
  }
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) {
    for (const proto::SlotAssignment& slot : config->slots()) {
      if (slot.node_name() == node.name()) expected = slot.mount_point();
    }
  }
  if (expected == request.stored_mount_point() || !LacksMount(node, expected)) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the disk of {} was mounted at \"{}\", where nothing is mounted now; mount it or an empty "
                   "replacement there, or set data_directory to a path outside it",
                   node.name(), expected);
}

Result<ClusterUpdate> PlanNodeRetirement(const ClusterState& state, const std::string& name, TimePoint now) {
  const auto make_refusal = [&name](GroupIndex group) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "cannot retire {}: group {} needs its disk; replace the node and wait for the rebuild", name,
                     group);
  };
  const Result<> is_current = state.CheckGroupsAreCurrent(now);
  const auto record = state.records.nodes.find(name);
  if (record == state.records.nodes.end()) {
    if (!is_current) return ForwardError(is_current);
    const auto will_register = [&](const auto& node) {
      return state.records.FindNode(node.first) == nullptr && now - node.second.receive_time < kMaxRegistrationDelay;
    };
    if (std::ranges::any_of(state.nodes, will_register)) {
      return MakeError(ErrorCode::kUnavailable, "{} is not registered, but some nodes have yet to register; retry",
                       name);
    }
    return MakeError(ErrorCode::kNotFound, "there is no node \"{}\"", name);
  }
  proto::NodeRecord node = record->second.value;
  const NodeId id{node.properties().node_id()};
  if (const auto* config = FindMemberGroup(state, std::to_underlying(id)); config != nullptr && !node.is_retired()) {
    return make_refusal(config->group());
  }
  // The node's own report decides if there is one, because etcd may have lost its group or its assignment.
  const proto::NodeReport* report = state.FindReport(id, now);
  if (report != nullptr && !report->is_spare() && !node.is_retired()) {
    const proto::GroupConfig* config = state.FindReportedGroup(*report);
    if (config == nullptr || config->version() <= report->config_version()) return make_refusal(report->group());
  }
  if (report == nullptr && !is_current) return ForwardError(is_current);
  if (report == nullptr && state.awaited_nodes.contains(id)) {
    return MakeError(ErrorCode::kUnavailable, "{} has not answered this head-end yet; retry", name);
  }
  node.set_is_retired(true);
  node.clear_has_moved();
  return ClusterUpdate{.nodes = {node}};
}

}  // namespace stripecast
