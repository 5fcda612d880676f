#include "headend/recovery/marker_evidence.h"

#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kPageTimeout = 5s;

// The number of answering nodes that have a replica in each state. One without a marker counts as WRITING.
using StateCounts = std::map<proto::ReplicaState, int>;

// Returns one marker for each node that answers. That of a node without a marker has only the state WRITING.
Task<std::vector<proto::ReplicaMarker>> FetchMarkers(RpcClient& client, const proto::GroupConfig& group, ReplicaId id) {
  proto::GetMarkersRequest request;
  request.add_replica_ids(std::to_underlying(id));
  std::vector<Task<proto::MarkerPage>> calls;
  for (const auto& slot : group.slots()) {
    calls.push_back(CallRpc<proto::MarkerPage>(client, slot.internal_address(), request, kRequestTimeout));
  }
  std::vector<proto::ReplicaMarker> markers;
  for (const auto& call : calls) {
    const auto page = co_await call;
    if (!page) continue;
    markers.emplace_back().set_state(proto::REPLICA_STATE_WRITING);
    if (!page->markers().empty()) markers.back() = page->markers(0);
  }
  co_return markers;
}

Task<StateCounts> CountMarkerStates(RpcClient& client, const proto::GroupConfig& group, ReplicaId id) {
  const auto markers = co_await FetchMarkers(client, group, id);
  StateCounts counts;
  for (const proto::ReplicaMarker& marker : *markers) ++counts[marker.state()];
  co_return counts;
}

Task<> CheckReplicaIsDurable(RpcClient& client, proto::GroupConfig group, ReplicaId id) {
  auto result = co_await CountMarkerStates(client, group, id);
  StateCounts& counts = *result;
  bool is_durable = GetErasureScheme(group).IsReadableFrom(counts[proto::REPLICA_STATE_SERVING]) &&
                    counts[proto::REPLICA_STATE_RETIRING] + counts[proto::REPLICA_STATE_DELETED] == 0;
  proto::ProbeReplicaRequest request;
  request.set_replica_id(std::to_underlying(id));
  for (SlotIndex slot = 0; is_durable && std::cmp_less(slot, group.slots_size()); ++slot) {
    *request.mutable_target() = GetSlotTarget(group, slot);
    const auto presence =
        co_await CallRpc<proto::ReplicaPresence>(client, GetSlotAddress(group, slot), request, kRequestTimeout);
    is_durable = presence && presence->is_stored() && presence->is_verified();
  }
  if (is_durable) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "replica {} lacks commit markers or a slot's verified share in group {}",
                      FormatId(id), group.group());
}

}  // namespace

Task<> ListSlotMarkers(const CatalogContext& context, const proto::GroupConfig& group, SlotIndex slot,
                       std::function<void(proto::MarkerPage&)> on_page, std::optional<uint64_t> known_digest) {
  proto::ListMarkersRequest request;
  if (known_digest) request.set_known_digest(*known_digest);
  *request.mutable_target() = GetSlotTarget(group, slot);
  do {
    auto page = co_await CallRpc<proto::MarkerPage>(context.headend.rpc_client, GetSlotAddress(group, slot), request,
                                                    kPageTimeout);
    if (!page) co_return ForwardError(page);
    on_page(*page);
    request.clear_known_digest();
    request.set_after_replica_id(page->next_after_replica_id());
  } while (request.after_replica_id() != 0);
  co_return {};
}

Task<> CheckReplicaIsUnpublished(const CatalogContext& context, proto::GroupConfig group, ReplicaId id) {
  auto result = co_await CountMarkerStates(context.headend.rpc_client, group, id);
  StateCounts& counts = *result;
  if (counts[proto::REPLICA_STATE_SERVING] + counts[proto::REPLICA_STATE_RETIRING] > 0) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "a node of group {} has its commit marker", group.group());
  }
  if (!GetErasureScheme(group).IsReadableFrom(counts[proto::REPLICA_STATE_WRITING] +
                                              counts[proto::REPLICA_STATE_DELETED])) {
    co_return MakeError(ErrorCode::kUnavailable, "too few nodes of group {} answer", group.group());
  }
  co_return {};
}

Task<bool> IsWithdrawalStored(const CatalogContext& context, proto::GroupConfig group, ReplicaId id) {
  const auto markers = co_await FetchMarkers(context.headend.rpc_client, group, id);
  for (const proto::ReplicaMarker& marker : *markers) {
    if (marker.state() == proto::REPLICA_STATE_DELETED || marker.current_version() != marker.title().version()) {
      co_return true;
    }
  }
  if (GetErasureScheme(group).IsReadableFrom(markers->size())) co_return false;
  co_return MakeError(ErrorCode::kUnavailable, "too few nodes of group {} answer", group.group());
}

Task<> CheckSuccessorIsCommitted(const CatalogContext& context, const proto::TitleRecord& title,
                                 const proto::ReplicaRecord& replica) {
  std::vector<Task<>> checks;
  for (const proto::ReplicaRecord* other : ListServingReplicas(title, GetPartIndex(replica))) {
    if (!context.IsIntact(*other)) continue;
    const proto::GroupConfig& group = context.cluster.FindGroup(other->info().group())->config;
    checks.push_back(CheckReplicaIsDurable(context.headend.rpc_client, group, GetReplicaId(*other)));
  }
  Result<> result = MakeError(ErrorCode::kUnavailable, "its track or rendition has no other intact replica");
  for (const Task<>& check : checks) {
    if (!result) result = co_await check;
  }
  co_return result;
}

}  // namespace stripecast
