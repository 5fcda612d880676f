#include "headend/cluster/cluster_routes.h"

#include <absl/strings/numbers.h>

#include "base/checksum.h"
#include "headend/cluster/cluster_status.h"
#include "headend/cluster/node_registry.h"
#include "headend/cluster/operator_requests.h"

namespace stripecast {
namespace {

constexpr Duration kMaxMaintenanceDuration = 7 * 24h;

Completion<> MakeCommitResponder(const ApiCall& call, const std::string& message) {
  return [call, message](const Result<>& committed) {
    if (!committed) return call.Fail(MakeCommitError(committed.error()));
    call.Reply({{"message", message}});
  };
}

// Returns the group and the index of the slot that `command` was the last to change.
std::optional<std::pair<const proto::GroupConfig*, int>> FindCommandSlot(const ClusterState& state, uint64_t command) {
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) {
    const auto slot = std::ranges::find(config->slots(), command, &proto::SlotAssignment::command);
    if (command != 0 && slot != config->slots().end()) return std::pair(config, slot - config->slots().begin());
  }
  return std::nullopt;
}

}  // namespace

ClusterRoutes::ClusterRoutes(HeadendContext context, ClusterController& controller, ErasureScheme default_scheme)
    : context_(context),
      loop_(context.runtime.loop),
      controller_(controller),
      default_scheme_(default_scheme),
      group_former_(context, controller) {
  AddRoute("GET", {"/v1/status", {}, {QueryParameter::MakeBoolean("current")}}, [this](const ApiCall& call) {
    if (call.GetParameter("current") != "true") return ReplyWithStatus(call);
    RunWithCurrentState(call, [this, call] {
      const Result<> is_current = controller_.state().CheckGroupsAreCurrent(loop_.Now());
      is_current ? ReplyWithStatus(call) : call.Fail(ForwardError(is_current));
    });
  });
  AddCommandRoute("POST", {"/v1/groups", {"count", "group_size", "parity_count"}},
                  std::bind_front(&ClusterRoutes::FormGroups, this));
  AddCommandRoute("DELETE", "/v1/nodes/{name}", std::bind_front(&ClusterRoutes::RetireNode, this));
  AddRoute("DELETE", "/v1/headends/{name}", std::bind_front(&ClusterRoutes::RetireHeadend, this));

  AddDrainRoute("PUT", /*is_draining=*/true);
  AddDrainRoute("DELETE", /*is_draining=*/false);
  AddCommandRoute("DELETE", "/v1/groups/{group}", [this](const ApiCall& call, uint64_t command) {
    RunWithCurrentState(call, [this, call, command] { RemoveGroup(call, command); });
  });

  AddSlotRoute("PUT", {"/v1/nodes/{name}/maintenance", {"duration_s"}}, GroupCommand::Kind::kMaintenance,
               [this](const ApiCall& call, const GroupView& group, int slot) -> Result<GroupChange> {
                 const auto duration_s = call.GetField<double>("duration_s");
                 if (!duration_s) return ForwardError(duration_s);
                 if (*duration_s < 1 || *duration_s > ToSeconds(kMaxMaintenanceDuration)) {
                   return MakeError(ErrorCode::kInvalidArgument, "duration_s is {}, but must be from 1 to {}",
                                    *duration_s, ToSeconds(kMaxMaintenanceDuration));
                 }
                 return PlanMaintenance(group, slot, loop_.GetWallTime(), FromSeconds(*duration_s));
               });
  AddSlotRoute("DELETE", "/v1/nodes/{name}/maintenance", GroupCommand::Kind::kMaintenance,
               [this](const ApiCall&, const GroupView& group, int slot) {
                 return PlanMaintenance(group, slot, loop_.GetWallTime(), 0s);
               });
  AddSlotRoute("POST", {"/v1/nodes/{name}/replace", {"force"}}, GroupCommand::Kind::kReplacement,
               [this](const ApiCall& call, const GroupView& group, int slot) -> Result<GroupChange> {
                 const auto is_forced = call.GetField<bool>("force", false);
                 if (!is_forced) return ForwardError(is_forced);
                 return PlanReplacement(controller_.state(), group, slot, loop_.Now(), *is_forced);
               });
}

void ClusterRoutes::AddRoute(const std::string& method, const ApiEndpoint& endpoint,
                             std::function<void(const ApiCall&)> handler) {
  context_.api.AddRoute(method, endpoint, Role::kAdmin, [this, handler = std::move(handler)](const ApiCall& call) {
    if (!controller_.view().IsLoaded()) {
      return call.Fail(MakeError(ErrorCode::kUnavailable, "the head-end has not reached etcd since its start"));
    }
    controller_.view().RefreshView();
    handler(call);
  });
}

void ClusterRoutes::RunWithCurrentState(const ApiCall& call, Callback<> handler) {
  controller_.AwaitCurrentState([this, call, handler = std::move(handler)](const Result<>& read) mutable {
    if (!read) return call.Fail(ForwardError(read));
    controller_.view().RefreshView();
    handler();
  });
}

void ClusterRoutes::FailLookup(const ApiCall& call, std::function<bool()> is_found, std::string message) {
  RunWithCurrentState(call, [this, call, is_found = std::move(is_found), message = std::move(message)] {
    if (is_found()) return call.Fail(MakeError(ErrorCode::kUnavailable, "the cluster has just changed; retry"));
    const Result<> is_current = controller_.state().CheckGroupsAreCurrent(loop_.Now());
    call.Fail(is_current ? MakeError(ErrorCode::kNotFound, "{}", message) : ForwardError(is_current));
  });
}

void ClusterRoutes::AddCommandRoute(const std::string& method, ApiEndpoint endpoint, CommandOrder::Handler handler) {
  endpoint.query_parameters.emplace_back(kCommandParameter);
  AddRoute(method, endpoint, [this, handler = std::move(handler)](const ApiCall& call) {
    const auto run_command = [this, handler, call] {
      controller_.commands().RunCommand(call, [this, handler](const ApiCall& numbered, uint64_t command) {
        controller_.view().RefreshView();
        handler(numbered, command);
      });
    };
    // Whether a holder may go depends on what its peers know now, which a periodic report may not show yet.
    const std::string name = call.GetParameter("name");
    for (const auto& [index, group] : controller_.view().GetGroups()) {
      if (group.is_owned && std::ranges::count(group.config.slots(), name, &proto::SlotAssignment::node_name) > 0) {
        return controller_.AwaitCurrentReports(proto::GroupConfig(group.config), run_command);
      }
    }
    run_command();
  });
}

void ClusterRoutes::AddDrainRoute(const std::string& method, bool is_draining) {
  AddCommandRoute(method, "/v1/groups/{group}/drain", [this, is_draining](const ApiCall& call, uint64_t command) {
    const GroupPlanner plan = [=](const GroupView& group) -> Result<GroupChange> {
      const Result<> ordered =
          CheckCommandOrder(command, group.config.drain_command(), group.config.is_draining() == is_draining);
      if (!ordered) return ForwardError(ordered);
      GroupChange change = PlanDrain(group, is_draining);
      change.config.set_drain_command(command);
      return change;
    };
    ChangeNamedGroup(call, plan, GroupCommand{GroupCommand::Kind::kDrain});
  });
}

void ClusterRoutes::ChangeNamedGroup(const ApiCall& call, const GroupPlanner& plan,
                                     std::optional<GroupCommand> command) {
  const std::string text = call.GetParameter("group");
  GroupIndex index = 0;
  const std::string message = fmt::format("there is no group \"{}\"", text);
  if (!absl::SimpleAtoi(text, &index)) return call.Fail(MakeError(ErrorCode::kNotFound, "{}", message));
  if (const GroupView* group = controller_.view().FindGroup(index)) return ChangeGroup(call, *group, plan, command);
  FailLookup(call, [this, index] { return controller_.view().FindGroup(index) != nullptr; }, message);
}

// A removal takes several requests, and the last one finds it complete.
void ClusterRoutes::RemoveGroup(const ApiCall& call, uint64_t command) {
  GroupIndex index = 0;
  if (absl::SimpleAtoi(call.GetParameter("group"), &index) && controller_.view().IsGroupRemoved(index)) {
    return call.Reply({{"message", fmt::format("group {}: removed; its nodes are spares", index)}});
  }
  const GroupPlanner plan = [this, index, command](const GroupView& group) -> Result<GroupChange> {
    if (auto ordered = CheckCommandOrder(command, group.config.drain_command()); !ordered) return ForwardError(ordered);
    if (!group.config.is_draining()) {
      return MakeError(ErrorCode::kFailedPrecondition, "cannot remove group {}: drain it first", index);
    }
    if (const auto empty = controller_.view().RunRemovalChecks(index); !empty) return ForwardError(empty);
    if (const auto recorded = controller_.group_guards().guard_removal(index, command); !recorded)
      return ForwardError(recorded);
    return PlanGroupRemoval(index, group.config.group_id());
  };
  ChangeNamedGroup(call, plan, /*command=*/std::nullopt);
}

void ClusterRoutes::AddSlotRoute(const std::string& method, const ApiEndpoint& endpoint, GroupCommand::Kind kind,
                                 SlotPlanner plan) {
  const std::string route = method + " " + endpoint.pattern;
  AddCommandRoute(method, endpoint, [this, route, kind, plan = std::move(plan)](const ApiCall& call, uint64_t command) {
    const std::string name = call.GetParameter("name");
    const uint64_t request_hash = ComputeChecksum(AsBytes(fmt::format("{} {} {}", route, name, call.body().dump())));
    if (const auto changed = FindCommandSlot(controller_.state(), command)) {
      const auto [config, slot] = *changed;
      const Result<> ordered = CheckCommandOrder(command, command, config->slots(slot).request_hash() == request_hash);
      if (!ordered) return call.Fail(ForwardError(ordered));
      return ReplyOnceStored(call, *config, {kind, slot}, fmt::format("command {} has already been executed", command));
    }
    for (const auto& [index, group] : controller_.view().GetGroups()) {
      for (int slot = 0; slot < group.config.slots_size(); ++slot) {
        if (group.config.slots(slot).node_name() != name) continue;
        const GroupPlanner plan_change = [&](const GroupView& owned_group) {
          const Result<> ordered = CheckCommandOrder(command, owned_group.config.slots(slot).command());
          Result<GroupChange> change = ordered ? plan(call, owned_group, slot) : ForwardError(ordered);
          if (!change) return change;
          change->config.mutable_slots(slot)->set_command(command);
          change->config.mutable_slots(slot)->set_request_hash(request_hash);
          return change;
        };
        return ChangeGroup(call, group, plan_change, GroupCommand{kind, slot});
      }
    }
    const auto holds_slot = [this, name, command] {
      return FindCommandSlot(controller_.state(), command) ||
             std::ranges::any_of(controller_.state().GetGroupConfigs(), [&](const proto::GroupConfig* config) {
               return std::ranges::count(config->slots(), name, &proto::SlotAssignment::node_name) > 0;
             });
    };
    FailLookup(call, holds_slot, fmt::format("no node named \"{}\" holds a slot", name));
  });
}

void ClusterRoutes::ChangeGroup(const ApiCall& call, const GroupView& group, const GroupPlanner& plan,
                                std::optional<GroupCommand> command) {
  if (!group.is_owned) return context_.api.ForwardCall(call, group.config.owner().http_address());
  const Result<GroupChange> change = plan(group);
  if (!change) return call.Fail(ForwardError(change));
  controller_.CommitChange(*change, [this, call, change, command](const Result<>& committed) {
    if (committed && command) return ReplyOnceStored(call, change->config, *command, change->event_message);
    MakeCommitResponder(call, change->event_message)(committed);
  });
}

void ClusterRoutes::ReplyOnceStored(const ApiCall& call, const proto::GroupConfig& config, GroupCommand command,
                                    std::string message) {
  controller_.group_guards().store_command(
      config, command, [call, message = std::move(message)](const Result<>& stored) {
        stored ? call.Reply({{"message", message}}) : call.Fail(ForwardError(stored));
      });
}

void ClusterRoutes::ReplyWithStatus(const ApiCall& call) {
  Json status = MakeClusterStatus(controller_.state(), controller_.view(), controller_.events(), loop_.Now(),
                                  loop_.GetWallTime());
  status["gateways"] = gateways_.DescribeGateways();
  status["cluster_id"] = context_.keys.cluster_id;
  call.Reply(std::move(status));
}

void ClusterRoutes::FormGroups(const ApiCall& call, uint64_t command) {
  const auto target_count = call.GetField<uint32_t>("count");
  if (!target_count) return call.Fail(ForwardError(target_count));
  const auto group_size = call.GetField<uint32_t>("group_size", default_scheme_.group_size());
  if (!group_size) return call.Fail(ForwardError(group_size));
  const auto parity_count = call.GetField<uint32_t>("parity_count", default_scheme_.parity_count());
  if (!parity_count) return call.Fail(ForwardError(parity_count));
  const auto scheme = MakeErasureScheme(*group_size, *parity_count);
  if (!scheme) return call.Fail(ForwardError(scheme));
  RunWithCurrentState(call, [this, call, request = GroupFormer::Request{*target_count, *scheme, command}] {
    group_former_.FormGroups(request, [call](const Result<size_t>& group_count) {
      group_count ? call.Reply({{"count", *group_count}}) : call.Fail(ForwardError(group_count));
    });
  });
}

void ClusterRoutes::RetireNode(const ApiCall& call, uint64_t command) {
  RunWithCurrentState(call, [this, call, command] { retirements_.AddTask(AnswerRetirement(call, command)); });
}

Task<> ClusterRoutes::AnswerRetirement(ApiCall call, uint64_t command) {
  const std::string name = call.GetParameter("name");
  const Result<> retired = co_await CommitRetirement(name, command);
  retired ? call.Reply({{"message", name + " is retired"}}) : call.Fail(ForwardError(retired));
  co_return {};
}

Task<> ClusterRoutes::CommitRetirement(std::string name, uint64_t command) {
  const ClusterState& state = controller_.state();
  const auto get_revision = [&] {
    const auto record = state.records.nodes.find(name);
    return record == state.records.nodes.end() ? Revision{0} : record->second.revision;
  };
  // The stamp must be at least as recent as the node's record.
  const Revision revision = get_revision();
  Result<> result = co_await CallAsync(controller_.retirement_guards().refresh_stamp);
  if (!result) co_return result;
  if (get_revision() != revision) co_return MakeError(ErrorCode::kUnavailable, "{} has just changed; retry", name);

  // A node that has joined under the name since then is not the one that the command meant.
  const uint64_t last_command =
      GetStampEntry(state.get_catalog_stamp(), {proto::StampEntry::RETIRED_NAME, name}).command();
  if (command <= last_command) {
    const auto record = state.records.nodes.find(name);
    if (record != state.records.nodes.end() && !record->second.value.is_retired() &&
        !IsNodeRetired(state.get_catalog_stamp(), record->second.value.properties().node_id())) {
      co_return CheckCommandOrder(command, last_command);
    }
  }
  const auto update = PlanNodeRetirement(state, name, loop_.Now());
  if (!update) co_return ForwardError(update);
  result = co_await CallAsync(&ClusterController::CommitUpdate, controller_, *update);
  if (!result) co_return MakeCommitError(result.error());
  co_return co_await CallAsync(controller_.retirement_guards().store_retirement, update->nodes.front().properties(),
                               command);
}

void ClusterRoutes::RetireHeadend(const ApiCall& call) {
  const std::string name = call.GetParameter("name");
  const ClusterState& state = controller_.state();
  const auto record = state.records.headends.find(name);
  if (record == state.records.headends.end())
    return call.Fail(MakeError(ErrorCode::kNotFound, "there is no head-end \"{}\"", name));
  if (state.IsHeadendLive(name, loop_.Now())) {
    return call.Fail(MakeError(ErrorCode::kFailedPrecondition, "cannot retire {}: it is running; stop it first", name));
  }
  proto::HeadendRecord headend = record->second.value;
  headend.set_is_retired(true);
  controller_.CommitUpdate({.headends = {headend}}, MakeCommitResponder(call, name + " is retired"));
}

}  // namespace stripecast
