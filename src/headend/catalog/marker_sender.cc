#include "headend/catalog/marker_sender.h"

#include "protocol/quorum.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kRetryDelay = 1s;
constexpr int kMaxMarkersPerRequest = 256;

// A dead node must not block a drain. If it returns, it gets the tombstones from its peers.
bool IsDelivered(const proto::ReplicaRecord& replica, const GroupView& group, SlotMask missing_slots) {
  if (group.config.is_draining() && replica.state() == proto::REPLICA_STATE_DELETED) {
    missing_slots &= ~group.suspected_slots;
  }
  return missing_slots == 0;
}

// Waits for every node of `group`, and fails unless `min_node_count` of them have stored the markers.
void PutMarkers(RpcClient& client, const proto::GroupConfig& group, proto::PutMarkersRequest request,
                uint32_t min_node_count, Completion<> done) {
  const auto on_reply = JoinCompletions(group.slots_size(), std::move(done));
  const auto possible_count = std::make_shared<uint32_t>(group.slots_size());
  for (SlotIndex slot = 0; std::cmp_less(slot, group.slots_size()); ++slot) {
    *request.mutable_target() = GetSlotTarget(group, slot);
    client.Call<proto::Empty>(
        GetSlotAddress(group, slot), request, kAttemptTimeout,
        [=, index = group.group()](const Result<proto::Empty>& reply) {
          if (reply || --*possible_count >= min_node_count) return on_reply({});
          on_reply(MakeError(ErrorCode::kUnavailable,
                             "the change is in the catalog, but on fewer than {} nodes of group {}: {}", min_node_count,
                             index, reply.error().message));
        });
  }
}

}  // namespace

void MarkerSender::SendPendingMarkers() {
  const auto& pending_replicas = context_.store.index().pending_replicas();
  std::erase_if(deliveries_, [&](const auto& item) { return !pending_replicas.contains(item.first); });
  std::erase_if(next_send_times_, [&](const auto& item) { return item.second <= context_.loop.Now(); });

  std::map<uint64_t, std::pair<std::string, proto::PutMarkersRequest>> requests;
  for (const auto& [id, title] : pending_replicas) {
    const proto::ReplicaRecord& replica = *FindReplica(*title, id);
    const GroupView* group = context_.FindOwnedGroup(replica);
    if (group == nullptr || replica.pending_marker_revision() == 0) continue;
    Delivery& delivery = deliveries_[id];
    if (delivery.revision != replica.pending_marker_revision()) delivery = {replica.pending_marker_revision()};

    SlotMask missing_slots = 0;
    for (SlotIndex slot = 0; slot < group->slots.size(); ++slot) {
      const proto::SlotTarget target = GetSlotTarget(group->config, slot);
      if (delivery.acknowledging_node_ids.contains(target.node_id())) continue;
      missing_slots |= GetSlotBit(slot);
      if (next_send_times_.contains(target.node_id())) continue;
      auto& [address, request] = requests[target.node_id()];
      address = GetSlotAddress(group->config, slot);
      *request.mutable_target() = target;
      if (request.markers_size() < kMaxMarkersPerRequest) *request.add_markers() = MakeMarker(*title, replica);
    }
    if (IsDelivered(replica, *group, missing_slots) && !std::exchange(delivery.is_finishing, true)) {
      FinishDelivery(id, delivery.revision);
    }
  }
  for (const auto& [node_id, call] : requests) SendRequest(call.first, call.second);
}

void MarkerSender::SendTitleMarkers(const proto::TitleRecord& title, Completion<> done) {
  std::map<GroupIndex, proto::PutMarkersRequest> requests;
  std::set<GroupIndex> required_groups;
  for (const auto& replica : title.replicas()) {
    if (replica.pending_marker_revision() == 0) continue;
    *requests[replica.info().group()].add_markers() = MakeMarker(title, replica);
    if (replica.version() == title.last_version() &&
        (replica.state() == proto::REPLICA_STATE_SERVING || title.current_version() == 0)) {
      required_groups.insert(replica.info().group());
    }
  }
  if (requests.empty()) return done({});
  const auto on_sent = JoinCompletions(requests.size(), std::move(done));
  for (auto& [index, request] : requests) {
    const GroupView* group = context_.cluster.FindGroup(index);
    const bool is_required = required_groups.contains(index);
    if (group == nullptr) {
      on_sent(is_required ? MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", index) : Result<>());
      continue;
    }
    PutMarkers(context_.headend.rpc_client, group->config, std::move(request),
               is_required ? GetWriteQuorum(group->config.slots_size()) : 0, on_sent);
  }
}

void MarkerSender::SendRequest(const std::string& address, const proto::PutMarkersRequest& request) {
  const uint64_t node_id = request.target().node_id();
  std::vector<std::pair<ReplicaId, uint64_t>> revisions;
  for (const auto& marker : request.markers()) {
    revisions.emplace_back(ReplicaId{marker.replica().replica_id()}, marker.revision());
  }
  next_send_times_[node_id] = TimePoint::max();
  context_.headend.rpc_client.Call<proto::Empty>(
      address, request, kRequestTimeout,
      lifetime_.Bind([this, node_id, revisions = std::move(revisions)](const Result<proto::Empty>& reply) {
        next_send_times_[node_id] = context_.loop.Now() + (reply ? Duration() : kRetryDelay);
        if (!reply) return;
        for (const auto& [id, revision] : revisions) {
          const auto delivery = deliveries_.find(id);
          if (delivery != deliveries_.end() && delivery->second.revision <= revision) {
            delivery->second.acknowledging_node_ids.insert(node_id);
          }
        }
      }));
}

void MarkerSender::FinishDelivery(ReplicaId id, uint64_t revision) {
  context_.UpdateReplica(
      id,
      [id, revision](CatalogStore::Draft& draft, proto::ReplicaRecord& replica) {
        if (replica.pending_marker_revision() != revision) return;
        replica.clear_pending_marker_revision();
        if (replica.state() != proto::REPLICA_STATE_DELETED) return;
        EraseIf(*draft.title.mutable_replicas(), [id](const auto& other) { return GetReplicaId(other) == id; });
      },
      lifetime_.Bind([this, id](const Result<>&) { deliveries_[id].is_finishing = false; }));
}

}  // namespace stripecast
