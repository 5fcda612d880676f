#include "headend/recovery/orphan_collector.h"

#include <spdlog/spdlog.h>

#include "headend/recovery/marker_evidence.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 5s;

}  // namespace

void OrphanCollector::CollectOrphans() {
  if (erasures_.running_count() != 0) return;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (!group.is_owned) continue;
    std::set<ReplicaId> ids;
    for (const SlotView& slot : group.slots) {
      for (const uint64_t id : slot.status.storage().unmarked_replica_ids()) {
        if (context_.store.FindByReplica(ReplicaId{id}) == nullptr) ids.insert(ReplicaId{id});
      }
    }
    for (const ReplicaId id : ids) erasures_.AddTask(EraseOrphan(group.config, id));
    if (group.GetFaultySlots() == 0 &&
        std::ranges::count(context_.store.state().partly_read_group_ids(), group.config.group_id()) != 0) {
      erasures_.AddTask(EraseUnacknowledgedReplicas(group.config));
    }
  }
}

Task<> OrphanCollector::EraseOrphan(proto::GroupConfig group, ReplicaId id) {
  Result<> result = co_await detector_.ConfirmLatestState();
  if (!result || context_.store.FindByReplica(id) != nullptr) co_return result;

  proto::CatalogStamp stamp = context_.store.state().stamp();
  result = co_await CheckReplicaIsUnpublished(context_, group, id);
  if (!result) co_return result;
  co_return co_await SendTombstone(group, id, std::move(stamp));
}

// An acknowledged marker is on a write quorum, so the restore has read it. No marker of an earlier epoch is added
// later.
Task<> OrphanCollector::EraseUnacknowledgedReplicas(proto::GroupConfig group) {
  Result<> result = co_await detector_.ConfirmLatestState();
  const proto::CatalogStamp stamp = context_.store.state().stamp();
  std::set<ReplicaId> ids;
  const std::function<void(proto::MarkerPage&)> add_page = [&](const proto::MarkerPage& page) {
    for (const proto::ReplicaMarker& marker : page.markers()) {
      const ReplicaId id{marker.replica().replica_id()};
      if (marker.state() != proto::REPLICA_STATE_DELETED && marker.replica().group() == group.group() &&
          GetEpoch(marker.revision()) < stamp.epoch() && context_.store.FindByReplica(id) == nullptr) {
        ids.insert(id);
      }
    }
  };
  for (SlotIndex slot = 0; result && std::cmp_less(slot, group.slots_size()); ++slot) {
    result = co_await ListSlotMarkers(context_, group, slot, add_page);
  }
  for (const ReplicaId id : ids) {
    if (result) result = context_.store.CheckEpoch(stamp.epoch());
    if (result && context_.store.FindByReplica(id) == nullptr) result = co_await SendTombstone(group, id, stamp);
  }
  const CatalogStore::StateEdit mark_read = [&store = context_.store, epoch = stamp.epoch(),
                                             group_id = group.group_id()](CatalogStore::StateDraft& draft) {
    auto& group_ids = *draft.state.mutable_partly_read_group_ids();
    group_ids.erase(std::remove(group_ids.begin(), group_ids.end(), group_id), group_ids.end());
    return store.CheckEpoch(epoch);
  };
  if (result) result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, mark_read);
  co_return result;
}

Task<> OrphanCollector::SendTombstone(const proto::GroupConfig& group, ReplicaId id, proto::CatalogStamp stamp) {
  spdlog::info("erasing replica {} of group {}, which was never acknowledged", FormatId(id), group.group());
  proto::PutMarkersRequest request;
  *request.mutable_stamp() = std::move(stamp);
  proto::ReplicaMarker& tombstone = *request.add_markers();
  tombstone.set_state(proto::REPLICA_STATE_DELETED);
  tombstone.mutable_replica()->set_replica_id(std::to_underlying(id));
  tombstone.mutable_replica()->set_group(group.group());
  return CallAsync(&CatalogContext::CallSlots<proto::PutMarkersRequest>, context_, group, ~SlotMask{0}, request,
                   kRequestTimeout);
}

}  // namespace stripecast
