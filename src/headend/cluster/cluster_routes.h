#pragma once

#include "headend/cluster/cluster_controller.h"
#include "headend/cluster/gateway_registry.h"
#include "headend/cluster/group_former.h"

namespace stripecast {

// The administrator's HTTP routes for status, groups, nodes and head-ends. Changes to a group run on its owner.
class ClusterRoutes {
 public:
  // New groups get `default_scheme` unless their request has another.
  ClusterRoutes(HeadendContext context, ClusterController& controller, ErasureScheme default_scheme);

 private:
  using GroupPlanner = std::function<Result<GroupChange>(const GroupView&)>;
  using SlotPlanner = std::function<Result<GroupChange>(const ApiCall&, const GroupView&, int slot)>;

  void AddRoute(const std::string& method, const ApiEndpoint& endpoint, std::function<void(const ApiCall&)> handler);
  void AddCommandRoute(const std::string& method, ApiEndpoint endpoint, CommandOrder::Handler handler);
  void AddDrainRoute(const std::string& method, bool is_draining);
  void AddSlotRoute(const std::string& method, const ApiEndpoint& endpoint, GroupCommand::Kind kind, SlotPlanner plan);
  // Runs `handler` once the view has every change that was committed before this call, or fails `call`.
  void RunWithCurrentState(const ApiCall& call, Callback<> handler);
  // Fails `call`, which names something that the view lacks: with kNotFound only if that is certain.
  void FailLookup(const ApiCall& call, std::function<bool()> is_found, std::string message);
  void ChangeNamedGroup(const ApiCall& call, const GroupPlanner& plan, std::optional<GroupCommand> command);
  // With `command`, the response waits until the nodes have stored it.
  void ChangeGroup(const ApiCall& call, const GroupView& group, const GroupPlanner& plan,
                   std::optional<GroupCommand> command);
  void ReplyOnceStored(const ApiCall& call, const proto::GroupConfig& config, GroupCommand command,
                       std::string message);

  void ReplyWithStatus(const ApiCall& call);
  void FormGroups(const ApiCall& call, uint64_t command);
  void RemoveGroup(const ApiCall& call, uint64_t command);
  void RetireNode(const ApiCall& call, uint64_t command);
  Task<> AnswerRetirement(ApiCall call, uint64_t command);
  Task<> CommitRetirement(std::string name, uint64_t command);
  void RetireHeadend(const ApiCall& call);

  HeadendContext context_;
  EventLoop& loop_;
  ClusterController& controller_;
  ErasureScheme default_scheme_;
  GroupFormer group_former_;
  GatewayRegistry gateways_{context_, controller_.view()};
  TaskGroup retirements_;
};

}  // namespace stripecast
