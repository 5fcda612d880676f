#include "headend/catalog/marker_sender.h"

#include <bit>

#include "base/hash.h"
#include "headend/catalog/title_copy.h"
#include "protocol/group_config.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kRetryDelay = 1s;
// The view of another owner's group lags, so a drain that was just cancelled or space that was just freed can make it
// seem that no group takes a copy. A replaced version loses copies only after that has held for this long.
constexpr Duration kMinNoTargetDuration = 3s;
constexpr int kMaxMarkersPerRequest = 256;
// The groups with pending markers share these in each call. A title takes about 8 µs, and all are pending while a node
// looks dead. A limit for each group alone would then make a slow head-end slower, until it loses its groups.
constexpr size_t kMaxScannedTitleCount = 1024;
constexpr size_t kMaxActiveTitleCount = 256;
// For one group.
constexpr size_t kMinWindowSize = 4;
constexpr size_t kMaxWindowSize = 64;
// Less than one transaction, so that a user's update never queues behind a backlog of receipts.
constexpr size_t kMaxRecordingCount = 60;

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

bool HasFewerCopiesThanPredecessor(const proto::TitleRecord& title) {
  std::set<GroupIndex> earlier_groups;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (IsRetiring(replica) && replica.version() != title.current_version())
      earlier_groups.insert(replica.info().group());
  }
  return CountCopyGroups(title, [](const TitleCopy& copy) { return copy.GetParts(IsServing).any(); }) <
         earlier_groups.size();
}

bool AwaitsWithdrawal(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  return replica.version() < title.current_version() && IsRetiring(replica) && replica.needs_marker_quorum();
}

size_t CountWaitingReplicas(const proto::TitleRecord& title) {
  return std::ranges::count_if(title.replicas(), [&title](const proto::ReplicaRecord& replica) {
    return IsServing(replica) && AwaitsAddedTrack(title, replica.info().group());
  });
}

}  // namespace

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

ReplicaId MakeRightsTombstoneId(const proto::TitleRecord& title, const proto::GroupConfig& group) {
  return ReplicaId{MixHash(title.title_id(), group.group_id())};
}

proto::ReplicaMarker MakeRightsTombstone(proto::TitleRecord title, const proto::GroupConfig& group) {
  uint64_t named_version = GetNamedVersion(title);
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (AwaitsWithdrawal(title, replica)) named_version = std::min(named_version, replica.version());
  }
  AddTombstone(title, MakeRightsTombstoneId(title, group), group);
  proto::ReplicaMarker marker = MakeMarker(title, *title.replicas().rbegin());
  marker.set_current_version(named_version);
  return marker;
}

bool MarkerSender::IsConfirmed(const proto::TitleRecord& title) const {
  return detector_.IsConfirmed(context_.store.state().sequence()) ||
         detector_.IsConfirmed(context_.store.index().entries().at(title.name()).sequence);
}

bool MarkerSender::MayGetFurtherCopy(const proto::TitleRecord& title) const {
  if (!LacksPreparedCopies(title)) return false;
  const std::pair key(title.title_id(), title.current_version());
  // A group that is not readable takes no copy now, but may be the only one that can.
  const auto is_readable = [](const auto& entry) { return entry.second.IsReadable(); };
  const bool would_lose_copy = HasFewerCopiesThanPredecessor(title);
  if (context_.AwaitsCopies(title) ||
      (would_lose_copy && !std::ranges::all_of(context_.cluster.GetGroups(), is_readable))) {
    no_target_times_.erase(key);
    return true;
  }
  const TimePoint now = context_.loop.Now();
  return would_lose_copy && now < no_target_times_.try_emplace(key, now).first->second + kMinNoTargetDuration;
}

Result<> MarkerSender::CheckSuccessor(const proto::TitleRecord& title) const {
  if (!IsWithdrawalPending(title)) return {};
  if (IsTitleDamaged(title, context_.GetIntactPredicate())) {
    return MakeError(ErrorCode::kUnavailable,
                     "version {} of \"{}\" is in the catalog but not readable, so the previous one is kept; start "
                     "the nodes of its group, or abandon that group",
                     title.current_version(), title.name());
  }
  if (MayGetFurtherCopy(title)) {
    return MakeError(
        ErrorCode::kUnavailable,
        "version {} of \"{}\" is in the catalog but has fewer than its {} prepared copies, so the previous "
        "one is kept; start any nodes that are down, and retry",
        title.current_version(), title.name(), title.prepared_copy_count());
  }
  return {};
}

bool MarkerSender::IsSendable(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) const {
  if (!IsConfirmed(title)) return false;
  if (IsServing(replica)) return !AwaitsAddedTrack(title, replica.info().group());
  const bool is_replaced = IsRetiring(replica) && replica.version() != title.current_version();
  return IsCurrentVersionDurable(title) && (!is_replaced || CheckSuccessor(title));
}

bool MarkerSender::NeedsConfirmation() const {
  const proto::CatalogState& state = context_.store.state();
  if (!state.is_complete() || detector_.IsConfirmed(state.sequence())) return false;
  return has_unconfirmed_title_ ||
         std::ranges::any_of(context_.store.index().pending_replicas(), [this](const auto& entry) {
           const proto::ReplicaRecord& replica = *entry.second.record;
           return !IsWriting(replica) && context_.FindOwnedGroup(replica) != nullptr &&
                  !IsConfirmed(*entry.second.title);
         });
}

void MarkerSender::SendPendingMarkers() {
  const auto has_work = [this](GroupIndex index) {
    const GroupView* group = context_.cluster.FindGroup(index);
    return group != nullptr && group->is_owned && context_.IsRestored(*group) &&
           !context_.store.index().GetGroupContents(index).pending_marker_titles.empty();
  };
  std::erase_if(deliveries_, [&](const auto& item) { return !has_work(item.first); });
  std::erase_if(next_send_times_, [&](const auto& item) { return item.second <= context_.loop.Now(); });
  std::erase_if(no_target_times_, [this](const auto& item) {
    const proto::TitleRecord* title = context_.store.FindById(TitleId{item.first.first});
    return title == nullptr || !IsWithdrawalPending(*title);
  });
  has_unconfirmed_title_ = false;
  if (!context_.store.state().is_complete()) return;
  // The groups take turns in recording their receipts.
  const auto& groups = context_.cluster.GetGroups();
  const size_t group_count = std::ranges::count_if(groups, [&](const auto& item) { return has_work(item.first); });
  auto group = groups.upper_bound(last_recording_group_);
  for (size_t count = groups.size(); count > 0; --count, ++group) {
    if (group == groups.end()) group = groups.begin();
    if (has_work(group->first)) SendGroupMarkers(group->second, group_count);
  }
}

// The scan is circular, and the next one starts at the first active title. So those that only a dead node lacks, which
// stay pending, do not hide the others.
void MarkerSender::SendGroupMarkers(const GroupView& group, size_t group_count) {
  const size_t window_size = std::clamp(kMaxActiveTitleCount / group_count, kMinWindowSize, kMaxWindowSize);
  const size_t scan_size = std::max(kMaxScannedTitleCount / group_count, window_size);
  const auto& titles = context_.store.index().GetGroupContents(group.config.group()).pending_marker_titles;
  GroupDeliveries& deliveries = deliveries_[group.config.group()];
  if (deliveries.by_title.size() > 2 * titles.size()) {
    std::erase_if(deliveries.by_title, [&titles](const auto& item) { return !titles.contains(item.first); });
  }
  Requests requests;
  size_t active_count = 0;
  auto title = titles.lower_bound(deliveries.next_title_id);
  for (size_t count = std::min(titles.size(), scan_size); count > 0 && active_count < window_size; --count, ++title) {
    if (title == titles.end()) title = titles.begin();
    if (active_count == 0) deliveries.next_title_id = title->first;
    if (AdvanceTitle(group, *title->second, requests)) ++active_count;
  }
  for (auto& [slot, batch] : requests) {
    proto::PutMarkersRequest& request = batch.request;
    *request.mutable_target() = GetSlotTarget(group.config, slot);
    *request.mutable_stamp() = context_.store.state().stamp();
    SendRequest(GetSlotAddress(group.config, slot), request);
  }
}

bool MarkerSender::AdvanceTitle(const GroupView& group, const proto::TitleRecord& title, Requests& requests) {
  auto& deliveries = deliveries_[group.config.group()].by_title[TitleId{title.title_id()}];
  if (!IsConfirmed(title)) {
    has_unconfirmed_title_ = true;
    return false;
  }
  std::vector<const proto::ReplicaRecord*> replicas;
  std::vector<Receipt> receipts;
  SlotMask lacking_slots = 0;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const uint64_t revision = replica.pending_marker_revision();
    if (replica.info().group() != group.config.group() || revision == 0) continue;
    if (!IsSendable(title, replica)) continue;
    replicas.push_back(&replica);
    Delivery& delivery = deliveries[GetReplicaId(replica)];
    if (delivery.revision != revision) delivery = {revision};
    SlotMask missing_slots = 0;
    for (int slot = 0; slot < group.config.slots_size(); ++slot) {
      if (!delivery.acknowledging_node_ids.contains(group.config.slots(slot).node_id()))
        missing_slots |= GetSlotBit(slot);
    }
    lacking_slots |= missing_slots;
    const bool is_delivered = IsDelivered(replica, group, missing_slots);
    if (is_delivered || (HasWriteQuorum(group, missing_slots) && replica.needs_marker_quorum())) {
      receipts.push_back({GetReplicaId(replica), revision, is_delivered});
    }
  }
  bool is_active = !receipts.empty();
  if (is_active && recording_title_ids_.size() < kMaxRecordingCount &&
      recording_title_ids_.insert(title.title_id()).second) {
    last_recording_group_ = group.config.group();
    RecordReceipts(title, std::move(receipts));
  }
  for (int slot = 0; slot < group.config.slots_size(); ++slot) {
    if (!HasSlot(lacking_slots, slot)) continue;
    const auto send_time = next_send_times_.find(group.config.slots(slot).node_id());
    const bool is_idle = send_time == next_send_times_.end();
    const bool has_failed = !is_idle && send_time->second != TimePoint::max();
    is_active |= !has_failed && !HasSlot(group.unreachable_slots | group.suspected_slots, slot);
    if (!is_idle) continue;
    auto& [request, budget] = requests[slot];
    if (request.markers_size() >= kMaxMarkersPerRequest || budget.IsFull()) continue;
    // The markers of one title travel together, so that a node does not learn of only some of its parts.
    for (const proto::ReplicaRecord* replica : replicas)
      budget.AddItem((*request.add_markers() = MakeMarker(title, *replica)).ByteSizeLong());
  }
  return is_active;
}

Task<> MarkerSender::SendTitleMarkers(proto::TitleRecord title, bool is_media_change) {
  const proto::CatalogStamp stamp = context_.store.state().stamp();
  Result<> result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  if (result) result = context_.store.CheckEpoch(stamp.epoch());
  if (result) result = context_.CheckComplete();
  if (!result) co_return result;
  // A first version has a new title id and withdraws nothing, so its order among other changes does not matter.
  const Result<> confirmed = detector_.CheckQuorum();
  if (!confirmed && !IsFirstPublication(title)) co_return confirmed;
  const Result<> witnessed = detector_.CheckHalfOfWitnesses();

  // Each pass makes at least one added track durable, for which other copies have waited.
  size_t waiting_count = 0;
  do {
    waiting_count = CountWaitingReplicas(title);
    result = co_await SendToAllGroups(title, stamp, /*is_serving=*/true);
  } while (result && CountWaitingReplicas(title) < waiting_count);
  if (!IsCurrentVersionDurable(title)) co_return result;
  if (is_media_change && !result && IsTrackChangePending(title)) co_return result;
  if (!witnessed) co_return witnessed;
  if (auto checked = CheckSuccessor(title); !checked) {
    if (is_media_change) co_return checked;
    co_return co_await SendRightsToPredecessors(std::move(title), stamp);
  }
  if (confirmed) result = co_await SendToAllGroups(title, stamp, /*is_serving=*/false);
  co_return IsWithdrawalPending(title) ? result : Result<>();
}

Task<> MarkerSender::StorePreparation(proto::TitleRecord title) {
  for (auto& replica : *title.mutable_replicas()) {
    if (IsServing(replica) && replica.pending_marker_revision() != 0) replica.set_needs_marker_quorum(true);
  }
  const Result<> stored = co_await SendTitleMarkers(std::move(title), /*is_media_change=*/false);
  // Only the revisions of confirmed states are ordered.
  co_return stored ? detector_.CheckQuorum() : stored;
}

Task<> MarkerSender::SendRightsToPredecessors(proto::TitleRecord title, proto::CatalogStamp stamp) {
  std::map<GroupIndex, Task<>> calls;
  Result<> result;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const GroupIndex index = replica.info().group();
    if (!AwaitsWithdrawal(title, replica) || calls.contains(index)) continue;
    const GroupView* group = context_.cluster.FindGroup(index);
    if (group == nullptr) {
      result = MakeError(ErrorCode::kUnavailable, "group {} has not registered yet", index);
      continue;
    }
    proto::PutMarkersRequest request;
    *request.add_markers() = MakeRightsTombstone(title, group->config);
    *request.mutable_stamp() = stamp;
    calls.emplace(index, PutMarkers(context_.headend.rpc_client, group->config, std::move(request)));
  }
  for (const auto& call : calls) {
    const Result<> stored = co_await call.second;
    if (!stored) result = stored;
  }
  co_return result;
}

Task<> MarkerSender::SendToAllGroups(proto::TitleRecord& title, const proto::CatalogStamp& stamp, bool is_serving) {
  std::map<GroupIndex, proto::PutMarkersRequest> requests;
  for (const auto& replica : title.replicas()) {
    if (replica.pending_marker_revision() == 0 || IsServing(replica) != is_serving) continue;
    if (is_serving && AwaitsAddedTrack(title, replica.info().group())) continue;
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
  std::vector<std::tuple<TitleId, ReplicaId, uint64_t>> revisions;
  for (const auto& marker : request.markers()) {
    revisions.emplace_back(TitleId{marker.title().title_id()}, ReplicaId{marker.replica().replica_id()},
                           marker.revision());
  }
  next_send_times_[node_id] = TimePoint::max();
  context_.headend.rpc_client.Call<proto::Empty>(
      address, request, kRequestTimeout,
      lifetime_.Bind([this, node_id, group = request.target().group(),
                      revisions = std::move(revisions)](const Result<proto::Empty>& reply) {
        next_send_times_[node_id] = context_.loop.Now() + (reply ? Duration() : kRetryDelay);
        if (!reply) return;
        for (const auto& [title_id, id, revision] : revisions) {
          Delivery& delivery = deliveries_[group].by_title[title_id][id];
          if (delivery.revision <= revision) delivery.acknowledging_node_ids.insert(node_id);
        }
      }));
}

void MarkerSender::RecordReceipts(const proto::TitleRecord& title, std::vector<Receipt> receipts) {
  const auto record = [receipts = std::move(receipts)](CatalogStore::Draft& draft) {
    for (const Receipt& receipt : receipts) {
      proto::ReplicaRecord* replica = FindMutableReplica(draft.title, receipt.replica_id);
      if (replica == nullptr || replica->pending_marker_revision() != receipt.revision) continue;
      replica->clear_needs_marker_quorum();
      if (!receipt.is_on_every_node) continue;
      replica->clear_pending_marker_revision();
      if (replica->state() == proto::REPLICA_STATE_DELETED) EraseReplica(draft.title, receipt.replica_id);
    }
    return Result<>();
  };
  context_.store.UpdateTitle(title.name(), record, lifetime_.Bind([this, id = title.title_id()](const Result<>&) {
    recording_title_ids_.erase(id);
  }));
}

}  // namespace stripecast
