#include "headend/catalog/marker_evidence.h"

#include "protocol/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 1s;

// The number of answering nodes that have a replica in each state. One without a marker counts as WRITING.
using StateCounts = std::map<proto::ReplicaState, int>;

Task<StateCounts> CountMarkerStates(RpcClient& client, const proto::GroupConfig& group, ReplicaId id) {
  proto::GetMarkersRequest request;
  request.add_replica_ids(std::to_underlying(id));
  std::vector<Task<proto::MarkerPage>> calls;
  for (const auto& slot : group.slots()) {
    calls.push_back(CallRpc<proto::MarkerPage>(client, slot.internal_address(), request, kRequestTimeout));
  }
  StateCounts counts;
  for (const auto& call : calls) {
    const auto page = co_await call;
    if (page) ++counts[page->markers().empty() ? proto::REPLICA_STATE_WRITING : page->markers(0).state()];
  }
  co_return counts;
}

}  // namespace

Task<> CheckReplicaIsUnpublished(const CatalogContext& context, proto::GroupConfig group, ReplicaId id) {
  auto result = co_await CountMarkerStates(context.headend.rpc_client, group, id);
  StateCounts& counts = *result;
  if (counts[proto::REPLICA_STATE_SERVING] + counts[proto::REPLICA_STATE_RETIRING] > 0) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "a node of group {} has its commit marker", group.group());
  }
  if (counts[proto::REPLICA_STATE_WRITING] + counts[proto::REPLICA_STATE_DELETED] + 1 < group.slots_size()) {
    co_return MakeError(ErrorCode::kUnavailable, "more than one node of group {} does not answer", group.group());
  }
  co_return {};
}

Task<> CheckSuccessorIsCommitted(const CatalogContext& context, const proto::TitleRecord& title,
                                 const proto::ReplicaRecord& replica) {
  std::vector<std::pair<int, Task<StateCounts>>> candidates;
  for (const proto::ReplicaRecord* other : ListServingReplicas(title, replica.info().rendition())) {
    if (!context.IsIntact(*other)) continue;
    const proto::GroupConfig& group = context.cluster.FindGroup(other->info().group())->config;
    candidates.emplace_back(group.slots_size(),
                            CountMarkerStates(context.headend.rpc_client, group, GetReplicaId(*other)));
  }
  for (const auto& candidate : candidates) {
    auto result = co_await candidate.second;
    StateCounts& counts = *result;
    if (counts[proto::REPLICA_STATE_SERVING] + 1 >= candidate.first &&
        counts[proto::REPLICA_STATE_RETIRING] + counts[proto::REPLICA_STATE_DELETED] == 0) {
      co_return {};
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "no other replica has its commit markers on all nodes but one yet");
}

}  // namespace stripecast
