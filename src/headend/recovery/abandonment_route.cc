#include "headend/recovery/abandonment_route.h"

#include <absl/strings/numbers.h>

#include <bit>
#include <ranges>

#include "headend/catalog/group_directory.h"
#include "io/loop_tasks.h"
#include "protocol/group_config.h"
#include "protocol/group_probe.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRelayTimeout = kGroupHealthTimeout + 500ms;
constexpr Duration kProbeTimeout = kRelayTimeout + 1s;
// After a longer pause of this process, the group may have returned.
constexpr Duration kMaxProbeAge = 6s;
constexpr Duration kRemovalTimeout = 1s;
constexpr Duration kRemovalPollInterval = 20ms;
constexpr const char* kReadableSlotsField = "readable_slots";

}  // namespace

AbandonmentRoute::AbandonmentRoute(const CatalogContext& context, ClusterController& controller,
                                   RollbackDetector& detector)
    : context_(context), controller_(controller), detector_(detector) {
  context.headend.api.AddRoute("POST", {"/v1/groups/{group}/abandon", {kReadableSlotsField}, {kCommandParameter}},
                               Role::kAdmin, [this](const ApiCall& call) {
                                 controller_.commands().RunCommand(
                                     call, [this](const ApiCall& numbered, uint64_t command) {
                                       calls_.AddTask(AnswerAbandonment(numbered, command));
                                     });
                               });
  context.headend.rpc_server.AddMethod<proto::ProbeGroupRequest>(
      Role::kServer, [this](const auto& request, RpcResponder responder) {
        calls_.AddTask(RespondWithResult(std::move(responder), ProbeGroup(request.group())));
      });
}

Task<> AbandonmentRoute::AnswerAbandonment(ApiCall call, uint64_t command) {
  const Result<GroupIndex> index = co_await AbandonGroup(call, command);
  if (!index) {
    call.Fail(ForwardError(index));
    co_return {};
  }
  Json response{{"message", fmt::format("group {} is abandoned", *index)}};
  const proto::GroupEntry* entry = FindGroupEntry(context_.store.state().stamp(), *index);
  if (entry != nullptr && entry->has_file_retention()) {
    response["warning"] =
        "its unreachable nodes may still have its titles; one that returns with files stays orphaned until you empty "
        "its data_directory, and `stripecast export --orphaned` reads them";
  }
  call.Reply(std::move(response));
  co_return {};
}

Task<GroupIndex> AbandonmentRoute::AbandonGroup(ApiCall call, uint64_t command) {
  const std::string index_text = call.GetParameter("group");
  const auto readable_slots = call.GetField<uint32_t>(kReadableSlotsField, 0);
  if (!readable_slots) co_return ForwardError(readable_slots);
  Result<> result = co_await CallAsync(&ClusterController::AwaitCurrentState, controller_);
  if (result) result = co_await CallAsync(&CatalogStore::Refresh, context_.store);
  if (!result) co_return ForwardError(result);
  controller_.view().RefreshView();
  GroupIndex index = 0;
  const bool is_number = absl::SimpleAtoi(index_text, &index);
  const proto::GroupEntry* entry = FindGroupEntry(context_.store.state().stamp(), index);
  const GroupView* group = context_.cluster.FindGroup(index);
  const bool may_be_registering = context_.loop.Now() - context_.store.load_time() < kRegistrationWindow;
  if (!is_number || (entry == nullptr && group == nullptr && !may_be_registering)) {
    co_return MakeError(ErrorCode::kNotFound, "there is no group \"{}\"", index_text);
  }
  if (entry == nullptr || !entry->is_removed()) {
    const uint64_t group_id = entry != nullptr ? entry->group_id() : group != nullptr ? group->config.group_id() : 0;
    const TimePoint probe_time = context_.loop.Now();
    const uint64_t epoch = context_.store.state().stamp().epoch();
    const Result<SlotMask> live_slots = co_await CheckGroupIsLost(index, *readable_slots);
    if (!live_slots) co_return ForwardError(live_slots);
    if (may_be_registering) {
      co_return MakeError(ErrorCode::kUnavailable, "the nodes of group {} may still be registering; retry", index);
    }
    const CatalogStore::StateEdit abandon =
        [this, index, group_id, command, probe_time, epoch,
         file_retention = PlanFileRetention(index, *live_slots)](CatalogStore::StateDraft& draft) -> Result<> {
      if (context_.loop.Now() - probe_time > kMaxProbeAge) {
        return MakeError(ErrorCode::kUnavailable, "the probe of group {} is outdated; retry", index);
      }
      MarkRemoved(draft.state, index, group_id, command, /*is_abandoned=*/true, file_retention);
      return context_.store.CheckEpoch(epoch);
    };
    result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, abandon);
    if (!result) co_return ForwardError(result);
  }
  // Every node that answers stores the removal. Another lost group must not prevent this one's abandonment.
  const auto indexes = context_.cluster.GetGroups() | std::views::keys;
  const std::set<GroupIndex> groups(indexes.begin(), indexes.end());
  const auto stored = co_await detector_.ExchangeStamp(groups, /*includes_spares=*/true);
  if (!stored) co_return ForwardError(stored);
  // Requests fail for as long as they wait for the group. Only another lost group delays its removal this long.
  const TimePoint deadline = context_.loop.Now() + kRemovalTimeout;
  while (context_.cluster.FindGroup(index) != nullptr && context_.loop.Now() < deadline) {
    co_await SleepFor(context_.loop, kRemovalPollInterval);
  }
  co_return index;
}

std::optional<proto::FileRetention> AbandonmentRoute::PlanFileRetention(GroupIndex index, SlotMask live_slots) const {
  const GroupView* group = context_.cluster.FindGroup(index);
  ErasureScheme scheme = group != nullptr ? GetErasureScheme(group->config) : ErasureScheme();
  proto::FileRetention retention;
  const ClusterState& state = controller_.state();
  for (const NodeId id : state.nodes | std::views::keys) {
    const proto::NodeReport* report = state.FindReport(id, context_.loop.Now());
    if (report != nullptr && !report->is_spare() && report->group() == index) {
      retention.add_exempt_node_ids(report->node_id());
      if (group == nullptr && report->has_config()) scheme = GetErasureScheme(report->config());
    }
  }
  // The other slots may have every title if the group can do without the live ones.
  return scheme.CanTolerate(live_slots) ? std::optional(retention) : std::nullopt;
}

Task<SlotMask> AbandonmentRoute::CheckGroupIsLost(GroupIndex index, SlotMask readable_slots) {
  const bool had_view = context_.cluster.FindGroup(index) != nullptr;
  proto::ProbeGroupRequest request;
  request.set_group(index);
  std::vector<Task<proto::GroupProbe>> probes;
  for (const proto::HeadendRecord& headend : context_.cluster.GetLiveHeadends()) {
    probes.push_back(
        CallRpc<proto::GroupProbe>(context_.headend.rpc_client, headend.rpc_address(), request, kProbeTimeout));
  }
  SlotMask live_slots = 0;
  SlotMask connected_slots = 0;
  SlotMask empty_slots = ~SlotMask{0};
  bool is_reported_readable = false;
  bool awaits_registration = false;
  Result<> probed;
  for (const Task<proto::GroupProbe>& call : probes) {
    const auto probe = co_await call;
    if (probe) {
      live_slots |= probe->answering_slots();
      connected_slots |= probe->connected_slots();
      empty_slots &= probe->empty_slots();
      is_reported_readable |= probe->is_reported_readable();
      awaits_registration |= probe->awaits_registration();
    } else {
      empty_slots = 0;
      probed = ForwardError(probe);
    }
  }
  const GroupView* group = context_.cluster.FindGroup(index);
  if (had_view != (group != nullptr))
    co_return MakeError(ErrorCode::kUnavailable, "group {} is changing; retry", index);
  if (had_view && GetErasureScheme(group->config).IsReadableFrom(std::popcount(live_slots & ~empty_slots))) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "cannot abandon group {}: its titles are readable; drain and remove it instead", index);
  }
  if (!probed) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "cannot abandon group {}: a running head-end, which may reach its nodes, does not answer: {}",
                        index, probed.error().message);
  }
  if (is_reported_readable || (readable_slots & ~live_slots) != 0) {
    co_return MakeError(is_reported_readable ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
                        "cannot abandon group {}: the head-ends cannot reach all of its nodes, but those run and reach "
                        "the others; repair the network",
                        index);
  }
  if (awaits_registration && live_slots == 0) {
    co_return MakeError(ErrorCode::kUnavailable, "the nodes of group {} have only just stopped answering; retry",
                        index);
  }
  if (!had_view) co_return live_slots;
  // A node with a failed disk sends heartbeats too, but a majority suspects it.
  const SlotMask running_slots = live_slots | (connected_slots & ~group->suspected_slots);
  if (GetErasureScheme(group->config).IsReadableFrom(std::popcount(running_slots & ~empty_slots)) ||
      (std::popcount(live_slots) >= GetMajority(group->config.slots_size()) &&
       group->CanTolerate(group->suspected_slots | empty_slots))) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "cannot abandon group {}: the head-ends reach only {} of its nodes, but those reach the others",
                        index, std::popcount(live_slots));
  }
  co_return live_slots;
}

Task<proto::GroupProbe> AbandonmentRoute::ProbeGroup(GroupIndex index) {
  const Task<SlotMask> relayed_probe = ProbeThroughOtherNodes(index);
  const std::set<GroupIndex> groups{index};
  auto accepting_slots = co_await detector_.ExchangeStamp(groups, /*includes_spares=*/false);
  if (!accepting_slots) co_return ForwardError(accepting_slots);
  proto::GroupProbe probe;
  probe.set_answering_slots((*accepting_slots)[index]);
  const Result<SlotMask> readable_slots = co_await relayed_probe;
  probe.set_is_reported_readable((*readable_slots & ~probe.answering_slots()) != 0);
  if (const GroupView* group = context_.cluster.FindGroup(index)) {
    for (const proto::NodeReport* report : controller_.state().GetGroupReports(group->config, context_.loop.Now())) {
      probe.set_connected_slots(probe.connected_slots() | report->connected_slots());
    }
    const auto is_running = [this](const proto::FormerHolder& former) {
      return controller_.state().FindReport(NodeId{former.node_id()}, context_.loop.Now()) != nullptr;
    };
    for (int slot = 0; slot < group->config.slots_size(); ++slot) {
      const proto::SlotAssignment& assignment = group->config.slots(slot);
      const proto::NodeReport* report =
          controller_.state().FindReport(NodeId{assignment.node_id()}, context_.loop.Now());
      const bool lacks_data =
          report != nullptr &&
          (report->has_unreadable_disk() || (assignment.needs_rebuild() && HasSlot(group->unrebuilt_slots, slot)));
      if (lacks_data && std::ranges::none_of(assignment.former_holders(), is_running)) {
        probe.set_empty_slots(probe.empty_slots() | GetSlotBit(slot));
      }
    }
  }
  AddIndirectEvidence(index, probe);
  co_return probe;
}

Task<SlotMask> AbandonmentRoute::ProbeThroughOtherNodes(GroupIndex index) {
  proto::RelayGroupProbe request;
  proto::GroupConfig& config = *request.mutable_config();
  if (const GroupView* group = context_.cluster.FindGroup(index)) {
    config = group->config;
    for (int slot = 0; slot < config.slots_size(); ++slot) {
      config.mutable_slots(slot)->set_internal_address(group->slots[slot].properties.internal_address());
    }
  } else if (const proto::GroupEntry* entry = FindGroupEntry(context_.store.state().stamp(), index)) {
    config.set_group(index);
    for (const std::string& address : entry->probe_addresses()) config.add_slots()->set_internal_address(address);
  }
  if (config.slots().empty()) co_return 0;
  const ClusterState& state = controller_.state();
  std::vector<Task<proto::ReadableSlots>> calls;
  for (const auto& record : state.records.nodes | std::views::values) {
    const proto::NodeProperties& node = record.value.properties();
    const NodeId id{node.node_id()};
    if (FindSlot(config, id) || state.FindReport(id, context_.loop.Now()) == nullptr) continue;
    calls.push_back(
        CallRpc<proto::ReadableSlots>(context_.headend.rpc_client, node.internal_address(), request, kRelayTimeout));
  }
  SlotMask readable_slots = 0;
  for (const Task<proto::ReadableSlots>& call : calls) {
    const auto readable = co_await call;
    if (readable) readable_slots |= readable->slots();
  }
  co_return readable_slots;
}

void AbandonmentRoute::AddIndirectEvidence(GroupIndex index, proto::GroupProbe& probe) const {
  const ClusterState& state = controller_.state();
  const auto is_recent = [now = context_.loop.Now()](TimePoint time) { return now - time < kMaxRegistrationDelay; };
  const auto report_time = state.readable_report_times.find(index);
  if (report_time != state.readable_report_times.end() && is_recent(report_time->second)) {
    probe.set_is_reported_readable(true);
  }
  for (const NodeObservation& node : state.nodes | std::views::values) {
    const proto::NodeReport& report = node.report;
    if (report.is_spare() || report.group() != index || report.has_failed_disk() || !node.direct_receive_time ||
        !is_recent(*node.direct_receive_time)) {
      continue;
    }
    const GroupView* group = context_.cluster.FindGroup(index);
    const ErasureScheme scheme = GetErasureScheme(group != nullptr ? group->config : report.config());
    if (!scheme.IsValid() || !scheme.IsReadableFrom(std::popcount(report.connected_slots()) + 1)) continue;
    if (group == nullptr) probe.set_is_reported_readable(true);
    if (group != nullptr && probe.answering_slots() == 0) probe.set_awaits_registration(true);
  }
}

}  // namespace stripecast
