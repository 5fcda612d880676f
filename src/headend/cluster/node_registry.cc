#include "headend/cluster/node_registry.h"

#include "protocol/group_config.h"

namespace stripecast {

Result<ClusterUpdate> PlanRegistration(const ClusterState& state, const proto::RegisterNode& request, TimePoint now) {
  const proto::NodeProperties& node = request.properties();
  const auto is_other_live_process = [&](const proto::NodeProperties& recorded) {
    if (request.is_elected() && recorded.node_id() == node.node_id()) return false;  // Its group has decided.
    return recorded.internal_address() != node.internal_address() &&
           state.FindReport(NodeId{recorded.node_id()}, now) != nullptr;
  };
  ClusterUpdate update;
  if (const auto record = state.records.nodes.find(node.name()); record != state.records.nodes.end()) {
    const proto::NodeProperties& recorded = record->second.value.properties();
    const bool is_same_disk = recorded.node_id() == node.node_id();
    if (is_same_disk && state.records.FindNode(NodeId{node.node_id()}) == nullptr) {
      return MakeError(ErrorCode::kPermissionDenied, "{} is retired; empty its data_directory to rejoin", node.name());
    }
    if (recorded.SerializeAsString() == node.SerializeAsString() && !record->second.value.is_retired()) return update;
    if (is_other_live_process(recorded)) {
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
  }
  *update.nodes.emplace_back().mutable_properties() = node;
  return update;
}

bool LacksMount(const proto::NodeProperties& node, const std::string& mount_point) {
  return node.mount_point().size() < mount_point.size() && (node.data_directory() + "/").starts_with(mount_point + "/");
}

Result<> CheckMountPoint(const ClusterState& state, const proto::RegisterNode& request) {
  const proto::NodeProperties& node = request.properties();
  std::string expected;
  const auto record = state.records.nodes.find(node.name());
  if (record != state.records.nodes.end() && !record->second.value.is_retired() &&
      record->second.value.properties().node_id() != node.node_id()) {
    expected = record->second.value.properties().mount_point();
  }
  // Unlike a node's record, a group's configuration survives the loss of etcd.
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

Result<ClusterUpdate> PlanNodeRetirement(const ClusterState& state, const std::string& name) {
  const auto record = state.records.nodes.find(name);
  if (record == state.records.nodes.end()) return MakeError(ErrorCode::kNotFound, "there is no node \"{}\"", name);
  proto::NodeRecord node = record->second.value;
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) {
    if (IsGroupMember(*config, NodeId{node.properties().node_id()})) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "cannot retire {}: group {} needs its disk; replace the node and wait for the rebuild", name,
                       config->group());
    }
  }
  node.set_is_retired(true);
  return ClusterUpdate{.nodes = {node}};
}

}  // namespace stripecast
