#include "node/storage/marker_sync.h"

#include "protocol/rpc_tasks.h"
#include "protocol/storage.pb.h"

namespace stripecast {
namespace {

constexpr Duration kListTimeout = 10s;
constexpr Duration kPeerTimeout = 2s;

using Popularities = std::map<ReplicaId, double>;

Task<Popularities> FetchOwnerMarkers(ReplicaStore& store) {
  const std::string owner_address = store.membership().GetOwnerAddress();
  if (owner_address.empty()) co_return MakeError(ErrorCode::kUnavailable, "the group's owner is unknown");
  proto::ListGroupReplicasRequest request;
  request.set_group(store.membership().GetGroupConfig().group());
  Popularities popularities;
  do {
    const auto page =
        co_await CallRpc<proto::MarkerPage>(store.context().rpc_client, owner_address, request, kListTimeout);
    if (!page) co_return ForwardError(page);
    for (int index = 0; index < page->markers_size(); ++index) {
      store.marker_log().MergeMarker(page->markers(index));
      popularities[GetReplicaId(page->markers(index))] =
          index < page->popularities_size() ? page->popularities(index) : 0;
    }
    request.set_after_replica_id(page->next_after_replica_id());
  } while (request.after_replica_id() != 0);
  co_return popularities;
}

// A peer that does not answer is asked again by the next call.
Task<> FetchPeerMarkers(ReplicaStore& store, const std::string& address, const proto::GetMarkersRequest& request) {
  const auto page = co_await CallRpc<proto::MarkerPage>(store.context().rpc_client, address, request, kPeerTimeout);
  if (!page) co_return {};
  for (const proto::ReplicaMarker& marker : page->markers()) store.marker_log().MergeMarker(marker);
  co_return {};
}

}  // namespace

Task<Popularities> FetchGroupMarkers(ReplicaStore& store) {
  auto popularities = co_await FetchOwnerMarkers(store);
  if (!popularities) co_return popularities;

  proto::GetMarkersRequest request;
  for (const auto& [file, size] : store.directory().file_sizes()) {
    const auto& ids = request.replica_ids();
    const uint64_t id = std::to_underlying(file.key.id);
    if (!popularities->contains(file.key.id) && (ids.empty() || *ids.rbegin() != id)) request.add_replica_ids(id);
  }
  TaskGroup fetches;
  for (const proto::SlotAssignment& slot : store.membership().GetGroupConfig().slots()) {
    if (!request.replica_ids().empty()) fetches.AddTask(FetchPeerMarkers(store, slot.internal_address(), request));
  }
  co_await fetches.WaitForResult();

  const auto synced = co_await store.marker_log().SyncMarkers();
  if (!synced) co_return ForwardError(synced);
  co_return popularities;
}

}  // namespace stripecast
