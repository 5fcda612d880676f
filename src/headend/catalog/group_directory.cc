#include "headend/catalog/group_directory.h"

#include <bit>
#include <ranges>

#include "headend/cluster/operator_requests.h"
#include "io/loop_tasks.h"
#include "metadata/group_fence.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

using StateDraft = CatalogStore::StateDraft;

constexpr Duration kFormationTimeout = 5s;
constexpr Duration kFormationPollInterval = 50ms;
constexpr size_t kMaxErasedRecordsPerStep = 256;

// Returns how many of a group's probe addresses must be current, so that one answers if the group is readable.
uint32_t GetMinCurrentAddressCount(const proto::GroupConfig& config) {
  return GetErasureScheme(config).parity_count() + 1;
}

bool HasSameGroups(const proto::CatalogStamp& first, const proto::CatalogStamp& second) {
  const auto serialize = [](const proto::GroupEntry& entry) { return entry.SerializeAsString(); };
  return first.epoch() == second.epoch() &&
         std::ranges::equal(first.groups(), second.groups(), {}, serialize, serialize);
}

// Marks the removed groups whose positions `index` has taken: it is their nearest lower group, or else the lowest.
void AbandonPredecessors(proto::CatalogStamp& stamp, GroupIndex index) {
  const auto lowest = std::ranges::find_if_not(stamp.groups(), &proto::GroupEntry::is_removed);
  if (lowest == stamp.groups().end()) return;
  GroupIndex successor = lowest->group();
  for (proto::GroupEntry& entry : *stamp.mutable_groups()) {
    if (!entry.is_removed()) successor = entry.group();
    if (entry.is_removed() && successor == index) entry.set_is_abandoned(true);
  }
}

}  // namespace

void MarkRemoved(proto::CatalogState& state, GroupIndex index, uint64_t group_id, uint64_t command, bool is_abandoned,
                 const std::optional<proto::FileRetention>& file_retention) {
  if (is_abandoned) AbandonPredecessors(*state.mutable_stamp(), index);
  proto::GroupEntry entry;
  entry.set_group(index);
  entry.set_group_id(group_id);
  entry.set_is_removed(true);
  entry.set_is_abandoned(is_abandoned);
  entry.set_removal_command(command);
  if (file_retention) *entry.mutable_file_retention() = *file_retention;
  entry.set_epoch(state.stamp().epoch());
  MergeGroupEntry(*state.mutable_stamp(), entry);
  state.set_is_complete(false);
}

void SetProbeAddresses(const proto::GroupConfig& config, proto::GroupEntry& entry) {
  entry.clear_probe_addresses();
  for (const proto::SlotAssignment& slot : config.slots() | std::views::take(GetMinCurrentAddressCount(config) + 1)) {
    entry.add_probe_addresses(slot.internal_address());
  }
}

GroupDirectory::GroupDirectory(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector)
    : context_(context), controller_(controller), detector_(detector) {
  controller.SetGroupGuards({[this](Completion<> done) { formations_.AddTask(GuardFormation(std::move(done))); },
                             std::bind_front(&GroupDirectory::StartRemoval, this),
                             std::bind_front(&CommandRecorder::StoreCommand, &command_recorder_)});
  controller.SetStampSource([&store = context.store]() -> const auto& { return store.state().stamp(); });
  context.store.SetGroupCheck(std::bind_front(&CatalogContext::CheckGroupsAreRestored, &context));
}

void GroupDirectory::StartStep() {
  if (!context_.cluster.IsLoaded()) return;
  command_recorder_.RestoreCommands();
  if (step_.running_count() != 0) return;
  if (!ListUnrecordedRemovals().empty()) return step_.AddTask(RecordRemovals());
  step_.AddTask(context_.store.state().is_complete() ? ApplyRemovals() : CompleteCatalog());
}

Task<> GroupDirectory::CompleteCatalog() {
  if (MayHaveUnlistedGroups() || !context_.CheckGroupsAreRestored()) co_return {};
  const CatalogStore::StateEdit adopt_entries = [this](StateDraft& draft) -> Result<> {
    if (auto restored = context_.CheckGroupsAreRestored(); !restored) return restored;
    // Format version 1 recorded removals only in the cluster's records.
    for (const auto& [index, record] : controller_.state().records.groups) {
      if (record.value.slots().empty() && FindGroupEntry(draft.state.stamp(), index) == nullptr) {
        MarkRemoved(draft.state, index, record.value.group_id());
      }
    }
    proto::CatalogStamp& stamp = *draft.state.mutable_stamp();
    for (proto::GroupEntry& entry : *stamp.mutable_groups()) entry.set_epoch(stamp.epoch());
    return {};
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, adopt_entries);
  if (result) result = context_.CheckGroupsAreRestored();

  const CatalogStore::StateEdit mark_complete = [stamp = context_.store.state().stamp()](StateDraft& draft) {
    if (HasSameGroups(draft.state.stamp(), stamp)) draft.state.set_is_complete(true);
    return Result<>();
  };
  if (result) result = co_await StoreOnEveryGroup(/*includes_spares=*/false);
  if (result) result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, mark_complete);
  co_return result;
}

// Nodes that 0.1.0 left have no stamp. If etcd is lost before they get one, nothing says how many groups there are.
bool GroupDirectory::MayHaveUnlistedGroups() {
  const size_t count = std::ranges::count_if(context_.cluster.GetGroups() | std::views::values,
                                             [](const GroupView& group) { return group.config.is_adopted(); });
  if (std::exchange(adopted_group_count_, count) < count) last_adoption_time_ = context_.loop.Now();
  return context_.store.state().stamp().epoch() == 0 && count > 0 &&
         context_.loop.Now() - last_adoption_time_ < kRegistrationWindow;
}

Task<> GroupDirectory::StoreOnEveryGroup(bool includes_spares) {
  std::set<GroupIndex> groups;
  for (const proto::GroupEntry& entry : context_.store.state().stamp().groups()) {
    if (!entry.is_removed()) groups.insert(entry.group());
  }
  const auto check_majorities = [this, groups](const RollbackDetector::AcceptingSlots& accepting_slots) -> Result<> {
    for (const GroupIndex index : groups) {
      const GroupView* group = context_.cluster.FindGroup(index);
      const auto slots = accepting_slots.find(index);
      if (group == nullptr || slots == accepting_slots.end() ||
          std::popcount(slots->second) < GetMajority(group->config.slots_size())) {
        return MakeError(ErrorCode::kUnavailable, "no majority of the nodes of group {} answers; {}", index,
                         context_.SuggestRemedy(index));
      }
    }
    return {};
  };
  std::function<bool(const RollbackDetector::AcceptingSlots&)> is_sufficient;
  if (!includes_spares) is_sufficient = [=](const auto& slots) { return check_majorities(slots).has_value(); };
  const auto accepting_slots = co_await detector_.ExchangeStamp(groups, includes_spares, is_sufficient);
  co_return accepting_slots ? check_majorities(*accepting_slots) : ForwardError(accepting_slots);
}

std::map<GroupIndex, uint64_t> GroupDirectory::ListUnrecordedRemovals() const {
  std::map<GroupIndex, uint64_t> group_ids;
  for (const auto& [id, node] : controller_.state().nodes) {
    if (!node.report.has_removed_group()) continue;
    const proto::GroupConfig& config = node.report.removed_group();
    const proto::GroupEntry* entry = FindGroupEntry(context_.store.state().stamp(), config.group());
    if (entry != nullptr && (entry->is_removed() || entry->group_id() != config.group_id())) continue;
    // Version 0.1.0 could give the index to another group, whose nodes may have yet to be adopted.
    const proto::GroupConfig* recorded = controller_.state().records.FindGroup(config.group());
    const auto has_other_group = [&config](const NodeObservation& other) {
      return !other.report.is_spare() && other.report.group() == config.group() &&
             other.report.group_id() != config.group_id();
    };
    if (recorded != nullptr
            ? recorded->group_id() == config.group_id()
            : context_.loop.Now() - context_.store.load_time() >= kRegistrationWindow &&
                  std::ranges::none_of(controller_.state().nodes | std::views::values, has_other_group)) {
      group_ids[config.group()] = config.group_id();
    }
  }
  return group_ids;
}

Task<> GroupDirectory::RecordRemovals() {
  const CatalogStore::StateEdit record_removals = [this](StateDraft& draft) {
    for (const auto& [index, group_id] : ListUnrecordedRemovals()) MarkRemoved(draft.state, index, group_id);
    return Result<>();
  };
  co_return co_await CallAsync(&CatalogStore::UpdateState, context_.store, record_removals);
}

std::vector<proto::GroupEntry> GroupDirectory::ListUnappliedRemovals() const {
  std::vector<proto::GroupEntry> entries;
  for (const proto::GroupEntry& entry : context_.store.state().stamp().groups()) {
    const proto::GroupConfig* config = controller_.state().records.FindGroup(entry.group());
    if (entry.is_removed() && (config == nullptr || !config->slots().empty())) entries.push_back(entry);
  }
  return entries;
}

Task<> GroupDirectory::ApplyRemovals() {
  TaskGroup commits;
  for (const proto::GroupEntry& entry : ListUnappliedRemovals()) {
    GroupChange removal = PlanGroupRemoval(entry.group(), entry.group_id());
    if (entry.has_file_retention()) *removal.config.mutable_file_retention() = entry.file_retention();
    commits.AddTask(CallAsync(&ClusterController::CommitChange, controller_, removal));
  }
  // Only an abandoned group still has replicas.
  const auto erase_record = [](CatalogStore::Draft& draft, proto::ReplicaRecord& replica) {
    EraseReplica(draft.title, GetReplicaId(replica));
  };
  std::vector<ReplicaId> replica_ids;
  for (const proto::GroupEntry& entry : context_.store.state().stamp().groups()) {
    if (!entry.is_removed()) continue;
    for (const auto& [id, title] : context_.store.index().GetGroupContents(entry.group()).replicas) {
      if (replica_ids.size() == kMaxErasedRecordsPerStep) break;
      replica_ids.push_back(id);
    }
  }
  for (const ReplicaId id : replica_ids) {
    commits.AddTask(CallAsync(&CatalogContext::UpdateReplica, context_, id, erase_record));
  }
  CopyTombstones(commits);
  if (const GroupView* group = FindGroupWithStaleAddresses()) commits.AddTask(RecordProbeAddresses(group->config));
  co_return co_await commits.WaitForResult();
}

const GroupView* GroupDirectory::FindGroupWithStaleAddresses() const {
  for (const proto::GroupEntry& entry : context_.store.state().stamp().groups()) {
    const GroupView* group = context_.cluster.FindGroup(entry.group());
    if (entry.is_removed() || group == nullptr || !group->is_owned || group->config.group_id() != entry.group_id()) {
      continue;
    }
    const auto is_listed = [&entry](const proto::SlotAssignment& slot) {
      return std::ranges::count(entry.probe_addresses(), slot.internal_address()) > 0;
    };
    if (std::ranges::count_if(group->config.slots(), is_listed) < GetMinCurrentAddressCount(group->config))
      return group;
  }
  return nullptr;
}

Task<> GroupDirectory::RecordProbeAddresses(proto::GroupConfig config) {
  const CatalogStore::StateEdit set_addresses = [config](StateDraft& draft) {
    for (proto::GroupEntry& entry : *draft.state.mutable_stamp()->mutable_groups()) {
      if (entry.group_id() == config.group_id() && !entry.is_removed()) SetProbeAddresses(config, entry);
    }
    return Result<>();
  };
  co_return co_await CallAsync(&CatalogStore::UpdateState, context_.store, set_addresses);
}

const GroupView* GroupDirectory::FindTombstoneTarget() const {
  const GroupView* target = nullptr;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (group.config.is_draining() || !context_.IsRestored(group)) continue;
    if (target == nullptr || std::popcount(group.unreachable_slots) < std::popcount(target->unreachable_slots)) {
      target = &group;
    }
  }
  return target;
}

bool GroupDirectory::IsTombstoneAtRisk(std::optional<GroupIndex> group) const {
  return std::ranges::any_of(context_.store.state().stamp().groups(), [&](const proto::GroupEntry& entry) {
    const GroupView* view = context_.cluster.FindGroup(entry.group());
    return group.value_or(entry.group()) == entry.group() &&
           (entry.is_removed() || (view != nullptr && view->config.is_draining()));
  });
}

void GroupDirectory::CopyTombstones(TaskGroup& commits) {
  const GroupView* target = FindTombstoneTarget();
  if (target == nullptr || !target->is_owned) return;
  std::vector<std::pair<std::string, uint64_t>> revisions;
  for (const auto& [group, names] : context_.store.index().tombstone_names()) {
    if (!IsTombstoneAtRisk(group)) continue;
    for (const std::string& name : names | std::views::take(kMaxErasedRecordsPerStep - revisions.size())) {
      revisions.emplace_back(name, context_.store.index().FindByExactName(name)->revision());
    }
  }
  for (const auto& [name, revision] : revisions) {
    const CatalogStore::TitleEdit add_tombstone = [this, revision = revision,
                                                   config = target->config](CatalogStore::Draft& draft) {
      if (draft.title.revision() == revision) {
        AddTombstone(draft.title, ReplicaId{context_.loop.GenerateRandom()}, config);
      }
      return context_.CheckComplete();
    };
    commits.AddTask(CallAsync(&CatalogStore::UpdateTitle, context_.store, name, add_tombstone));
  }
}

Task<> GroupDirectory::GuardFormation(Completion<> done) {
  const auto check_records = [this]() -> Result<> {
    const bool is_new_cluster = context_.store.state().stamp().groups().empty() && context_.cluster.GetGroups().empty();
    for (const auto& [id, node] : controller_.state().nodes) {
      const GroupIndex index = node.report.removed_group().group();
      if (node.report.has_removed_group() && FindGroupEntry(context_.store.state().stamp(), index) == nullptr) {
        return MakeError(ErrorCode::kUnavailable, "the removal of group {} is being recorded; retry", index);
      }
    }
    if (is_new_cluster) return {};
    if (!ListUnappliedRemovals().empty()) return MakeError(ErrorCode::kUnavailable, "a group is being removed");
    return context_.CheckComplete();
  };
  const TimePoint deadline = context_.loop.Now() + kFormationTimeout;
  while (true) {
    Result<> result = co_await CallAsync(&CatalogStore::Refresh, context_.store);
    controller_.view().RefreshView();
    if (result) result = check_records();
    if (result) result = co_await StoreOnEveryGroup(/*includes_spares=*/true);
    if (result) result = check_records();
    if (result || context_.loop.Now() >= deadline) {
      done(std::move(result));
      co_return {};
    }
    co_await SleepFor(context_.loop, kFormationPollInterval);
  }
}

Result<> GroupDirectory::StartRemoval(GroupIndex index, uint64_t command) {
  const auto check_group = [this, index]() -> Result<> {
    if (auto complete = context_.CheckComplete(); !complete) return complete;
    for (const auto& [other_index, other] : context_.cluster.GetGroups()) {
      const int slot_count = other.config.slots_size();
      if (slot_count - std::popcount(other.unreachable_slots) >= GetMajority(slot_count)) continue;
      return MakeError(ErrorCode::kUnavailable, "cannot remove group {}: no majority of group {} answers", index,
                       other_index);
    }
    // The group's tombstones may be the only record on any node that these replicas are withdrawn.
    for (const auto& [id, pending] : context_.store.index().pending_replicas()) {
      const proto::ReplicaRecord& replica = *pending.record;
      if (IsServing(replica) || !replica.needs_marker_quorum()) continue;
      return MakeError(ErrorCode::kUnavailable, "group {} has not stored the last change of \"{}\" yet",
                       replica.info().group(), pending.title->name());
    }
    const auto& tombstone_names = context_.store.index().tombstone_names();
    if ((tombstone_names.contains(index) || tombstone_names.contains(std::nullopt)) &&
        FindTombstoneTarget() != nullptr) {
      return MakeError(ErrorCode::kUnavailable, "the deletions that group {} has recorded are being copied; retry",
                       index);
    }
    return context_.CheckGroupIsEmpty(index);
  };
  if (auto removable = check_group(); !removable) return removable;
  context_.store.UpdateState(
      [check_group, command, config = context_.cluster.FindGroup(index)->config](StateDraft& draft) {
        draft.conditions.push_back(MakeOwnerCondition(config));
        MarkRemoved(draft.state, config.group(), config.group_id(), command);
        return check_group();
      },
      [](const Result<>&) {});
  return MakeError(ErrorCode::kUnavailable, "the removal of group {} is being recorded on the nodes; retry", index);
}

}  // namespace stripecast
