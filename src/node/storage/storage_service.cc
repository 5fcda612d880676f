#include "node/storage/storage_service.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "node/storage/file_checker.h"
#include "node/storage/garbage_collector.h"
#include "node/storage/marker_sync.h"
#include "node/storage/piece_server.h"
#include "node/storage/rebuilder.h"
#include "node/storage/replicator.h"
#include "node/storage/scrub_schedule.h"
#include "node/storage/upload_receiver.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kStatusRefreshInterval = 1s;
constexpr Duration kStuckRequestCheckInterval = 1s;
constexpr Duration kCollectionInterval = 15s;
constexpr Duration kDamageRecordTimeout = 4s;

class StorageServiceImpl final : public StorageService {
 public:
  explicit StorageServiceImpl(const StorageContext& context)
      : context_(context),
        collector_(context_),
        uploads_(context_),
        piece_server_(context_),
        replicator_(context_),
        scrubber_(context_),
        scrub_schedule_(context_, scrubber_) {
    context.store.SetLossPredicate([this](ReplicaId id, std::optional<PieceId> piece) {
      return piece ? scrubber_.repairer().IsLost(id, *piece) : slot_state_ && slot_state_->rebuilder.IsLost(id);
    });
    AddClientMethods();
    AddServerMethods();
    context.membership.AddObserver(lifetime_.Bind([this] { UpdateAssignment(); }));
    UpdateAssignment();
    tasks_.AddTask(RefreshStatusPeriodically());
    tasks_.AddTask(CollectPeriodically());
    tasks_.AddTask(FailStuckRequestsPeriodically());
  }

  [[nodiscard]] proto::StorageStatus GetStatus() const override {
    proto::StorageStatus status;
    const ReplicaDirectory& directory = context_.directory;
    status.set_total_bytes(directory.space().total_bytes);
    status.set_free_bytes(directory.space().free_bytes);
    status.set_stored_bytes(directory.stored_bytes());
    status.set_has_known_damage(!directory.flags().empty() || scrubber_.is_disk_suspect());
    const proto::GroupConfig& group = context_.membership.GetGroupConfig();
    const proto::GroupEntry* entry = FindGroupEntry(context_.marker_log.stamp(), group.group());
    status.set_has_catalog_records((entry != nullptr && entry->group_id() == group.group_id()) ||
                                   !context_.marker_log.markers().empty());
    if (!slot_state_) return status;
    status.set_has_unverified_data(!slot_state_->file_checker.HasCheckedManifests() || scrubber_.HasUnverifiedData() ||
                                   slot_state_->rebuilder.HasUnconfirmedLoss());
    if (slot_state_->marker_sync->IsComplete() && slot_state_->rebuilder.IsComplete()) {
      status.set_complete_epoch(slot_state_->assignment.epoch);
    }
    slot_state_->rebuilder.FillStatus(status);
    // So far these are the rebuilder's lost replicas, for which every former holder is kept.
    if (status.damaged_replica_ids().empty()) {
      for (std::string& address : scrubber_.repairer().ListExhaustedFormerHolders()) {
        status.add_exhausted_former_holders(std::move(address));
      }
    }
    if (status.has_unverified_data()) {
      status.set_rebuild_failure_ms(
          std::max<uint64_t>(status.rebuild_failure_ms(), context_.store.GetRepairFailureDuration() / 1ms));
    }
    for (const ReplicaId id : collector_.unmarked_replicas()) {
      if (!context_.marker_log.HasFinalMarker(id)) status.add_unmarked_replica_ids(std::to_underlying(id));
    }
    for (const ReplicaFile& flag : directory.flags()) {
      if (flag.kind == FileKind::kDamageFlag && context_.store.CheckKey(flag.key) &&
          context_.store.HasReplica(flag.key.id))
        status.add_damaged_replica_ids(std::to_underlying(flag.key.id));
    }
    std::sort(status.mutable_damaged_replica_ids()->begin(), status.mutable_damaged_replica_ids()->end());
    return status;
  }

 private:
  struct Assignment {
    GroupIndex group = 0;
    SlotIndex slot = 0;
    uint64_t epoch = 0;
    bool operator==(const Assignment&) const = default;
  };

  // The latest epoch of any slot, the suspected slots and the running former holders. A change can make lost data
  // recoverable.
  using Sources = std::tuple<uint64_t, SlotMask, std::vector<std::string>>;

  // The work that ends when the node loses its slot.
  struct SlotState {
    SlotState(Assignment new_assignment, const StorageContext& context, Scrubber& scrubber)
        : assignment(new_assignment), rebuilder(context, scrubber), file_checker(context) {}

    Assignment assignment;
    Rebuilder rebuilder;
    FileChecker file_checker;
    std::optional<MarkerSync> marker_sync;
  };

  // Serves `Request` with `handler(request)`, which returns a Task.
  template <typename Request>
  void AddMethod(Role role, auto handler) {
    context_.node.rpc_server.AddMethod<Request>(
        role, lifetime_.Bind([=, this](Request request, RpcResponder responder) {
          tasks_.AddTask(RespondWithResult(std::move(responder), handler(std::move(request))));
        }));
  }

  // Serves a `Request` whose target must be this node with `handler(request, payload)`, which returns a Task.
  template <typename Request>
  void AddSlotMethod(Role role, auto handler) {
    context_.node.rpc_server.AddMethodWithPayload<Request>(
        role, lifetime_.Bind([=, this](const Request& request, const Buffer& payload, RpcResponder responder) {
          if (const auto valid = CheckTarget(request.target()); !valid) return responder.Fail(ForwardError(valid));
          const uint64_t id = ++last_request_id_;
          pending_requests_.try_emplace(id, request.target(), std::move(responder));
          tasks_.AddTask(FinishRequest(id, handler(request, payload)));
        }));
  }

  template <typename T>
  Task<> FinishRequest(uint64_t id, Task<T> task) {
    const auto result = co_await task;
    if (const auto request = pending_requests_.extract(id)) SendResult(request.mapped().second, result);
    co_return {};
  }

  // A hung disk never completes them, and their callers would wait for a timeout that allows for a busy one.
  Task<> FailStuckRequestsPeriodically() {
    while (true) {
      const uint64_t last_old_id = last_request_id_;
      co_await SleepFor(context_.loop, kStuckRequestCheckInterval);
      for (auto request = pending_requests_.begin();
           request != pending_requests_.end() && request->first <= last_old_id;) {
        const auto& [target, responder] = request->second;
        Result<> valid = CheckTarget(target);
        if (valid && !context_.membership.IsHealthy()) {
          valid = MakeError(ErrorCode::kUnavailable, "the disk of node {} has failed", context_.node.options.name);
        }
        if (!valid) responder.Fail(ForwardError(valid));
        request = valid ? std::next(request) : pending_requests_.erase(request);
      }
    }
  }

  static ReplicaKey GetTargetKey(const proto::SlotTarget& target, uint64_t replica_id) {
    return {ReplicaId{replica_id}, target.group(), target.slot()};
  }

  void AddClientMethods() {
    AddSlotMethod<proto::WritePiecesRequest>(Role::kIngest, [this](const auto& request, const Buffer& pieces) {
      return uploads_.WritePieces(GetTargetKey(request.target(), request.replica_id()), request, pieces);
    });
    AddSlotMethod<proto::PrepareReplicaRequest>(Role::kIngest, [this](const auto& request, const Buffer& manifest) {
      return uploads_.PrepareReplica(GetTargetKey(request.target(), request.replica().replica_id()), request, manifest);
    });
    AddMethod<proto::GetManifestRequest>(Role::kIngest, [this](const auto& request) {
      return piece_server_.GetManifest(ReplicaId{request.replica_id()});
    });
    context_.node.rpc_server.AddMethod<proto::ReadPiecesRequest>(
        Role::kIngest, lifetime_.Bind([this](proto::ReadPiecesRequest request, RpcResponder responder) {
          tasks_.AddTask(piece_server_.ServePieces(std::move(request), std::move(responder)));
        }));
    AddSlotMethod<proto::ScrubReplicaRequest>(Role::kIngest, [this](const auto& request, const Buffer&) {
      return VerifyReplica(ReplicaId{request.replica_id()});
    });
  }

  void AddServerMethods() {
    AddSlotMethod<proto::PutMarkersRequest>(Role::kServer,
                                            [this](const auto& request, const Buffer&) { return PutMarkers(request); });
    AddSlotMethod<proto::BuildMirrorRequest>(
        Role::kServer, [this](const auto& request, const Buffer&) { return BuildMirror(request); });
    AddMethod<proto::ExchangeStampRequest>(Role::kServer,
                                           [this](const auto& request) { return ExchangeStamp(request); });
    AddSlotMethod<proto::CopyReplicaRequest>(Role::kServer, [this](const auto& request, const Buffer&) {
      return replicator_.CopyReplica(GetTargetKey(request.target(), request.replica().replica_id()), request);
    });
    AddSlotMethod<proto::ProbeReplicaRequest>(Role::kServer, [this](const auto& request, const Buffer&) {
      return ProbeReplica(ReplicaId{request.replica_id()});
    });
    // An operator uses the next three to export the titles of an abandoned group.
    AddMethod<proto::GetFormerManifestRequest>(Role::kAdmin, [this](const auto& request) {
      return piece_server_.GetFormerManifest({ReplicaId{request.replica_id()}, request.group(), request.slot()});
    });
    context_.node.rpc_server.AddMethod<proto::ReadLayerRangeRequest>(
        Role::kAdmin, lifetime_.Bind([this](proto::ReadLayerRangeRequest request, RpcResponder responder) {
          tasks_.AddTask(piece_server_.ServeLayerRange(std::move(request), std::move(responder)));
        }));
    AddMethod<proto::ListMarkersRequest>(Role::kAdmin, [this](const auto& request) { return ServeMarkers(request); });
    AddMethod<proto::GetMarkersRequest>(Role::kServer, [this](const auto& request) { return GetMarkers(request); });
  }

  [[nodiscard]] Result<> CheckTarget(const proto::SlotTarget& target) const {
    if (slot_state_ && NodeId{target.node_id()} == context_.membership.GetNodeId() &&
        target.group() == slot_state_->assignment.group && target.slot() == slot_state_->assignment.slot) {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "node {} does not hold slot {} of group {} as {:016x}",
                     context_.node.options.name, target.slot(), target.group(), target.node_id());
  }

  void UpdateAssignment() {
    const auto slot = context_.membership.GetSlot();
    if (!slot) {
      if (slot_state_) replicator_.ReconcileCopies();
      return slot_state_.reset();
    }
    const proto::GroupConfig& group = context_.membership.GetGroupConfig();
    const Assignment assignment{group.group(), *slot, group.slots(static_cast<int>(*slot)).epoch()};
    ReconsiderLossesIfSourcesChanged();
    if (slot_state_ && slot_state_->assignment == assignment) return;
    slot_state_.emplace(assignment, context_, scrubber_);
    slot_state_->marker_sync.emplace(context_, std::bind_front(&StorageServiceImpl::ApplyAllMarkers, this));
    replicator_.ReconcileCopies();
    collector_.CollectAllReplicas();
    scrubber_.QueueInitialVerifications();
  }

  void ReconsiderLossesIfSourcesChanged() {
    const Membership& membership = context_.membership;
    const Sources sources{GetLastAssignmentEpoch(membership.GetGroupConfig()), membership.GetSuspectedSlots(),
                          membership.ListFormerHolderAddresses()};
    if (std::exchange(sources_, sources) == sources || !slot_state_) return;
    scrubber_.repairer().RetryRepairs();
    slot_state_->rebuilder.ReconsiderLosses();
  }

  void ApplyMarker(const proto::ReplicaMarker& marker) {
    context_.marker_log.MergeMarker(marker);
    replicator_.ReconcileCopy(GetReplicaId(marker));
    slot_state_->rebuilder.QueueMissingLayers(GetReplicaId(marker), 0);
    if (IsTombstone(marker)) uploads_.ExpireUploads();
    collector_.CollectReplica(GetReplicaId(marker));
  }

  Task<> PutMarkers(const proto::PutMarkersRequest& request) {
    if (auto merged = context_.marker_log.MergeStamp(request.stamp()); !merged) co_return merged;
    for (const proto::ReplicaMarker& marker : request.markers()) ApplyMarker(marker);
    co_return co_await context_.marker_log.SyncMarkers();
  }

  Task<proto::StampReport> ExchangeStamp(const proto::ExchangeStampRequest& request) {
    Result<> merged = context_.marker_log.MergeStamp(request.stamp());
    proto::StampReport report;
    *report.mutable_stamp() = context_.marker_log.stamp();
    report.set_holds_slot(CheckTarget(request.target()).has_value());
    if (!merged) co_return report;
    merged = co_await context_.marker_log.SyncMarkers();
    // Tombstones wait for the stamp, and only they can free a full disk.
    if (!merged && merged.error().code != ErrorCode::kResourceExhausted) co_return ForwardError(merged);
    co_return report;
  }

  Task<> BuildMirror(proto::BuildMirrorRequest request) {
    const proto::ReplicaMarker& marker = request.marker();
    if (auto merged = context_.marker_log.MergeStamp(request.stamp()); !merged) co_return merged;
    ApplyMarker(marker);
    auto built = co_await context_.marker_log.SyncMarkers();
    if (built)
      built =
          co_await replicator_.BuildMirror(GetReplicaId(marker), marker.target_mirror_level(), request.faulty_slots());
    co_return built;
  }

  // A client that learns of a lost piece may list the damaged titles or ingest the source at once.
  Task<proto::ScrubResult> VerifyReplica(ReplicaId id) {
    auto result = co_await scrubber_.ScrubReplica(id, BackgroundClass::kIdle, ScrubDepth::kQParities);
    if (!result || std::ranges::count(GetStatus().damaged_replica_ids(), std::to_underlying(id)) == 0) co_return result;
    proto::AwaitDamageRecordRequest request;
    request.set_replica_id(std::to_underlying(id));
    const std::string owner_address = context_.membership.GetOwnerAddress();
    if (!owner_address.empty())
      co_await CallRpc(context_.node.rpc_client, owner_address, request, kDamageRecordTimeout);
    co_return result;
  }

  Task<proto::ReplicaPresence> ProbeReplica(ReplicaId id) {
    proto::ReplicaPresence presence;
    presence.set_is_stored(context_.store.HasReplica(id));
    presence.set_is_verified(scrubber_.IsVerified(id) && context_.membership.IsHealthy() &&
                             slot_state_->file_checker.HasCheckedManifests());
    co_return presence;
  }

  Task<proto::MarkerPage> ServeMarkers(const proto::ListMarkersRequest& request) {
    const Result<> valid = request.has_target() ? CheckTarget(request.target()) : Result<>();
    if (!valid) co_return ForwardError(valid);
    co_return ListMarkers(context_.marker_log, request);
  }

  Task<proto::MarkerPage> GetMarkers(const proto::GetMarkersRequest& request) {
    proto::MarkerPage page;
    for (const uint64_t id : request.replica_ids()) {
      if (const auto* marker = context_.marker_log.FindMarker(ReplicaId{id})) *page.add_markers() = *marker;
    }
    co_return page;
  }

  void ApplyAllMarkers(const MarkerSync::Popularities& popularities) {
    replicator_.ReconcileCopies();
    collector_.CollectAllReplicas();
    for (const auto& [id, marker] : context_.marker_log.markers()) {
      const auto popularity = popularities.find(id);
      slot_state_->rebuilder.QueueMissingLayers(id, popularity == popularities.end() ? 0 : popularity->second);
    }
  }

  Task<> RefreshStatusPeriodically() {
    auto& metrics = context_.node.runtime.metrics;
    auto& stored_bytes = GetGauge(metrics, "stored_bytes", "Bytes of replicas on this node.");
    auto& free_bytes = GetGauge(metrics, "free_bytes", "Bytes that this node can still store.");
    auto& damaged_replica_count = GetGauge(metrics, "damaged_replicas", "Replicas with a lost piece on this node.");
    while (true) {
      ReconsiderLossesIfSourcesChanged();  // No observer runs when a former holder falls silent.
      const proto::StorageStatus status = GetStatus();
      stored_bytes.Set(static_cast<double>(status.stored_bytes()));
      free_bytes.Set(static_cast<double>(status.free_bytes()));
      damaged_replica_count.Set(status.damaged_replica_ids_size());
      co_await SleepFor(context_.loop, kStatusRefreshInterval);
      co_await context_.directory.RefreshSpace();
    }
  }

  Task<> CollectPeriodically() {
    while (true) {
      co_await SleepFor(context_.loop, kCollectionInterval);
      uploads_.ExpireUploads();
      collector_.CollectAllReplicas();
    }
  }

  StorageContext context_;
  GarbageCollector collector_;
  UploadReceiver uploads_;
  PieceServer piece_server_;
  Replicator replicator_;
  Scrubber scrubber_;
  ScrubSchedule scrub_schedule_;
  std::optional<SlotState> slot_state_;
  Sources sources_;
  // The unanswered requests to this node's slot.
  std::map<uint64_t, std::pair<proto::SlotTarget, RpcResponder>> pending_requests_;
  uint64_t last_request_id_ = 0;
  Lifetime lifetime_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<StorageService> StorageService::Start(const StorageContext& context) {
  return std::make_unique<StorageServiceImpl>(context);
}

}  // namespace stripecast
