#include "node/storage/garbage_collector.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr size_t kMaxUnmarkedReplicaCount = 256;

}  // namespace

void GarbageCollector::CollectReplica(ReplicaId id) {
  for (const ReplicaFile& file : context_.directory.ListFiles(id)) QueueIfGarbage(file);
}

void GarbageCollector::CollectAllReplicas() {
  if (context_.membership.GetSlot()) context_.marker_log.EraseOtherGroups(context_.membership.GetGroupConfig().group());
  unmarked_replicas_.clear();
  for (const auto& [file, size] : context_.directory.file_sizes()) {
    QueueIfGarbage(file);
    if (unmarked_replicas_.size() < kMaxUnmarkedReplicaCount && !context_.marker_log.HasFinalMarker(file.key.id) &&
        context_.store.CheckKey(file.key)) {
      unmarked_replicas_.insert(file.key.id);
    }
  }
}

bool GarbageCollector::IsGarbage(const ReplicaFile& file) const {
  if (!context_.membership.GetSlot() || context_.store.IsLocked(file.key.id)) return false;
  if (!context_.store.CheckKey(file.key)) return true;
  if (context_.marker_log.IsCommitted(file.key.id))
    return file.layer > context_.store.GetTargetMirrorLevel(file.key.id);
  return file.kind == FileKind::kPartialLayer || file.kind == FileKind::kTemporaryManifest;
}

void GarbageCollector::QueueIfGarbage(const ReplicaFile& file) {
  if (!IsGarbage(file)) return;
  queued_files_.insert(file);
  if (removal_.running_count() == 0) removal_.AddTask(RemoveQueuedFiles());
}

// Removes one file at a time, which leaves the disk's other workers to the position log.
Task<> GarbageCollector::RemoveQueuedFiles() {
  // The caller may be iterating over the index.
  co_await SleepFor(context_.loop, Duration::zero());
  while (!queued_files_.empty()) {
    const ReplicaFile file = queued_files_.extract(queued_files_.begin()).value();
    if (!IsGarbage(file)) continue;
    const auto lock = co_await context_.store.LockReplica(file.key.id);
    const auto removed = co_await context_.directory.RemoveFile(file);
    if (!removed) spdlog::warn("{}", removed.error().message);
  }
  co_return {};
}

}  // namespace stripecast
