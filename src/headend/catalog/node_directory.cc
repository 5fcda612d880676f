#include "headend/catalog/node_directory.h"

#include <ranges>

#include "base/task_completion.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

using StateDraft = CatalogStore::StateDraft;
using Entry = proto::StampEntry;

// `node` is a NodeProperties or a SlotAssignment.
void SetMountPoint(proto::CatalogState& state, const std::string& name, const auto& node) {
  Entry entry = MakeStampEntry({Entry::MOUNT_POINT, name});
  entry.set_epoch(state.stamp().epoch());
  entry.set_sequence(state.sequence());
  entry.set_node_id(node.node_id());
  entry.set_mount_point(node.mount_point());
  MergeStampEntry(*state.mutable_stamp(), entry);
}

void AddRetiredNode(proto::CatalogState& state, uint64_t node_id) {
  MergeStampEntry(*state.mutable_stamp(), MakeStampEntry({Entry::RETIRED_NODE, node_id}));
}

}  // namespace

NodeDirectory::NodeDirectory(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector)
    : context_(context), controller_(controller), detector_(detector) {
  controller.SetRetirementGuards({[&store = context.store](Completion<> done) { store.Refresh(std::move(done)); },
                                  [this](const proto::NodeProperties& node, uint64_t command, Completion<> done) {
                                    retirements_.AddTask(
                                        ReportCompletion(StoreRetirement(node, command), std::move(done)));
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

Task<> NodeDirectory::StoreRetirement(const proto::NodeProperties& node, uint64_t command) {
  // The disk may have registered under another name.
  const bool is_disk_retired = controller_.state().records.FindNode(NodeId{node.node_id()}) == nullptr;
  const CatalogStore::StateEdit add_node = [node, command, is_disk_retired](StateDraft& draft) {
    if (is_disk_retired) AddRetiredNode(draft.state, node.node_id());
    MergeStampEntry(*draft.state.mutable_stamp(), MakeStampEntry({Entry::RETIRED_NAME, node.name()}, command));
    SetMountPoint(draft.state, node.name(), node);
    return Result<>();
  };
  return detector_.UpdateDurableState(add_node);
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
    for (const uint64_t id : unlisted_ids) AddRetiredNode(draft.state, id);
    return Result<>();
  };
  co_return co_await detector_.UpdateDurableState(add_ids);
}

Task<> NodeDirectory::SyncMountPoints() {
  proto::CatalogState state = context_.store.state();
  if (!UpdateMountPoints(state)) co_return {};
  const CatalogStore::StateEdit update_entries = [this](StateDraft& draft) {
    UpdateMountPoints(draft.state);
    return Result<>();
  };
  co_return co_await detector_.UpdateDurableState(update_entries);
}

bool NodeDirectory::UpdateMountPoints(proto::CatalogState& state) const {
  const ClusterState& cluster = controller_.state();
  bool has_changed = false;
  const auto update_entry = [&](const std::string& name, const auto& node) {
    const Entry& entry = GetStampEntry(state.stamp(), {Entry::MOUNT_POINT, name});
    const bool is_same_node = entry.node_id() == node.node_id() || entry.kind() == Entry::UNSPECIFIED;
    if (is_same_node && entry.mount_point() == node.mount_point()) return;
    SetMountPoint(state, name, node);
    has_changed = true;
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
  const proto::CatalogStamp previous = state.stamp();
  EraseIf(*state.mutable_stamp()->mutable_entries(), [&](const Entry& entry) {
    return entry.kind() == Entry::MOUNT_POINT && holder_names.contains(entry.name()) &&
           !HasStampEntry(previous, {Entry::RETIRED_NAME, entry.name()});
  });
  has_changed |= state.stamp().entries_size() != previous.entries_size();
  for (const auto& [name, record] : cluster.records.nodes) {
    const proto::NodeProperties& node = record.value.properties();
    const bool needs_entry = !holder_names.contains(name) || HasStampEntry(state.stamp(), {Entry::MOUNT_POINT, name});
    if (needs_entry && !cluster.LacksListedMount(node)) update_entry(name, node);
  }
  return has_changed;
}

}  // namespace stripecast
