#include "headend/placement/replica_planner.h"

#include <spdlog/spdlog.h>

#include "headend/placement/policy/load_forecast.h"
#include "metadata/group_fence.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {
namespace {

constexpr Duration kMinRoundInterval = 500ms;
// Keeps planning below a few percent of the event loop's time.
constexpr Duration kIntervalPerRendition = 200us;
// Covers a drain that another head-end cancelled just before the request.
constexpr Duration kMinBalancedDuration = 2s;
constexpr Duration kDemandTimeout = 1s;
constexpr size_t kScannedTitlesPerRound = 2000;

using Kind = PolicyAction::Kind;

void ChangeReplica(const CatalogContext& context, const PolicyAction& action, const proto::TitleRecord& title,
                   proto::ReplicaRecord& replica) {
  const uint32_t level = replica.info().mirror_level();
  if (action.kind == Kind::kAddLayers) {
    replica.set_target_mirror_level(std::max(replica.target_mirror_level(), action.mirror_level));
  } else if (action.kind == Kind::kDropLayers && action.mirror_level < level) {
    replica.set_retained_mirror_level(std::max(replica.retained_mirror_level(), level));
    replica.mutable_info()->set_mirror_level(action.mirror_level);
  } else if (action.kind == Kind::kRetire &&
             std::ranges::any_of(ListServingReplicas(title, action.rendition),
                                 [&](const auto* other) { return other != &replica && context.IsIntact(*other); })) {
    replica.set_state(proto::REPLICA_STATE_RETIRING);
  }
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

ReplicaPlanner::ReplicaPlanner(const CatalogContext& context, ViewerXor viewer_xor)
    : context_(context),
      cost_model_{viewer_xor, viewer_xor != ViewerXor::kNone && context.options.mirrors != "off"},
      timer_(context.loop.CreateTimer([this] { StartRound(); })) {
  timer_->StartAfter(kMinRoundInterval);
}

void ReplicaPlanner::FetchPreparationStatus(TitleId title_id, Completion<PreparationStatus> done) {
  CollectDemand([this, title_id, done = std::move(done)](const proto::DemandReport& report) mutable {
    for (const auto& [index, group] : context_.cluster.GetGroups()) {
      if (group.IsReadable() && std::ranges::count(report.groups(), index, &proto::GroupDemand::group) == 0) {
        return done(MakeError(ErrorCode::kUnavailable, "the owner of group {} has not reported its load", index));
      }
    }
    SnapshotBuilder builder = StartSnapshot(report);
    const proto::TitleRecord* title = context_.store.FindById(title_id);
    if (title != nullptr && title->current_version() != 0 && title->prepared_viewer_count() == 0) {
      builder.AddPreparation(*title);
    }
    done(GetPreparationStatus(GetSettings(), builder.TakeSnapshot(), title_id));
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
  CollectDemand(std::bind_front(&ReplicaPlanner::RunRound, this));
}

void ReplicaPlanner::CollectDemand(Callback<const proto::DemandReport&> done) {
  std::set<std::string> owner_addresses;
  for (const auto& [index, group] : context_.cluster.GetGroups())
    owner_addresses.insert(group.config.owner().rpc_address());
  const auto report = std::make_shared<proto::DemandReport>();
  if (owner_addresses.empty()) return done(*report);
  const auto on_reply =
      JoinCompletions(owner_addresses.size(),
                      lifetime_.Bind([report, done = std::move(done)](const Result<>&) mutable { done(*report); }));
  for (const std::string& address : owner_addresses) {
    context_.headend.rpc_client.Call<proto::DemandReport>(address, proto::GetDemandRequest(), kDemandTimeout,
                                                          [report, on_reply](const Result<proto::DemandReport>& reply) {
                                                            if (reply) report->MergeFrom(*reply);
                                                            on_reply({});
                                                          });
  }
}

void ReplicaPlanner::RunRound(const proto::DemandReport& report) {
  const TimePoint now = context_.loop.Now();
  if (!history_) history_.emplace(now, context_.options.reclaim_delay);
  DemandSnapshot snapshot = BuildSnapshot(report);
  history_->UpdateSnapshot(now, snapshot);
  const std::vector<PolicyAction> actions = PlanForDemand(GetSettings(), snapshot);
  history_->RecordActions(now, actions);
  if (!actions.empty()) LogActions(snapshot, actions);

  const CatalogIndex& index = context_.store.index();
  const bool is_rebalancing = IsRebalancing(context_.store.state().stamp());
  const MovePlan move_plan =
      PlanMoves(GetGroupSpaces(context_.cluster.GetGroups(), index), index, is_rebalancing, context_.loop.GetWallTime(),
                GetRebalanceGeneration(context_.store.state().stamp()));

  const Duration interval = std::max(kMinRoundInterval, kIntervalPerRendition * std::ssize(snapshot.renditions));
  const auto on_recorded =
      JoinCompletions(actions.size() + move_plan.moves.size() + 1,
                      lifetime_.Bind([this, interval](const Result<>&) { timer_->StartAfter(interval); }));
  for (const PolicyAction& action : actions) RecordAction(action, {}, on_recorded);
  for (const ReplicaMove& move : move_plan.moves) RecordMove(move, on_recorded);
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
  SnapshotBuilder builder(context_.cluster.GetGroups(), index, cost_model_);
  for (const auto& demand : report.groups()) builder.AddDemand(demand);
  for (const std::string& name : index.prepared_names()) builder.AddPreparation(*index.FindByExactName(name));
  return builder;
}

DemandSnapshot ReplicaPlanner::BuildSnapshot(const proto::DemandReport& report) {
  const CatalogIndex& index = context_.store.index();
  SnapshotBuilder builder = StartSnapshot(report);
  auto entry = index.entries().lower_bound(scan_cursor_);
  for (size_t i = 0; i < kScannedTitlesPerRound && entry != index.entries().end(); ++i, ++entry) {
    builder.AddTitle(entry->second.title);
  }
  scan_cursor_ = entry == index.entries().end() ? "" : entry->first;
  return builder.TakeSnapshot();
}

void ReplicaPlanner::RecordAction(const PolicyAction& action, ReplicaId replaced_replica, Completion<> done) {
  const proto::TitleRecord& planned_title = *context_.store.FindById(action.title_id);
  const auto edit = [this, action, replaced_replica,
                     version = planned_title.current_version()](CatalogStore::Draft& draft) -> Result<> {
    proto::TitleRecord& title = draft.title;
    const GroupView* group = context_.cluster.FindGroup(action.group);
    if (group == nullptr || !context_.IsRestored(*group) || title.current_version() != version) return {};
    if (const proto::ReplicaRecord* replica = FindActiveReplica(title, action.rendition, action.group)) {
      if (IsServing(*replica))
        ChangeReplica(context_, action, title, *FindMutableReplica(title, GetReplicaId(*replica)));
    } else if (action.kind == Kind::kCopy && !group->config.is_draining()) {
      draft.conditions.push_back(MakeDrainCondition(group->config));
      auto& copy = AddReplica(title, ReplicaId{context_.loop.GenerateRandom()}, action.rendition, group->config);
      copy.set_version(version);
      copy.set_target_mirror_level(action.mirror_level);
      copy.mutable_write()->set_replaced_replica_id(std::to_underlying(replaced_replica));
      if (IsMove(copy)) return {};
      for (const uint32_t lower : ListLowerRenditions(title, action.rendition)) {
        if (FindActiveReplica(title, lower, action.group) != nullptr) continue;
        AddReplica(title, ReplicaId{context_.loop.GenerateRandom()}, lower, group->config).set_version(version);
      }
    }
    return {};
  };
  context_.store.UpdateTitle(planned_title.name(), edit, std::move(done));
}

void ReplicaPlanner::RecordMove(const ReplicaMove& move, Completion<> done) {
  const proto::TitleRecord& title = *context_.store.FindByReplica(move.replica);
  const proto::ReplicaRecord& replica = *FindReplica(title, move.replica);
  if (move.target && !context_.IsIntact(replica)) return done({});
  RecordAction({move.target ? Kind::kCopy : Kind::kRetire, TitleId{title.title_id()}, replica.info().rendition(),
                move.target.value_or(replica.info().group()), move.mirror_level},
               move.replica, std::move(done));
}

}  // namespace stripecast
