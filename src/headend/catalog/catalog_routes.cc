#include "headend/catalog/catalog_routes.h"

#include <bit>
#include <ranges>

#include "headend/catalog/catalog_damage.h"
#include "headend/catalog/title_details.h"
#include "headend/catalog/title_listing.h"
#include "headend/placement/move_planner.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"
#include "protocol/proto_json.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr Duration kLateReportTimeout = 3s;
constexpr Duration kLateReportPollInterval = 50ms;

Result<proto::TitleLocation> LocateTitle(const CatalogContext& context, const ApiCall& call) {
  const std::string name = call.GetParameter("name");
  if (const auto valid = ValidateTitleName(name); !valid) return ForwardError(valid);
  const auto found = context.store.LookUpTitle(name);
  if (!found) return ForwardError(found);
  const proto::TitleRecord& title = **found;
  const auto is_in_restored_group = [&context](const proto::ReplicaRecord& replica) {
    const GroupView* group = context.cluster.FindGroup(replica.info().group());
    return IsPublished(replica) && group != nullptr && context.IsRestored(*group);
  };
  if (std::ranges::none_of(title.replicas(), is_in_restored_group)) {
    if (const auto complete = context.CheckComplete(); !complete) return ForwardError(complete);
  }
  const Result<> current =
      call.GetParameter("cached") == "true" ? Result<>() : context.store.CheckTitleIsCurrent(title);
  if (!current) return ForwardError(current);
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  if (call.GetParameter("replicas") != "false") return context.LocateVersion(title, version);
  proto::TitleLocation location;
  *location.mutable_title() = version;
  return location;
}

Result<Json> HandleLocate(const CatalogContext& context, const ApiCall& call) {
  const Result<proto::TitleLocation> location = LocateTitle(context, call);
  if (!location) return ForwardError(location);
  return ConvertMessageToJson(*location);
}

Result<Json> HandleSummary(const CatalogContext& context, const ApiCall& /*call*/) {
  return ConvertMessageToJson(SummarizeCatalog(context));
}

Result<Json> HandleRestore(const CatalogContext& context, const ApiCall& /*call*/) {
  if (const auto known = context.store.CheckAllTitlesAreKnown(); !known) return ForwardError(known);
  proto::RestoreReport report;
  report.set_restored_title_count(context.store.index().totals().title_count);
  for (const auto& [name, entry] : context.store.index().entries()) {
    if (entry.title.current_version() != 0 && name == FormatId(TitleId{entry.title.title_id()})) {
      report.add_renamed_titles(name);
    }
  }
  return ConvertMessageToJson(report);
}

}  // namespace

CatalogRoutes::CatalogRoutes(const CatalogContext& context, RollbackDetector& detector, CommandOrder& commands)
    : context_(context), detector_(detector) {
  JsonApi& api = context.headend.api;
  const std::vector<QueryParameter> listing_parameters = {QueryParameter::MakePossiblyEmpty("after"),
                                                          QueryParameter::MakePossiblyEmpty("search"),
                                                          "limit",
                                                          "order",
                                                          QueryParameter::MakeBoolean("damaged"),
                                                          QueryParameter::MakeBoolean("prepared"),
                                                          QueryParameter::MakeBoolean("brief"),
                                                          QueryParameter::MakeBoolean("available")};
  const std::vector<QueryParameter> lookup_parameters = {QueryParameter::MakeBoolean("confirmed"),
                                                         QueryParameter::MakeBoolean("cached"),
                                                         QueryParameter::MakeBoolean("replicas")};
  api.AddRoute("GET", {"/v1/titles", {}, listing_parameters}, Role::kAny, [this](const ApiCall& call) {
    const bool is_damaged_only = call.GetParameter("damaged") == "true";
    MakeReadRoute(ListTitles, is_damaged_only ? Requirement::kNodeReports : Requirement::kAllGroups)(call);
  });
  api.AddRoute("GET", {"/v1/titles/{name}", {}, lookup_parameters}, Role::kAny, [this](const ApiCall& call) {
    if (call.GetParameter("cached") == "true") {
      if (auto location = HandleLocate(context_, call)) return call.Reply(std::move(*location));
    }
    const bool is_confirmed = call.GetParameter("confirmed") == "true";
    MakeReadRoute(HandleLocate, is_confirmed ? Requirement::kWitnessQuorum : Requirement::kReachableGroups)(call);
  });
  for (const auto& [path, detail_kind] : {std::pair("/v1/titles/{name}/chapters", proto::TrackInfo::CHAPTERS),
                                          std::pair("/v1/titles/{name}/poster", proto::TrackInfo::POSTER),
                                          std::pair("/v1/titles/{name}/metadata", proto::TrackInfo::METADATA)}) {
    api.AddRoute("GET", path, Role::kAny,
                 [this, kind = detail_kind](const ApiCall& call) { calls_.AddTask(AnswerDetailCall(call, kind)); });
  }
  api.AddRoute("GET", "/v1/catalog", Role::kAny, MakeReadRoute(HandleSummary, Requirement::kNodeReports));
  api.AddRoute("POST", "/v1/catalog/restore", Role::kAdmin, MakeReadRoute(HandleRestore, Requirement::kWitnessQuorum));
  api.AddRoute("POST", {"/v1/catalog/rebalance", {}, {kCommandParameter}}, Role::kAdmin,
               [this, &commands](const ApiCall& call) {
                 commands.RunCommand(call, [this](const ApiCall& numbered, uint64_t command) {
                   calls_.AddTask(StartRebalance(numbered, command));
                 });
               });
}

Task<> CatalogRoutes::StartRebalance(ApiCall call, uint64_t command) {
  const CatalogStore::StateEdit start_rebalance = [this, command](CatalogStore::StateDraft& draft) {
    proto::CatalogStamp& stamp = *draft.state.mutable_stamp();
    const StampKey key{proto::StampEntry::REBALANCE_REQUEST};
    // Otherwise, a rebalance has started since the client took its number.
    if (command > GetStampEntry(stamp, key).command()) SetRebalancing(stamp, true);
    MergeStampEntry(stamp, MakeStampEntry(key, command));
    return context_.CheckComplete();
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, start_rebalance);
  // The nodes' stamps keep the request through a loss of etcd.
  if (result) result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  if (result) result = detector_.CheckQuorum();
  result ? call.Reply(Json::object()) : call.Fail(ForwardError(result));
  co_return {};
}

// After a start or a pause of this process, the view counts the nodes that have yet to report as unreachable.
Task<> CatalogRoutes::AwaitLateReports() {
  const auto list_late_groups = [this](RollbackDetector::AcceptingSlots answering_slots) {
    std::set<GroupIndex> groups;
    for (const auto& [index, group] : context_.cluster.GetGroups()) {
      if (!group.IsReadable() && (group.unreachable_slots & answering_slots[index]) != 0) {
        groups.insert(index);
      }
    }
    return groups;
  };
  RollbackDetector::AcceptingSlots all_slots;
  for (const GroupIndex index : context_.cluster.GetGroups() | std::views::keys) all_slots[index] = ~SlotMask{0};
  const std::set<GroupIndex> groups = list_late_groups(all_slots);
  if (groups.empty()) co_return {};
  const auto answering_slots = co_await detector_.ExchangeStamp(groups, /*includes_spares=*/false);
  if (!answering_slots) co_return ForwardError(answering_slots);
  // If they stay unreachable, it is their group's owner that cannot reach them.
  const TimePoint deadline = context_.loop.Now() + kLateReportTimeout;
  while (!list_late_groups(*answering_slots).empty() && context_.loop.Now() < deadline) {
    co_await SleepFor(context_.loop, kLateReportPollInterval);
  }
  co_return context_.CheckComplete();
}

std::function<void(const ApiCall&)> CatalogRoutes::MakeReadRoute(Handler handler, Requirement requirement) {
  return [=, this](const ApiCall& call) { calls_.AddTask(AnswerCall(call, handler, requirement)); };
}

Task<> CatalogRoutes::PrepareCall(ApiCall call, Requirement requirement) {
  Result<> prepared = co_await PrepareRead(requirement);
  // A lookup of a known title needs no majority, and must not wait for nodes that do not answer.
  const proto::TitleRecord* title = context_.store.FindByName(call.GetParameter("name"));
  if (prepared && title == nullptr && context_.CheckComplete() && !context_.store.CheckAllTitlesAreKnown()) {
    prepared = co_await detector_.CompareWithMajority();
  }
  co_return prepared;
}

Task<> CatalogRoutes::AnswerDetailCall(ApiCall call, proto::TrackInfo::Kind kind) {
  Result<> result = co_await PrepareCall(call, Requirement::kReachableGroups);
  const Result<proto::TitleLocation> title = result ? LocateTitle(context_, call) : ForwardError(result);
  if (title) result = co_await ReplyWithTitleDetail(context_, call, *title, kind);
  if (!title)
    call.Fail(ForwardError(title));
  else if (!result)
    call.Fail(ForwardError(result));
  co_return {};
}

Task<> CatalogRoutes::AnswerCall(ApiCall call, Handler handler, Requirement requirement) {
  const Result<> prepared = co_await PrepareCall(call, requirement);
  Result<Json> response = prepared ? handler(context_, call) : ForwardError(prepared);
  response ? call.Reply(std::move(*response)) : call.Fail(ForwardError(response));
  co_return {};
}

Task<> CatalogRoutes::PrepareRead(Requirement requirement) {
  if (requirement == Requirement::kWitnessQuorum) co_return co_await detector_.ConfirmLatestState();
  const auto check_groups = [this, requirement] {
    const auto groups = context_.cluster.GetGroups() | std::views::values;
    const auto is_restored = std::bind_front(&CatalogContext::IsRestored, &context_);
    const auto is_due = [&](const GroupView& group) {
      return !is_restored(group) && group.CanTolerate(group.unreachable_slots);
    };
    const bool is_sufficient = requirement == Requirement::kReachableGroups &&
                               std::ranges::any_of(groups, is_restored) && std::ranges::none_of(groups, is_due);
    return is_sufficient ? Result<>() : context_.CheckComplete();
  };
  Result<> result = co_await CallAsync(&CatalogStore::Refresh, context_.store);
  // A head-end that has just started or woken has yet to compare the catalog with the nodes.
  if (result && (!check_groups() || detector_.HasUncheckedGap())) {
    result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  }
  if (result) result = check_groups();
  if (result && requirement == Requirement::kNodeReports) result = co_await AwaitLateReports();
  co_return result;
}

proto::CatalogSummary SummarizeCatalog(const CatalogContext& context) {
  const CatalogIndex& index = context.store.index();
  proto::CatalogSummary summary;
  summary.set_title_count(index.totals().title_count);
  const std::set<const proto::TitleRecord*> damaged_titles = FindDamagedTitles(context);
  summary.set_damaged_title_count(damaged_titles.size());
  summary.set_unavailable_title_count(std::ranges::count_if(damaged_titles, [](const proto::TitleRecord* title) {
    return !IsTitleDamaged(*title, std::not_fn(&proto::ReplicaRecord::is_damaged));
  }));
  summary.set_title_bytes(index.totals().data_bytes);
  summary.set_is_rebalancing(IsRebalancing(context.store.state().stamp()));
  MovePlan plan = PlanMoves(GetGroupSpaces(context.cluster.GetGroups(), index), index, /*is_rebalancing=*/false,
                            context.loop.GetWallTime());
  for (const auto& [group_index, group] : context.cluster.GetGroups()) {
    const GroupContents& contents = index.GetGroupContents(group_index);
    proto::GroupStorage& storage = *summary.add_groups();
    storage.set_group(group_index);
    storage.set_replica_count(contents.replicas.size());
    storage.set_stored_bytes(contents.stored_bytes);
    storage.set_is_draining(group.config.is_draining());
    if (plan.is_complete && plan.moves.empty()) storage.set_drain_obstacle(plan.drain_obstacles[group_index]);
    for (int slot = 0; slot < group.config.slots_size(); ++slot) {
      if (HasSlot(group.unreachable_slots | group.suspected_slots, slot)) {
        storage.add_down_nodes(group.config.slots(slot).node_name());
      }
    }
    summary.set_stored_bytes(summary.stored_bytes() + contents.stored_bytes);
  }
  return summary;
}

}  // namespace stripecast
