#include "node/storage/rebuilder.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "protocol/rendition_info.h"

namespace stripecast {
namespace {

// Enough that the window stays full while some replicas wait for their manifests or their syncs.
constexpr size_t kWorkerCount = 16;
// A worker waits this long after a failure, and between checks for a job whose retry is due.
constexpr Duration kWorkerDelay = 50ms;
constexpr uint32_t kLoggedFailureCount = 3;

}  // namespace

Rebuilder::Rebuilder(const StorageContext& context, Scrubber& scrubber)
    : context_(context),
      rebuild_bytes_(GetCounter(context.node.runtime.metrics, "rebuild_bytes_total", "Bytes rebuilt onto this node.")),
      rebuild_seconds_(GetCounter(context.node.runtime.metrics, "rebuild_seconds_total",
                                  "Time from the start of each rebuild to its latest progress.")),
      catch_up_bytes_(GetCounter(context.node.runtime.metrics, "catch_up_bytes_total",
                                 "Bytes that this node missed while it kept its slot, and has recreated.")),
      builder_(context, BackgroundClass::kRebuild, [this](size_t length) { RecordProgress(length); }),
      restorer_(context, builder_, scrubber, std::bind_front(&Rebuilder::RecordRecoverable, this)) {}

void Rebuilder::QueueMissingLayers(ReplicaId id, double popularity) {
  if (!context_.marker_log.IsCommitted(id)) return;
  if (context_.store.HasReplica(id) && context_.store.GetStoredMirrorLevel(id) >= context_.store.GetMirrorLevel(id))
    return;
  const proto::ReplicaMarker& marker = *context_.marker_log.FindMarker(id);
  const proto::RenditionInfo& rendition = GetMarkerRendition(marker);
  const uint64_t slot_count = context_.membership.GetGroupConfig().slots_size();
  const uint64_t target_bytes = GetStoredBytes(rendition, context_.store.GetTargetMirrorLevel(id));
  const uint64_t stored_bytes =
      std::min(target_bytes, GetStoredBytes(rendition, context_.store.GetStoredMirrorLevel(id)));
  QueueJob({id, false}, popularity, GetStoredBytes(rendition, 0) / slot_count);
  QueueJob({id, true}, popularity, (target_bytes - stored_bytes) / slot_count);
}

bool Rebuilder::IsJobNeeded(RebuildJob job) const {
  if (job.is_mirror) return context_.store.GetStoredMirrorLevel(job.id) < context_.store.GetTargetMirrorLevel(job.id);
  return context_.marker_log.IsCommitted(job.id) && !context_.store.HasReplica(job.id);
}

void Rebuilder::QueueJob(RebuildJob job, double popularity, uint64_t estimated_bytes) {
  const bool was_complete = IsComplete();
  if (!IsJobNeeded(job) || !queue_.AddJob(job, popularity)) return;
  if (was_complete) {
    total_bytes_ = done_bytes_ = 0;
    progress_time_ = context_.loop.Now();
  }
  total_bytes_ += estimated_bytes;
  if (workers_.running_count() < kWorkerCount) workers_.AddTask(RunWorker());
}

Task<> Rebuilder::RunWorker() {
  // Lets the caller queue all its jobs before the first is chosen.
  co_await SleepFor(context_.loop, Duration::zero());
  while (queue_.job_count() > 0) {
    const auto job = queue_.StartNextJob(context_.loop.Now());
    Result<> result;
    if (job) result = co_await RunJob(*job);
    if (job) RecordResult(*job, result);
    if (!job || !result) co_await SleepFor(context_.loop, kWorkerDelay);
  }
  co_return {};
}

Task<> Rebuilder::RunJob(RebuildJob job) {
  const auto key = context_.store.GetKey(job.id);
  if (!key) co_return ForwardError(key);
  if (!job.is_mirror) co_return co_await restorer_.RestoreReplica(*key);
  if (lost_jobs_.contains({job.id, false})) co_return MakeError(ErrorCode::kDataLoss, "its layer 0 is lost");
  co_return co_await builder_.BuildMirrorLayers(job.id, context_.store.GetTargetMirrorLevel(job.id),
                                                context_.membership.GetSuspectedSlots());
}

void Rebuilder::RecordResult(RebuildJob job, const Result<>& result) {
  if (!IsJobNeeded(job)) {
    queue_.RemoveJob(job);
    failure_times_.reset();
    lost_jobs_.erase(job);
    confirmed_lost_jobs_.erase(job);
    if (queue_.job_count() == 0) spdlog::info("the rebuild is complete after {} bytes", done_bytes_);
    return;
  }
  const uint32_t failure_count = queue_.RetryJob(job, context_.loop.Now());
  if (result) return;
  RecordFailure(result.error());
  if (result.error().code == ErrorCode::kDataLoss) lost_jobs_.insert(job);
  if (lost_jobs_.contains(job)) confirmed_lost_jobs_.insert(job);
  if (failure_count == kLoggedFailureCount) {
    spdlog::warn("cannot rebuild replica {} yet: {}", FormatId(job.id), result.error().message);
  }
}

void Rebuilder::RecordFailure(const Error& error) {
  if (error.code == ErrorCode::kDataLoss) return;
  // A node that has kept its slot is worth more than a spare, even if it cannot fetch a few replicas.
  const bool is_own_fault =
      IsWriteError(error) || (context_.NeedsRebuild() && context_.membership.GetSuspectedSlots() == 0);
  if (!is_own_fault) return failure_times_.reset();
  const TimePoint now = context_.loop.Now();
  failure_times_ = {failure_times_ ? failure_times_->first : now, now};
}

// What has made one lost replica recoverable has probably done so for the others, whose retries are not due yet.
void Rebuilder::RecordRecoverable(ReplicaId id) {
  if (lost_jobs_.erase({id, false}) > 0) ReconsiderLosses();
}

void Rebuilder::RecordProgress(size_t length) {
  const TimePoint now = context_.loop.Now();
  done_bytes_ += length;
  failure_times_.reset();
  const Duration elapsed = now - std::exchange(progress_time_, now);
  if (!context_.NeedsRebuild()) return catch_up_bytes_.Increment(static_cast<double>(length));
  rebuild_bytes_.Increment(static_cast<double>(length));
  rebuild_seconds_.Increment(ToSeconds(elapsed));
}

void Rebuilder::FillStatus(proto::StorageStatus& status) const {
  if (!IsComplete()) {
    status.set_rebuild_total_bytes(std::max(total_bytes_, done_bytes_));
    status.set_rebuild_done_bytes(done_bytes_);
    if (failure_times_) status.set_rebuild_failure_ms((failure_times_->second - failure_times_->first) / 1ms);
  }
  for (const RebuildJob& job : lost_jobs_) {
    if (!job.is_mirror) status.add_damaged_replica_ids(std::to_underlying(job.id));
  }
}

}  // namespace stripecast
