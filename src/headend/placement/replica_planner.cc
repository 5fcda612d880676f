#include "headend/placement/replica_planner.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/copy_edits.h"
#include "headend/placement/copy_settlement.h"
#include "headend/placement/demand_reporter.h"
#include "headend/placement/policy/load_forecast.h"
#include "metadata/group_fence.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr Duration kMinRoundInterval = 500ms;
// Keeps planning below a few percent of the event loop's time.
constexpr Duration kIntervalPerTitle = 200us;
// Covers a drain that another head-end cancelled just before the request.
constexpr Duration kMinBalancedDuration = 2s;
constexpr Duration kDemandTimeout = 1s;
constexpr int kScannedTitlesPerRound = 2000;
// A batch of catalog updates leaves half of a transaction's conditions to its last update.
constexpr size_t kMaxDrainConditionCount = kMaxTransactionOperations / 4;

using Kind = PolicyAction::Kind;

// Returns null unless the group's replicas may be changed.
const GroupView* FindRestoredGroup(const CatalogContext& context, GroupIndex index) {
  const GroupView* group = context.cluster.FindGroup(index);
  return group != nullptr && context.IsRestored(*group) ? group : nullptr;
}

// The plan knows only the damage that the catalog has recorded, and the nodes report it earlier.
bool HasIntactSources(const CatalogContext& context, const proto::TitleRecord& title, GroupIndex target) {
  PartSet missing_parts = GetStoredParts(title);
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const uint32_t part = GetPartIndex(replica);
    if (!missing_parts.test(part) || !IsActive(replica)) continue;
    if (replica.info().group() == target || (IsServing(replica) && context.IsIntact(replica)))
      missing_parts.reset(part);
  }
  return missing_parts.none();
}

void RaiseMirrorLevel(uint32_t level, proto::ReplicaRecord& replica) {
  const uint32_t max_level = GetErasureScheme(replica.info()).GetMaxMirrorLevel();
  replica.set_target_mirror_level(std::max(replica.target_mirror_level(), std::min(level, max_level)));
}

void ApplyAction(const CatalogContext& context, const PolicyAction& action, CatalogStore::Draft& draft) {
  if (FindRestoredGroup(context, action.group) == nullptr) return;
  const auto find_replica = [&] { return FindActiveReplica(draft.title, action.part, action.group); };
  if (action.kind == Kind::kCopy && find_replica() == nullptr) StartCopyTo(context, action.group, {}, draft);
  const proto::ReplicaRecord* found = find_replica();
  if (found == nullptr || IsCopying(*found) != (action.kind == Kind::kCopy)) return;
  proto::ReplicaRecord& replica = *FindMutableReplica(draft.title, GetReplicaId(*found));
  const uint32_t level = replica.info().mirror_level();
  if (action.IsAddition()) {
    RaiseMirrorLevel(action.mirror_level, replica);
  } else if (action.kind == Kind::kRetire) {
    RetireCopy(draft.title, GetReplicaId(replica), context.GetIntactPredicate(),
               std::max(draft.title.prepared_copy_count(), 1U));
  } else if (action.mirror_level < level) {
    replica.set_retained_mirror_level(std::max(replica.retained_mirror_level(), level));
    replica.mutable_info()->set_mirror_level(action.mirror_level);
  }
}

void ApplyMove(const CatalogContext& context, const CopyMove& move, CatalogStore::Draft& draft) {
  const proto::ReplicaRecord* source = move.source ? FindReplica(draft.title, *move.source) : nullptr;
  if (move.source &&
      (source == nullptr || !IsServing(*source) || FindRestoredGroup(context, source->info().group()) == nullptr)) {
    return;
  }
  for (const GroupIndex index : move.draining_groups | std::views::take(kMaxDrainConditionCount)) {
    const GroupView* group = context.cluster.FindGroup(index);
    if (group == nullptr || !group->config.is_draining()) return;
    draft.conditions.push_back(MakeDrainCondition(group->config));
  }
  if (!move.target)
    return RetireCopy(draft.title, move.source.value_or(ReplicaId{}), context.GetIntactPredicate(),
                      move.min_successor_count);
  // What the title seems to lack may be in a group that has yet to be restored.
  if (source == nullptr && !context.CheckComplete()) return;
  const int first_index = draft.title.replicas_size();
  StartCopyTo(context, *move.target, move.source.value_or(ReplicaId{}), draft);
  if (source == nullptr || !move.keeps_layers) return;
  const TitleCopy model = GetCopy(draft.title, *source);
  for (auto& replica : *draft.title.mutable_replicas() | std::views::drop(first_index)) {
    if (const auto* original = model.FindPart(GetPartIndex(replica)))
      RaiseMirrorLevel(GetPlannedMirrorLevel(*original), replica);
  }
}

// Counts the prepared copies that the move planner is about to make, beyond those in `planned_groups`. A copy in a
// group that is not readable is not replaced.
size_t CountFurtherCopies(const TitlePlacement& placement, const std::vector<GroupIndex>& planned_groups) {
  if (!AwaitsPreparedCopies(placement)) return 0;
  size_t kept_count = planned_groups.size();
  size_t target_count = placement.CountPossibleTargets();
  for (const TitleCopy& copy : placement.copies()) {
    if (copy.GetParts(IsMove).any()) {
      ++target_count;
    } else if (!placement.groups().contains(copy.group) || !placement.groups().at(copy.group).is_readable) {
      ++kept_count;
    }
  }
  const size_t prepared_count = placement.title().prepared_copy_count();
  return std::min(prepared_count - std::min(prepared_count, kept_count), target_count);
}

void LogActions(const DemandSnapshot& snapshot, const std::vector<PolicyAction>& actions) {
  const auto count_actions = [&](Kind kind) { return std::ranges::count(actions, kind, &PolicyAction::kind); };
  const auto [min_utilization, max_utilization] = std::ranges::minmax(GetCurrentUtilizations(snapshot));
  spdlog::info(
      "utilization {:.2f} to {:.2f}, storage overhead {:.3f}: copying {}, mirroring {}, reclaiming from {} replicas",
      min_utilization, max_utilization,
      static_cast<double>(snapshot.stored_bytes) / static_cast<double>(snapshot.title_bytes),
      count_actions(Kind::kCopy), count_actions(Kind::kAddLayers),
      count_actions(Kind::kDropLayers) + count_actions(Kind::kRetire));
}

}  // namespace

void StartCopyTo(const CatalogContext& context, GroupIndex index, ReplicaId replaced_replica,
                 CatalogStore::Draft& draft) {
  const GroupView* group = FindRestoredGroup(context, index);
  if (group == nullptr || group->config.is_draining() || !HasIntactSources(context, draft.title, index)) return;
  draft.conditions.push_back(MakeDrainCondition(group->config));
  StartCopy(draft.title, group->config, replaced_replica, context.GetReplicaIdGenerator());
}

ReplicaPlanner::ReplicaPlanner(const CatalogContext& context, ViewerXor viewer_xor)
    : context_(context),
      cost_model_{viewer_xor, viewer_xor != ViewerXor::kNone && context.options.mirrors != "off"},
      timer_(context.loop.CreateTimer([this] { StartRound(); })) {
  context.headend.rpc_server.AddMethod<proto::GetDemandRequest>(
      Role::kServer, [this](const auto& request, const auto& responder) { responder.Reply(ReportDemand(request)); });
  timer_->StartAfter(kMinRoundInterval);
}

proto::DemandReport ReplicaPlanner::ReportDemand(const proto::GetDemandRequest& request) const {
  const DemandReporter reporter(request, context_.store.index(), cost_model_);
  proto::DemandReport report;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (auto demand = context_.demand.GetGroupDemand(index)) {
      reporter.AddGroup(std::move(*demand), GetGroupLayout(group.config), report);
    }
  }
  return report;
}

proto::GetDemandRequest ReplicaPlanner::MakeDemandRequest() const {
  const CatalogIndex& index = context_.store.index();
  proto::GetDemandRequest request;
  for (const std::string& name : index.prepared_names()) request.add_title_ids(index.FindByExactName(name)->title_id());
  return request;
}

void ReplicaPlanner::FetchPreparationStatus(TitleId title_id, Completion<PreparationStatus> done) {
  proto::GetDemandRequest request = MakeDemandRequest();
  request.add_title_ids(std::to_underlying(title_id));
  CollectDemand(request, [this, title_id, done = std::move(done)](const proto::DemandReport& report) mutable {
    for (const auto& [index, group] : context_.cluster.GetGroups()) {
      if (group.IsReadable() && std::ranges::count(report.groups(), index, &proto::GroupDemand::group) == 0) {
        return done(MakeError(ErrorCode::kUnavailable, "the owner of group {} has not reported its load", index));
      }
    }
    SnapshotBuilder builder = StartSnapshot(report);
    const proto::TitleRecord* title = context_.store.FindById(title_id);
    if (title == nullptr || title->current_version() == 0) return done(PreparationStatus());
    if (title->prepared_viewer_count() == 0) builder.AddPreparation(*title);
    PreparationStatus status = GetPreparationStatus(GetSettings(), builder.TakeSnapshot(), title_id);
    const GroupSpaces spaces = GetGroupSpaces(context_.cluster.GetGroups(), context_.store.index());
    const size_t added_count = CountFurtherCopies({spaces, *title, context_.loop.GetWallTime()}, status.groups);
    status.copy_count = status.groups.size() + added_count;
    status.pending_replica_count += added_count * GetStoredParts(*title).count();
    done(std::move(status));
  });
}

PolicySettings ReplicaPlanner::GetSettings() const {
  return {context_.options.max_storage_overhead, context_.options.mirrors == "full"};
}

void ReplicaPlanner::StartRound() {
  const auto& groups = context_.cluster.GetGroups();
  if (groups.empty() || !groups.begin()->second.is_owned || !context_.store.IsLoaded()) {
    history_.reset();
    return timer_->StartAfter(kMinRoundInterval);
  }
  proto::GetDemandRequest request = MakeDemandRequest();
  request.mutable_title_ids()->Add(hot_title_ids_.begin(), hot_title_ids_.end());
  const auto& entries = context_.store.index().entries();
  const auto end = std::ranges::next(entries.lower_bound(scan_cursor_), kScannedTitlesPerRound, entries.end());
  request.set_first_name(std::exchange(scan_cursor_, end == entries.end() ? "" : end->first));
  request.set_end_name(scan_cursor_);
  CollectDemand(request, std::bind_front(&ReplicaPlanner::RunRound, this, request));
}

void ReplicaPlanner::CollectDemand(const proto::GetDemandRequest& request, Callback<const proto::DemandReport&> done) {
  std::set<std::string> owner_addresses;
  for (const auto& [index, group] : context_.cluster.GetGroups())
    owner_addresses.insert(group.config.owner().rpc_address());
  const auto report = std::make_shared<proto::DemandReport>();
  if (owner_addresses.empty()) return done(*report);
  const auto on_reply =
      JoinCompletions(owner_addresses.size(),
                      lifetime_.Bind([report, done = std::move(done)](const Result<>&) mutable { done(*report); }));
  for (const std::string& address : owner_addresses) {
    context_.headend.rpc_client.Call<proto::DemandReport>(address, request, kDemandTimeout,
                                                          [report, on_reply](const Result<proto::DemandReport>& reply) {
                                                            if (reply) report->MergeFrom(*reply);
                                                            on_reply({});
                                                          });
  }
}

void ReplicaPlanner::RunRound(const proto::GetDemandRequest& request, const proto::DemandReport& report) {
  round_counter_.Increment();
  hot_title_ids_ = {report.hot_title_ids().begin(), report.hot_title_ids().end()};
  const TimePoint now = context_.loop.Now();
  if (!history_) history_.emplace(now, context_.options.reclaim_delay);
  DemandSnapshot snapshot = BuildSnapshot(request, report);
  history_->UpdateSnapshot(now, snapshot);
  const std::vector<PolicyAction> actions = PlanForDemand(GetSettings(), snapshot);
  history_->RecordActions(now, actions);
  if (!actions.empty()) LogActions(snapshot, actions);

  const CatalogIndex& index = context_.store.index();
  const bool is_rebalancing = IsRebalancing(context_.store.state().stamp());
  const MovePlan move_plan =
      PlanMoves(GetGroupSpaces(context_.cluster.GetGroups(), index), index, is_rebalancing, context_.loop.GetWallTime(),
                GetRebalanceGeneration(context_.store.state().stamp()));

  const Duration interval = std::max(kMinRoundInterval, kIntervalPerTitle * std::ssize(snapshot.titles));
  std::map<TitleId, std::vector<PolicyAction>> actions_by_title;
  for (const PolicyAction& action : actions) actions_by_title[action.title_id].push_back(action);
  const auto on_recorded =
      JoinCompletions(actions_by_title.size() + move_plan.moves.size() + 1,
                      lifetime_.Bind([this, interval](const Result<>&) { timer_->StartAfter(interval); }));
  for (auto& [id, title_actions] : actions_by_title) RecordActions(std::move(title_actions), on_recorded);
  for (const CopyMove& move : move_plan.moves) RecordMove(move, on_recorded);
  // The catalog is complete only if the view has every group whose formation was acknowledged.
  if (!is_rebalancing || !move_plan.is_complete || !context_.CheckComplete()) {
    balanced_since_.reset();
    return on_recorded({});
  }
  if (!balanced_since_) balanced_since_ = now;
  if (now - *balanced_since_ < kMinBalancedDuration) return on_recorded({});
  balanced_since_.reset();
  context_.store.UpdateState(
      [generation = GetRebalanceGeneration(context_.store.state().stamp())](CatalogStore::StateDraft& draft) {
        if (GetRebalanceGeneration(draft.state.stamp()) == generation)
          SetRebalancing(*draft.state.mutable_stamp(), false);
        return Result<>();
      },
      on_recorded);
}

SnapshotBuilder ReplicaPlanner::StartSnapshot(const proto::DemandReport& report) const {
  const CatalogIndex& index = context_.store.index();
  SnapshotBuilder builder(context_.cluster.GetGroups(), index, cost_model_, context_.loop.GetWallTime());
  for (const auto& demand : report.groups()) builder.AddDemand(demand);
  for (const std::string& name : index.prepared_names()) builder.AddPreparation(*index.FindByExactName(name));
  return builder;
}

DemandSnapshot ReplicaPlanner::BuildSnapshot(const proto::GetDemandRequest& request,
                                             const proto::DemandReport& report) const {
  const CatalogIndex& index = context_.store.index();
  SnapshotBuilder builder = StartSnapshot(report);
  const auto end = request.end_name().empty() ? index.entries().end() : index.entries().lower_bound(request.end_name());
  for (auto entry = index.entries().lower_bound(request.first_name()); entry != end; ++entry) {
    builder.AddIdleTitle(entry->second.title);
  }
  DemandSnapshot snapshot = builder.TakeSnapshot();
  const DemandReporter reporter(request, index, cost_model_);
  for (TitleSnapshot& title : snapshot.titles)
    title.is_protected |= !reporter.IsRequested(*index.FindById(title.title_id));
  return snapshot;
}

void ReplicaPlanner::UpdateTitle(TitleId title_id, std::function<void(CatalogStore::Draft&)> edit, Completion<> done) {
  const proto::TitleRecord& title = *context_.store.FindById(title_id);
  const auto checked_edit = [version = title.current_version(), edit = std::move(edit)](CatalogStore::Draft& draft) {
    if (draft.title.current_version() == version) edit(draft);
    return Result<>();
  };
  context_.store.UpdateTitle(title.name(), checked_edit, std::move(done));
}

void ReplicaPlanner::RecordActions(std::vector<PolicyAction> actions, Completion<> done) {
  const TitleId title_id = actions.front().title_id;
  const auto apply_actions = [this, actions = std::move(actions)](CatalogStore::Draft& draft) {
    for (const PolicyAction& action : actions) ApplyAction(context_, action, draft);
  };
  UpdateTitle(title_id, apply_actions, std::move(done));
}

void ReplicaPlanner::RecordMove(const CopyMove& move, Completion<> done) {
  UpdateTitle(move.title_id, std::bind_front(ApplyMove, std::cref(context_), move), std::move(done));
}

}  // namespace stripecast
