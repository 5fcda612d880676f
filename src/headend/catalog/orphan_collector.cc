#include "headend/catalog/orphan_collector.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/marker_evidence.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 5s;

}  // namespace

void OrphanCollector::CollectOrphans() {
  if (erasures_.running_count() != 0 || !context_.CheckComplete()) return;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (!group.is_owned) continue;
    std::set<ReplicaId> ids;
    for (const SlotView& slot : group.slots) {
      for (const uint64_t id : slot.status.storage().unmarked_replica_ids()) {
        if (context_.store.FindByReplica(ReplicaId{id}) == nullptr) ids.insert(ReplicaId{id});
      }
    }
    for (const ReplicaId id : ids) erasures_.AddTask(EraseOrphan(group.config, id));
  }
}

Task<> OrphanCollector::EraseOrphan(proto::GroupConfig group, ReplicaId id) {
  Result<> result = co_await detector_.ConfirmLatestState();
  if (!result || context_.store.FindByReplica(id) != nullptr) co_return result;

  proto::PutMarkersRequest request;
  *request.mutable_stamp() = context_.store.state().stamp();
  proto::ReplicaMarker& tombstone = *request.add_markers();
  tombstone.set_state(proto::REPLICA_STATE_DELETED);
  tombstone.mutable_replica()->set_replica_id(std::to_underlying(id));
  tombstone.mutable_replica()->set_group(group.group());
  result = co_await CheckReplicaIsUnpublished(context_, group, id);
  if (!result) co_return result;
  spdlog::info("erasing replica {} of group {}, which was never published", FormatId(id), group.group());
  co_return co_await CallAsync(&CatalogContext::CallSlots<proto::PutMarkersRequest>, context_, group, ~SlotMask{0},
                               request, kRequestTimeout);
}

}  // namespace stripecast
