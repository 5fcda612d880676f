#include "node/storage/replicator.h"

#include "io/loop_tasks.h"
#include "protocol/rendition_info.h"

namespace stripecast {
namespace {

// A slot's mirror layer of a short title is only a piece or two, so its syncs dominate unless many overlap.
constexpr size_t kMaxConcurrentMirrorCount = 16;
constexpr size_t kMaxConcurrentCopyCount = 4;
constexpr Duration kMaxResponseDelay = 500ms;
constexpr Duration kOpeningPollInterval = 10ms;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kReadRetryDelay = 500ms;
// The next attempt verifies the whole file again.
constexpr Duration kWriteRetryDelay = 30s;

Result<> ValidateRequest(const proto::CopyReplicaRequest& request) {
  if (IsValidLocation(request.source()) && (!request.has_parent() || IsValidLocation(request.parent()))) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "cannot copy replica {:016x}: its source or parent has another layout than its group",
                   request.replica().replica_id());
}

Callback<size_t> CreateByteCounter(prometheus::Registry& metrics) {
  return [&counter = GetCounter(metrics, "replication_bytes_total", "Bytes written for mirror layers and copies.")](
             size_t length) { counter.Increment(static_cast<double>(length)); };
}

}  // namespace

Replicator::Replicator(const StorageContext& context)
    : context_(context),
      builder_(context, BackgroundClass::kIdle, CreateByteCounter(context.node.runtime.metrics)),
      mirror_limit_(context.loop, kMaxConcurrentMirrorCount),
      copy_limit_(context.loop, kMaxConcurrentCopyCount) {}

Task<> Replicator::BuildMirror(ReplicaId id, uint32_t level, SlotMask faulty_slots) {
  const auto permit = co_await mirror_limit_.Acquire();
  auto built = co_await builder_.BuildMirrorLayers(id, level, faulty_slots);
  if (!built || context_.store.GetStoredMirrorLevel(id) >= level) co_return built;
  co_return MakeError(ErrorCode::kFailedPrecondition, "a newer marker removed mirror layers of replica {}",
                      FormatId(id));
}

Task<proto::CopyProgress> Replicator::CopyReplica(ReplicaKey key, proto::CopyReplicaRequest request) {
  Result<> status = ValidateRequest(request);
  if (!status) co_return ForwardError(status);
  const TimePoint deadline = context_.loop.Now() + kMaxResponseDelay;
  // The marker's revision follows the title's, which each of its copies raises all the time.
  const proto::ReplicaMarker* marker = context_.marker_log.FindMarker(key.id);
  if (request.has_marker() &&
      (marker == nullptr || marker->source().SerializeAsString() != request.marker().source().SerializeAsString())) {
    context_.marker_log.MergeMarker(request.marker());
  }
  StartCopy(key, request);
  if (request.has_marker()) status = co_await context_.marker_log.SyncMarkers();

  proto::CopyProgress progress;
  const Duration poll_interval = request.is_opening() ? kOpeningPollInterval : kPollInterval;
  while (true) {
    if (status) status = context_.store.CheckKey(key);
    const auto copy = copies_.find(key.id);
    if (copy != copies_.end()) {
      if (status) status = std::exchange(copy->second.status, {});
      progress.set_is_open(copy->second.replica != nullptr);
      if (progress.is_open()) progress.set_filled_share(copy->second.replica->GetFilledShare());
      if (copy->second.task.running_count() == 0) copies_.erase(copy);
    }
    if (!status) co_return ForwardError(status);
    if (context_.store.HasReplica(key.id)) break;
    if ((request.is_opening() && progress.is_open()) || context_.loop.Now() >= deadline) co_return progress;
    co_await SleepFor(context_.loop, poll_interval);
  }
  progress.set_is_open(true);
  progress.set_filled_share(1);
  progress.set_is_complete(true);
  co_return progress;
}

bool Replicator::HasPartialMarker(ReplicaId id) const {
  const proto::ReplicaMarker* marker = context_.marker_log.FindMarker(id);
  return marker != nullptr && IsPartialMarker(*marker);
}

void Replicator::ReconcileCopy(ReplicaId id) {
  const auto copy = copies_.find(id);
  // The rebuilder continues a committed replica, with the share of the link that a rebuild has.
  if (copy != copies_.end() && (!context_.store.CheckKey(copy->second.key) || context_.marker_log.IsCommitted(id)))
    copies_.erase(copy);
  const auto key = context_.store.GetKey(id);
  if (!key || !HasPartialMarker(id) || copies_.contains(id)) return;
  const proto::ReplicaMarker& marker = *context_.marker_log.FindMarker(id);
  proto::CopyReplicaRequest request;
  *request.mutable_replica() = marker.replica();
  request.set_manifest_sha256(GetMarkerRendition(marker).manifest_sha256());
  *request.mutable_source()->mutable_replica() = marker.source().replica();
  *request.mutable_source()->mutable_group() = marker.source().group();
  if (marker.replica().group() == key->group && ValidateRequest(request)) StartCopy(*key, std::move(request));
}

void Replicator::ReconcileCopies() {
  for (auto next = copies_.begin(); next != copies_.end();) ReconcileCopy(next++->first);
  for (const auto& [id, marker] : context_.marker_log.markers()) {
    if (IsPartialMarker(marker)) ReconcileCopy(id);
  }
}

void Replicator::StartCopy(ReplicaKey key, proto::CopyReplicaRequest request) {
  if (!context_.store.CheckKey(key) || context_.store.HasReplica(key.id) || context_.marker_log.IsCommitted(key.id))
    return;
  const auto [entry, is_new] = copies_.try_emplace(key.id);
  Copy& copy = entry->second;
  copy.request = std::move(request);
  if (copy.replica) copy.replica->SetSources(copy.request);
  if (!is_new) return;
  copy.key = key;
  copy.task.AddTask(RunCopy(copy));
}

Task<> Replicator::RunCopy(Copy& copy) {
  const auto lock = co_await context_.store.LockReplica(copy.key.id);
  while (!context_.store.HasReplica(copy.key.id)) {
    Result<> result;
    if (!copy.replica) result = co_await OpenCopy(copy);
    if (result && !context_.store.HasReplica(copy.key.id)) result = co_await FillCopy(copy);
    copy.status = result;
    // Without viewers, the owner decides whether to try again.
    if (result || !HasPartialMarker(copy.key.id)) break;
    const Duration delay = copy.replica && IsWriteError(result.error()) ? kWriteRetryDelay : kReadRetryDelay;
    co_await SleepFor(context_.loop, delay);
  }
  copy.replica.reset();
  co_return {};
}

// The manifest is stored first, because the group's owner and the copies that this one feeds read it here.
Task<> Replicator::OpenCopy(Copy& copy) {
  Result<ManifestFile> file = MakeError(ErrorCode::kNotFound, "no manifest is stored");
  if (context_.directory.HasFile(GetManifestFile(copy.key))) file = co_await context_.store.ReadManifest(copy.key);
  const bool is_stored = file.has_value();
  if (!is_stored) {
    ReplicaReader reader(context_.loop, context_.node.rpc_client, copy.request.source());
    for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
      if (HasSlot(copy.request.faulty_source_slots(), slot)) reader.AvoidSlot(slot);
    }
    const auto manifest = co_await reader.FetchManifest(copy.request.manifest_sha256());
    if (!manifest) co_return ForwardError(manifest);
    file = ManifestFile{copy.request.replica(), *manifest};
  }
  const auto layout = co_await context_.store.ComputeLayout(copy.key, *file);
  if (!layout) co_return ForwardError(layout);
  Result<> stored;
  if (!is_stored) stored = co_await context_.store.StoreManifest(copy.key, *file);
  if (stored) copy.replica = std::make_unique<PartialReplica>(context_, *layout, copy.request);
  co_return stored;
}

// A copy with viewers does not wait for earlier ones, so that all of its tracks fill from their start together.
Task<> Replicator::FillCopy(Copy& copy) {
  const Task<Permit> permit = copy_limit_.Acquire();
  while (!permit.IsDone() && !HasPartialMarker(copy.key.id)) co_await SleepFor(context_.loop, kPollInterval);
  co_return co_await copy.replica->Fill(builder_);
}

}  // namespace stripecast
