#include "headend/cluster/group_former.h"

#include "headend/cluster/group_formation.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

std::unexpected<Error> MakeChangedError() {
  return MakeError(ErrorCode::kUnavailable, "the cluster has changed during the formation of a group; retry");
}

bool HasSameMembers(const proto::GroupConfig& first, const proto::GroupConfig& second) {
  constexpr auto kGetNodeId = &proto::SlotAssignment::node_id;
  return std::ranges::equal(first.slots(), second.slots(), {}, kGetNodeId, kGetNodeId);
}

}  // namespace

void GroupFormer::FormGroups(Request request, Completion<size_t> done) {
  formations_.AddTask(RunFormation(request, std::move(done)));
}

Task<> GroupFormer::RunFormation(Request request, Completion<size_t> done) {
  const ClusterState& state = controller_.state();
  Result<> result = co_await CallAsync(controller_.group_guards().guard_formation);
  while (result && state.GetGroupConfigs().size() < request.target_count) result = co_await FormGroup(request);
  const size_t group_count = state.GetGroupConfigs().size();
  if (result) result = co_await CallAsync(controller_.group_guards().guard_formation);
  if (result && state.GetGroupConfigs().size() < group_count) result = MakeChangedError();
  done(result ? Result<size_t>(group_count) : ForwardError(result));
  co_return {};
}

Task<> GroupFormer::FormGroup(Request request) {
  const uint64_t group_id = std::max<uint64_t>(context_.runtime.loop.GenerateRandom(), 1);
  const Result<GroupChange> proposal = PlanGroup(request, group_id);
  if (!proposal) co_return ForwardError(proposal);
  Result<> result = co_await SendReservations(proposal->config, /*is_release=*/false);
  // A commit is conditional on the present records, so its plan must be made from them.
  const Result<GroupChange> change = PlanGroup(request, group_id);
  if (result && change && HasSameMembers(change->config, proposal->config)) {
    result = co_await CallAsync(&ClusterController::CommitChange, controller_, *change);
    if (result) co_return result;
    // After any other error, the group may exist.
    if (result.error().code != ErrorCode::kFailedPrecondition) co_return MakeCommitError(result.error());
  }
  co_await SendReservations(proposal->config, /*is_release=*/true);
  co_return result ? MakeChangedError() : MakeCommitError(result.error());
}

Result<GroupChange> GroupFormer::PlanGroup(Request request, uint64_t group_id) const {
  const ClusterState& state = controller_.state();
  const TimePoint now = context_.runtime.loop.Now();
  const size_t group_count = state.GetGroupConfigs().size();
  if (group_count >= request.target_count) return MakeChangedError();
  for (const proto::GroupEntry& entry : state.get_catalog_stamp().groups()) {
    if (auto ordered = CheckCommandOrder(request.command, entry.removal_command()); !ordered)
      return ForwardError(ordered);
    // This head-end has read a removal in the records, but not yet its command number in the stamp.
    const proto::GroupConfig* config = state.records.FindGroup(entry.group());
    if (!entry.is_removed() && config != nullptr && config->slots().empty()) return MakeChangedError();
  }
  // The other nodes of a group that etcd has lost may still look like spares.
  if (const auto complete = state.CheckNoGroupIsMissing(now); !complete) return ForwardError(complete);
  return PlanNextGroup(state, now, request.target_count - group_count, request.scheme, group_id);
}

Task<> GroupFormer::SendReservations(proto::GroupConfig config, bool is_release) {
  proto::ReserveSpare request;
  request.set_group_id(config.group_id());
  request.set_is_release(is_release);
  TaskGroup calls;
  for (const proto::SlotAssignment& slot : config.slots()) {
    request.set_node_id(slot.node_id());
    calls.AddTask(CallRpc(context_.rpc_client, slot.internal_address(), request, kReportTimeout));
  }
  co_return co_await calls.WaitForResult();
}

}  // namespace stripecast
