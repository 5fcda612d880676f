#include "headend/catalog/node_directory.h"

#include <ranges>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

using StateDraft = CatalogStore::StateDraft;

// `node` is a NodeProperties or a SlotAssignment. Returns whether the entry of `name` has changed.
bool SetNodeEntry(proto::CatalogState& state, const std::string& name, const auto& node, uint64_t command = 0) {
  const proto::NodeEntry* present = FindNodeEntry(state.stamp(), name);
  proto::NodeEntry entry = present != nullptr ? *present : proto::NodeEntry();
  if (entry.node_id() == node.node_id() && entry.mount_point() == node.mount_point() &&
      entry.retirement_command() >= command) {
    return false;
  }
  entry.set_name(name);
  entry.set_node_id(node.node_id());
  entry.set_mount_point(node.mount_point());
  entry.set_retirement_command(std::max(entry.retirement_command(), command));
  entry.set_epoch(state.stamp().epoch());
  entry.set_sequence(state.sequence());
  MergeNodeEntry(*state.mutable_stamp(), entry);
  return true;
}

}  // namespace

NodeDirectory::NodeDirectory(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector)
    : context_(context), controller_(controller), detector_(detector) {
  controller.SetRetirementGuards({[&store = context.store](Completion<> done) { store.Refresh(std::move(done)); },
                                  [this](const proto::NodeProperties& node, uint64_t command, Completion<> done) {
                                    retirements_.AddTask(StoreRetirement(node, command, std::move(done)));
                                  }});
}

void NodeDirectory::StartStep() {
  if (!context_.cluster.IsLoaded() || !context_.store.state().is_complete() || step_.running_count() != 0) return;
  step_.AddTask(SyncRetiredNodes());
  // Two head-ends with records of different ages would undo each other's writes.
  if (context_.cluster.GetLiveHeadends().front().name() == controller_.state().self.name()) {
    step_.AddTask(SyncMountPoints());
  }
}

Task<> NodeDirectory::StoreRetirement(proto::NodeProperties node, uint64_t command, Completion<> done) {
  // The disk may have registered under another name.
  const bool is_disk_retired = controller_.state().records.FindNode(NodeId{node.node_id()}) == nullptr;
  const CatalogStore::StateEdit add_node = [node, command, is_disk_retired](StateDraft& draft) {
    if (is_disk_retired) AddRetiredNode(*draft.state.mutable_stamp(), node.node_id());
    SetNodeEntry(draft.state, node.name(), node, command);
    return Result<>();
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, add_node);
  if (result && context_.cluster.GetGroups().empty()) {
    const auto stored = co_await detector_.ExchangeStamp({}, /*includes_spares=*/true);
    if (!stored) result = ForwardError(stored);
  } else if (result) {
    result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
    if (result) result = detector_.CheckQuorum();
  }
  const proto::NodeEntry* entry = FindNodeEntry(context_.store.state().stamp(), node.name());
  if (result && (entry == nullptr || entry->retirement_command() < command)) {
    result = MakeError(ErrorCode::kUnavailable, "etcd was rolled back during the retirement of {}; retry", node.name());
  }
  done(std::move(result));
  co_return {};
}

Task<> NodeDirectory::SyncRetiredNodes() {
  const ClusterState& state = controller_.state();
  std::vector<uint64_t> unlisted_ids;
  for (const auto& [name, record] : state.records.nodes) {
    const NodeId id{record.value.properties().node_id()};
    const bool is_listed = IsNodeRetired(context_.store.state().stamp(), std::to_underlying(id));
    if (!is_listed && record.value.is_retired() && !record.value.has_moved() && state.records.FindNode(id) == nullptr) {
      unlisted_ids.push_back(std::to_underlying(id));
    }
    const auto needs_node = [id](const proto::GroupConfig* config) { return IsGroupMember(*config, id); };
    if (!is_listed || record.value.is_retired() || std::ranges::any_of(state.GetGroupConfigs(), needs_node)) continue;
    ClusterUpdate update{.nodes = {record.value}};
    update.nodes.front().set_is_retired(true);
    co_return co_await CallAsync(&ClusterController::CommitUpdate, controller_, update);
  }
  if (unlisted_ids.empty()) co_return {};
  const CatalogStore::StateEdit add_ids = [unlisted_ids](StateDraft& draft) {
    for (const uint64_t id : unlisted_ids) AddRetiredNode(*draft.state.mutable_stamp(), id);
    return Result<>();
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, add_ids);
  if (result) result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  co_return result;
}

Task<> NodeDirectory::SyncMountPoints() {
  proto::CatalogState state = context_.store.state();
  if (!UpdateNodeEntries(state)) co_return {};
  const CatalogStore::StateEdit update_entries = [this](StateDraft& draft) {
    UpdateNodeEntries(draft.state);
    return Result<>();
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, update_entries);
  if (result) result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  co_return result;
}

bool NodeDirectory::UpdateNodeEntries(proto::CatalogState& state) const {
  const ClusterState& cluster = controller_.state();
  bool has_changed = false;
  const auto update_entry = [&](const std::string& name, const auto& node) {
    if (node.mount_point().empty() && FindNodeEntry(state.stamp(), name) == nullptr) return;
    has_changed |= SetNodeEntry(state, name, node);
  };
  std::set<std::string_view> holder_names;
  for (const proto::GroupConfig* config : cluster.GetGroupConfigs()) {
    for (const proto::SlotAssignment& slot : config->slots()) {
      // A holder that was down when etcd lost its record may lose its slot too.
      if (!cluster.records.nodes.contains(slot.node_name())) {
        update_entry(slot.node_name(), slot);
      } else {
        holder_names.insert(slot.node_name());
      }
    }
  }
  const int entry_count = state.stamp().nodes_size();
  EraseIf(*state.mutable_stamp()->mutable_nodes(), [&](const proto::NodeEntry& entry) {
    return entry.retirement_command() == 0 && holder_names.contains(entry.name());
  });
  has_changed |= state.stamp().nodes_size() != entry_count;
  for (const auto& [name, record] : cluster.records.nodes) {
    const proto::NodeProperties& node = record.value.properties();
    const bool needs_entry = !holder_names.contains(name) || FindNodeEntry(state.stamp(), name) != nullptr;
    if (needs_entry && !cluster.LacksListedMount(node)) update_entry(name, node);
  }
  return has_changed;
}

}  // namespace stripecast
