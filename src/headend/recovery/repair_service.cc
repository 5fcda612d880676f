#include "headend/recovery/repair_service.h"

#include <bit>

#include "io/loop_tasks.h"
#include "protocol/page_budget.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConcurrentUpdates = 256;
constexpr Duration kDamageRecordTimeout = 3s;
constexpr Duration kDamageCheckInterval = 50ms;

// Returns the replicas in `group` of the titles that have changed since `known_sequence`, or nullopt if they fill more
// than a page.
std::optional<decltype(GroupContents::replicas)> ListChangedReplicas(const CatalogIndex& index, GroupIndex group,
                                                                     uint64_t known_sequence) {
  const auto& titles = index.GetGroupContents(group).titles_by_sequence;
  decltype(GroupContents::replicas) replicas;
  for (auto title = titles.upper_bound(known_sequence); title != titles.end(); ++title) {
    for (const proto::ReplicaRecord& replica : title->second->replicas()) {
      if (replica.info().group() == group) replicas[GetReplicaId(replica)] = title->second;
    }
    if (replicas.size() > PageBudget::kMaxItemCount) return std::nullopt;
  }
  return replicas;
}

}  // namespace

RepairService::RepairService(const CatalogContext& context, RollbackDetector& detector,
                             const MarkerSender& marker_sender)
    : context_(context), detector_(detector), marker_sender_(marker_sender) {
  RpcServer& server = context.headend.rpc_server;
  server.AddMethod<proto::ListGroupReplicasRequest>(Role::kServer, [this](auto request, RpcResponder responder) {
    calls_.AddTask(RespondWithResult(std::move(responder), ListGroupReplicas(std::move(request))));
  });
  server.AddMethod<proto::LocateAlternatesRequest>(Role::kServer, [this](const auto& request, const auto& responder) {
    responder.Reply(LocateAlternates(request.marker()));
  });
  server.AddMethod<proto::AwaitDamageRecordRequest>(Role::kServer, [this](const auto& request, RpcResponder responder) {
    calls_.AddTask(RespondWithResult(std::move(responder), AwaitDamageRecord(ReplicaId{request.replica_id()})));
  });
}

void RepairService::RecordDamage() {
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (!group.is_owned) continue;
    const GroupContents& contents = context_.store.index().GetGroupContents(index);
    std::set<ReplicaId> reported_replicas;
    for (const SlotView& slot : group.slots) {
      for (const uint64_t id : slot.status.storage().damaged_replica_ids()) reported_replicas.insert(ReplicaId{id});
    }
    for (const ReplicaId id : reported_replicas) {
      if (contents.replicas.contains(id) && !contents.damaged_replicas.contains(id)) SetDamaged(id, true);
    }
    // A silent, rebuilding or unverified node may not have reported its damage, but a loss needs two such slots.
    if (!group.CanTolerate(group.GetUnreliableSlots())) continue;
    for (const ReplicaId id : contents.damaged_replicas) {
      if (!reported_replicas.contains(id)) SetDamaged(id, false);
    }
  }
}

// The node's periodic report stays the only source, because an older one in flight would undo a direct write.
Task<> RepairService::AwaitDamageRecord(ReplicaId id) {
  for (const TimePoint deadline = context_.loop.Now() + kDamageRecordTimeout; context_.loop.Now() < deadline;) {
    const proto::TitleRecord* title = context_.store.FindByReplica(id);
    if (title == nullptr || FindReplica(*title, id)->is_damaged()) co_return {};
    RecordDamage();
    co_await SleepFor(context_.loop, kDamageCheckInterval);
  }
  co_return MakeError(ErrorCode::kTimeout, "the damage of replica {} was not recorded within {} s", FormatId(id),
                      ToSeconds(kDamageRecordTimeout));
}

Task<proto::MarkerPage> RepairService::ListGroupReplicas(proto::ListGroupReplicasRequest request) {
  Result<> refreshed = co_await CallAsync(&CatalogStore::Refresh, context_.store);
  if (refreshed && !detector_.IsConfirmed(context_.store.state().sequence())) {
    refreshed = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  }
  if (!refreshed) co_return ForwardError(refreshed);
  const GroupView* group = context_.cluster.FindGroup(request.group());
  if (group == nullptr || !context_.IsRestored(*group)) {
    co_return MakeError(ErrorCode::kUnavailable, "the catalog has not read the markers of group {} yet",
                        request.group());
  }
  std::map<ReplicaId, double> popularities;
  const proto::GroupDemand demand = context_.demand.GetGroupDemand(request.group()).value_or(proto::GroupDemand());
  for (const auto& replica : demand.replicas()) {
    popularities[ReplicaId{replica.replica_id()}] = replica.admitted_bits_per_second();
  }

  const CatalogIndex& index = context_.store.index();
  const uint64_t catalog_id = context_.store.state().catalog_id();
  const uint64_t known_sequence =
      request.known_state().catalog_id() == catalog_id ? request.known_state().sequence() : 0;
  uint64_t listed_sequence = detector_.GetConfirmedSequence();
  proto::MarkerPage page;
  size_t scanned_count = 0;
  PageBudget budget;
  const auto changed_replicas = ListChangedReplicas(index, request.group(), known_sequence);
  const auto& replicas = changed_replicas ? *changed_replicas : index.GetGroupContents(request.group()).replicas;
  for (auto it = replicas.upper_bound(ReplicaId{request.after_replica_id()}); it != replicas.end(); ++it) {
    const auto& [id, title] = *it;
    if (++scanned_count > PageBudget::kMaxItemCount || budget.IsFull()) {
      page.set_next_after_replica_id(std::to_underlying(std::prev(it)->first));
      break;
    }
    const uint64_t sequence = index.entries().at(title->name()).sequence;
    const proto::ReplicaRecord& replica = *index.FindReplica(id).record;
    if (sequence <= known_sequence || IsWriting(replica)) continue;
    if (marker_sender_.IsSendable(*title, replica)) {
      budget.AddItem((*page.add_markers() = MakeMarker(*title, replica)).ByteSizeLong());
      page.add_popularities(popularities[id]);
      continue;
    }
    listed_sequence = std::min(listed_sequence, sequence - 1);
    if (IsServing(replica) && replica.needs_marker_quorum()) page.add_withheld_replica_ids(std::to_underlying(id));
  }
  page.mutable_listed_state()->set_catalog_id(catalog_id);
  page.mutable_listed_state()->set_sequence(listed_sequence);
  co_return page;
}

proto::AlternateReplicas RepairService::LocateAlternates(const proto::ReplicaMarker& marker) const {
  const proto::TitleRecord* title = context_.store.FindById(TitleId{marker.title().title_id()});
  const proto::TitleInfo* version = title == nullptr ? nullptr : FindVersion(*title, marker.title().version());
  if (version == nullptr) return {};
  proto::AlternateReplicas alternates;
  alternates.set_are_exhausted(context_.store.CheckComplete().has_value());
  for (const auto* other : context_.RankReplicas(*title, version->version(), GetPartIndex(marker.replica()))) {
    if (other->info().replica_id() == marker.replica().replica_id()) continue;
    *alternates.add_replicas() = context_.LocateReplica(*other);
    if (context_.IsIntact(*other) || !context_.cluster.FindGroup(other->info().group())->IsReadable()) {
      alternates.set_are_exhausted(false);
    }
  }
  return alternates;
}

void RepairService::SetDamaged(ReplicaId id, bool is_damaged) {
  if (updating_replicas_.size() >= kMaxConcurrentUpdates || !updating_replicas_.insert(id).second) return;
  context_.UpdateReplica(
      id, [is_damaged](CatalogStore::Draft&, proto::ReplicaRecord& replica) { replica.set_is_damaged(is_damaged); },
      lifetime_.Bind([this, id](const Result<>&) { updating_replicas_.erase(id); }));
}

}  // namespace stripecast
