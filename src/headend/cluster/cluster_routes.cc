#include "headend/cluster/cluster_routes.h"

#include <absl/strings/numbers.h>

#include "headend/cluster/cluster_status.h"
#include "headend/cluster/group_formation.h"
#include "headend/cluster/node_registry.h"
#include "headend/cluster/operator_requests.h"

namespace stripecast {
namespace {

constexpr Duration kMaxMaintenanceDuration = 7 * 24h;

// A lost compare-and-swap becomes kUnavailable, which clients retry.
void FailCommit(const ApiCall& call, const Error& error) {
  call.Fail(MakeError(ErrorCode::kUnavailable, "cannot commit the change: {}; retry", error.message));
}

Completion<> MakeCommitResponder(const ApiCall& call, const std::string& message) {
  return [call, message](const Result<>& committed) {
    if (!committed) return FailCommit(call, committed.error());
    call.Reply({{"message", message}});
  };
}

}  // namespace

ClusterRoutes::ClusterRoutes(HeadendContext context, ClusterController& controller, uint32_t group_size)
    : context_(context), loop_(context.runtime.loop), controller_(controller), group_size_(group_size) {
  AddRoute("GET", {"/v1/status", {}, {"current"}}, [this](const ApiCall& call) {
    if (call.GetParameter("current") != "true") return ReplyWithStatus(call);
    RunWithCurrentState(call, [this, call] {
      const Result<> is_current = controller_.state().CheckGroupsAreCurrent(loop_.Now());
      is_current ? ReplyWithStatus(call) : call.Fail(ForwardError(is_current));
    });
  });
  AddRoute("POST", {"/v1/groups", {"count"}}, std::bind_front(&ClusterRoutes::FormGroups, this));
  AddRoute("DELETE", "/v1/nodes/{name}", std::bind_front(&ClusterRoutes::RetireNode, this));
  AddRoute("DELETE", "/v1/headends/{name}", std::bind_front(&ClusterRoutes::RetireHeadend, this));

  AddDrainRoute("PUT", /*is_draining=*/true);
  AddDrainRoute("DELETE", /*is_draining=*/false);
  AddRoute("DELETE", "/v1/groups/{group}",
           [this](const ApiCall& call) { RunWithCurrentState(call, [this, call] { RemoveGroup(call); }); });

  AddSlotRoute("PUT", {"/v1/nodes/{name}/maintenance", {"duration_s"}},
               [this](const ApiCall& call, const GroupView& group, int slot) -> Result<GroupChange> {
                 const auto duration_s = call.GetField<double>("duration_s");
                 if (!duration_s) return ForwardError(duration_s);
                 if (*duration_s < 1 || *duration_s > ToSeconds(kMaxMaintenanceDuration)) {
                   return MakeError(ErrorCode::kInvalidArgument, "duration_s is {}, but must be from 1 to {}",
                                    *duration_s, ToSeconds(kMaxMaintenanceDuration));
                 }
                 return PlanMaintenance(group, slot, loop_.GetWallTime(), FromSeconds(*duration_s));
               });
  AddSlotRoute("DELETE", "/v1/nodes/{name}/maintenance", [this](const ApiCall&, const GroupView& group, int slot) {
    return PlanMaintenance(group, slot, loop_.GetWallTime(), 0s);
  });
  AddSlotRoute("POST", {"/v1/nodes/{name}/replace", {"force"}},
               [this](const ApiCall& call, const GroupView& group, int slot) -> Result<GroupChange> {
                 const auto is_forced = call.GetField<bool>("force", false);
                 if (!is_forced) return ForwardError(is_forced);
                 return PlanReplacement(group, slot, loop_.GetWallTime(), controller_.state().GetSpares(loop_.Now()),
                                        *is_forced);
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
    controller_.commands().RunCommand(call, [this, handler](const ApiCall& numbered, uint64_t command) {
      controller_.view().RefreshView();
      handler(numbered, command);
    });
  });
}

void ClusterRoutes::AddDrainRoute(const std::string& method, bool is_draining) {
  AddCommandRoute(method, "/v1/groups/{group}/drain", [this, is_draining](const ApiCall& call, uint64_t command) {
    ChangeNamedGroup(call, [=](const GroupView& group) -> Result<GroupChange> {
      if (auto ordered = CheckCommandOrder(command, group.config.drain_command()); !ordered)
        return ForwardError(ordered);
      GroupChange change = PlanDrain(group, is_draining);
      change.config.set_drain_command(command);
      return change;
    });
  });
}

void ClusterRoutes::ChangeNamedGroup(const ApiCall& call, const GroupPlanner& plan) {
  const std::string text = call.GetParameter("group");
  GroupIndex index = 0;
  const std::string message = fmt::format("there is no group \"{}\"", text);
  if (!absl::SimpleAtoi(text, &index)) return call.Fail(MakeError(ErrorCode::kNotFound, "{}", message));
  if (const GroupView* group = controller_.view().FindGroup(index)) return ChangeGroup(call, *group, plan);
  FailLookup(call, [this, index] { return controller_.view().FindGroup(index) != nullptr; }, message);
}

// A removal takes several requests, and the last one finds it complete.
void ClusterRoutes::RemoveGroup(const ApiCall& call) {
  GroupIndex index = 0;
  if (absl::SimpleAtoi(call.GetParameter("group"), &index) && controller_.view().IsGroupRemoved(index)) {
    return call.Reply({{"message", fmt::format("group {}: removed; its nodes are spares", index)}});
  }
  ChangeNamedGroup(call, [this, index](const GroupView& group) -> Result<GroupChange> {
    if (!group.config.is_draining()) {
      return MakeError(ErrorCode::kFailedPrecondition, "cannot remove group {}: drain it first", index);
    }
    if (const auto empty = controller_.view().RunRemovalChecks(index); !empty) return ForwardError(empty);
    if (const auto recorded = controller_.group_guards().guard_removal(index); !recorded) return ForwardError(recorded);
    return PlanGroupRemoval(index, group.config.group_id());
  });
}

void ClusterRoutes::AddSlotRoute(const std::string& method, const ApiEndpoint& endpoint, SlotPlanner plan) {
  AddCommandRoute(method, endpoint, [this, plan = std::move(plan)](const ApiCall& call, uint64_t command) {
    const std::string name = call.GetParameter("name");
    for (const auto& [index, group] : controller_.view().GetGroups()) {
      for (int slot = 0; slot < group.config.slots_size(); ++slot) {
        if (group.config.slots(slot).node_name() != name) continue;
        return ChangeGroup(call, group, [&](const GroupView& owned_group) {
          const Result<> ordered = CheckCommandOrder(command, owned_group.config.slots(slot).command());
          Result<GroupChange> change = ordered ? plan(call, owned_group, slot) : ForwardError(ordered);
          if (change) change->config.mutable_slots(slot)->set_command(command);
          return change;
        });
      }
    }
    const auto holds_slot = [this, name] {
      return std::ranges::any_of(controller_.state().GetGroupConfigs(), [&](const proto::GroupConfig* config) {
        return std::ranges::count(config->slots(), name, &proto::SlotAssignment::node_name) > 0;
      });
    };
    FailLookup(call, holds_slot, fmt::format("no node named \"{}\" holds a slot", name));
  });
}

void ClusterRoutes::ChangeGroup(const ApiCall& call, const GroupView& group, const GroupPlanner& plan) {
  if (!group.is_owned) return context_.api.ForwardCall(call, group.config.owner().http_address());
  const Result<GroupChange> change = plan(group);
  if (!change) return call.Fail(ForwardError(change));
  controller_.CommitChange(*change, MakeCommitResponder(call, change->event_message));
}

void ClusterRoutes::ReplyWithStatus(const ApiCall& call) {
  Json status = MakeClusterStatus(controller_.state(), controller_.view(), controller_.events(), loop_.Now(),
                                  loop_.GetWallTime());
  status["gateways"] = gateways_.DescribeGateways();
  status["cluster_id"] = context_.keys.cluster_id;
  call.Reply(std::move(status));
}

void ClusterRoutes::FormGroups(const ApiCall& call) {
  const auto target_count = call.GetField<uint32_t>("count");
  if (!target_count) return call.Fail(ForwardError(target_count));
  RunWithCurrentState(call, [this, call, target_count] {
    controller_.group_guards().guard_formation([this, call, target_count](const Result<>& allowed) {
      if (!allowed) return call.Fail(ForwardError(allowed));
      FormMissingGroups(call, *target_count);
    });
  });
}

void ClusterRoutes::FormMissingGroups(const ApiCall& call, uint32_t target_count) {
  const size_t group_count = controller_.state().GetGroupConfigs().size();
  if (group_count >= target_count) {
    return controller_.group_guards().guard_formation([call, group_count](const Result<>& recorded) {
      recorded ? call.Reply({{"count", group_count}}) : call.Fail(ForwardError(recorded));
    });
  }
  // The other nodes of a group that etcd has lost may still look like spares.
  if (const auto complete = controller_.state().CheckNoGroupIsMissing(loop_.Now()); !complete) {
    return call.Fail(ForwardError(complete));
  }
  const auto change = PlanNextGroup(controller_.state(), loop_.Now(), target_count - group_count, group_size_,
                                    std::max<uint64_t>(loop_.GenerateRandom(), 1));
  if (!change) return call.Fail(ForwardError(change));
  controller_.CommitChange(*change, [this, call, target_count](const Result<>& committed) {
    if (!committed) return FailCommit(call, committed.error());
    FormMissingGroups(call, target_count);
  });
}

void ClusterRoutes::RetireNode(const ApiCall& call) {
  RunWithCurrentState(call, [this, call] {
    const std::string name = call.GetParameter("name");
    const auto update = PlanNodeRetirement(controller_.state(), name, loop_.Now());
    if (!update) return call.Fail(ForwardError(update));
    controller_.CommitUpdate(*update, MakeCommitResponder(call, name + " is retired"));
  });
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
