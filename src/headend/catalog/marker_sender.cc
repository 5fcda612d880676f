#include "headend/catalog/marker_sender.h"

#include <bit>

#include "protocol/group_config.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kRetryDelay = 1s;
constexpr int kMaxMarkersPerRequest = 256;

bool HasWriteQuorum(const GroupView& group, SlotMask missing_slots) {
  return GetQuorumPolicy(group.config).IsMarkerWriteQuorum(~missing_slots);
}

// A dead or unreachable node must not block a drain. If it returns, it gets the tombstones from its peers.
bool IsDelivered(const proto::ReplicaRecord& replica, const GroupView& group, SlotMask missing_slots) {
  if (group.config.is_draining() && replica.state() == proto::REPLICA_STATE_DELETED &&
      HasWriteQuorum(group, missing_slots)) {
    missing_slots &= ~(group.suspected_slots | group.unreachable_slots);
  }
  return missing_slots == 0;
}

// Waits for every node of `group`, and fails unless a write quorum has stored the markers.
Task<> PutMarkers(RpcClient& client, const proto::GroupConfig& group, proto::PutMarkersRequest request) {
  std::vector<Task<>> calls;
  for (SlotIndex slot = 0; std::cmp_less(slot, group.slots_size()); ++slot) {
    *request.mutable_target() = GetSlotTarget(group, slot);
    calls.push_back(CallRpc(client, GetSlotAddress(group, slot), request, kAttemptTimeout));
  }
  const uint32_t quorum = GetQuorumPolicy(group).GetMarkerWriteQuorum();
  size_t possible_count = calls.size();
  for (const Task<>& call : calls) {
    const Result<> stored = co_await call;
    if (stored || --possible_count >= quorum) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "the change is in the catalog, but on fewer than {} nodes of group {}: {}", quorum,
                        request.target().group(), stored.error().message);
  }
  co_return {};
}

}  // namespace

struct MarkerSender::NodeRequest {
  // The markers of one title travel together, so that a node does not learn of only some of its renditions.
  void AddTitle(const MarkerSender& sender, const proto::TitleRecord& title) {
    if (message.markers_size() >= kMaxMarkersPerRequest || !title_ids.insert(title.title_id()).second) return;
    for (const auto& replica : title.replicas()) {
      if (replica.info().group() == message.target().group() && replica.pending_marker_revision() != 0 &&
          sender.IsSendable(title, replica)) {
        *message.add_markers() = MakeMarker(title, replica);
      }
    }
  }

  std::string address;
  proto::PutMarkersRequest message;
  std::set<uint64_t> title_ids;
};

bool MarkerSender::IsConfirmed(const proto::TitleRecord& title) const {
  return detector_.IsConfirmed(context_.store.state().sequence()) ||
         detector_.IsConfirmed(context_.store.index().entries().at(title.name()).sequence);
}

bool MarkerSender::AwaitsReadableSuccessor(const proto::TitleRecord& title) const {
  return IsWithdrawalPending(title) && IsTitleDamaged(title, context_.GetIntactPredicate());
}

bool MarkerSender::IsSendable(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) const {
  if (!IsConfirmed(title)) return false;
  const bool is_replaced = IsRetiring(replica) && replica.version() != title.current_version();
  return IsServing(replica) || (IsCurrentVersionDurable(title) && !(is_replaced && AwaitsReadableSuccessor(title)));
}

bool MarkerSender::NeedsConfirmation() const {
  const proto::CatalogState& state = context_.store.state();
  if (!state.is_complete() || detector_.IsConfirmed(state.sequence())) return false;
  return std::ranges::any_of(context_.store.index().pending_replicas(), [this](const auto& entry) {
    const proto::ReplicaRecord& replica = *FindReplica(*entry.second, entry.first);
    return !IsWriting(replica) && context_.FindOwnedGroup(replica) != nullptr && !IsConfirmed(*entry.second);
  });
}

void MarkerSender::SendPendingMarkers() {
  const auto& pending_replicas = context_.store.index().pending_replicas();
  std::erase_if(deliveries_, [&](const auto& item) { return !pending_replicas.contains(item.first); });
  std::erase_if(next_send_times_, [&](const auto& item) { return item.second <= context_.loop.Now(); });
  if (!context_.store.state().is_complete()) return;

  std::map<uint64_t, NodeRequest> requests;
  for (const auto& [id, title] : pending_replicas) {
    const proto::ReplicaRecord& replica = *FindReplica(*title, id);
    const GroupView* group = context_.FindOwnedGroup(replica);
    if (group == nullptr || replica.pending_marker_revision() == 0 || !IsSendable(*title, replica)) continue;
    Delivery& delivery = deliveries_[id];
    if (delivery.revision != replica.pending_marker_revision()) delivery = {replica.pending_marker_revision()};

    SlotMask missing_slots = 0;
    for (SlotIndex slot = 0; slot < group->slots.size(); ++slot) {
      const proto::SlotTarget target = GetSlotTarget(group->config, slot);
      if (delivery.acknowledging_node_ids.contains(target.node_id())) continue;
      missing_slots |= GetSlotBit(slot);
      if (next_send_times_.contains(target.node_id())) continue;
      NodeRequest& request = requests[target.node_id()];
      request.address = GetSlotAddress(group->config, slot);
      *request.message.mutable_target() = target;
      request.AddTitle(*this, *title);
    }
    const bool is_delivered = IsDelivered(replica, *group, missing_slots);
    const bool has_quorum = HasWriteQuorum(*group, missing_slots);
    if ((is_delivered || (has_quorum && replica.needs_marker_quorum())) &&
        !std::exchange(delivery.is_being_recorded, true)) {
      RecordDelivery(id, delivery.revision, is_delivered);
    }
  }
  for (auto& [node_id, request] : requests) {
    *request.message.mutable_stamp() = context_.store.state().stamp();
    SendRequest(request.address, request.message);
  }
}

Task<> MarkerSender::SendTitleMarkers(proto::TitleRecord title) {
  const proto::CatalogStamp stamp = context_.store.state().stamp();
  Result<> result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  if (result) result = context_.store.CheckEpoch(stamp.epoch());
  if (result) result = context_.CheckComplete();
  if (!result) co_return result;
  // A first version has a new title id and withdraws nothing, so its order among other changes does not matter.
  const Result<> confirmed = detector_.CheckQuorum();
  if (!confirmed && (title.current_version() != 1 || title.last_version() != 1)) co_return confirmed;
  const Result<> witnessed = detector_.CheckHalfOfWitnesses();

  result = co_await SendToAllGroups(title, stamp, /*is_serving=*/true);
  if (!IsCurrentVersionDurable(title)) co_return result;
  if (!witnessed) co_return witnessed;
  if (AwaitsReadableSuccessor(title)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "version {} of \"{}\" is in the catalog but not readable, so the previous one is kept; start "
                        "the nodes of its group, or abandon that group",
                        title.current_version(), title.name());
  }
  if (confirmed) result = co_await SendToAllGroups(title, stamp, /*is_serving=*/false);
  co_return IsWithdrawalPending(title) ? result : Result<>();
}

Task<> MarkerSender::StorePreparation(proto::TitleRecord title) {
  for (auto& replica : *title.mutable_replicas()) {
    if (IsServing(replica) && replica.pending_marker_revision() != 0) replica.set_needs_marker_quorum(true);
  }
  const Result<> stored = co_await SendTitleMarkers(std::move(title));
  // Only the revisions of confirmed states are ordered.
  co_return stored ? detector_.CheckQuorum() : stored;
}

Task<> MarkerSender::SendToAllGroups(proto::TitleRecord& title, const proto::CatalogStamp& stamp, bool is_serving) {
  std::map<GroupIndex, proto::PutMarkersRequest> requests;
  for (const auto& replica : title.replicas()) {
    if (replica.pending_marker_revision() == 0 || IsServing(replica) != is_serving) continue;
    *requests[replica.info().group()].add_markers() = MakeMarker(title, replica);
  }
  Result<> result;
  std::map<GroupIndex, Task<>> calls;
  for (auto& [index, request] : requests) {
    *request.mutable_stamp() = stamp;
    if (const GroupView* group = context_.cluster.FindGroup(index)) {
      calls.emplace(index, PutMarkers(context_.headend.rpc_client, group->config, std::move(request)));
    } else {
      result = MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", index);
    }
  }
  for (const auto& call : calls) {
    const Result<> stored = co_await call.second;
    if (!stored) result = stored;
    for (auto& replica : *title.mutable_replicas()) {
      if (stored && replica.info().group() == call.first && IsServing(replica) == is_serving) {
        replica.clear_needs_marker_quorum();
      }
    }
  }
  co_return result;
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

void MarkerSender::RecordDelivery(ReplicaId id, uint64_t revision, bool is_on_every_node) {
  context_.UpdateReplica(
      id,
      [=](CatalogStore::Draft& draft, proto::ReplicaRecord& replica) {
        if (replica.pending_marker_revision() != revision) return;
        replica.clear_needs_marker_quorum();
        if (!is_on_every_node) return;
        replica.clear_pending_marker_revision();
        if (replica.state() == proto::REPLICA_STATE_DELETED) EraseReplica(draft.title, id);
      },
      lifetime_.Bind([this, id](const Result<>&) { deliveries_[id].is_being_recorded = false; }));
}

}  // namespace stripecast
