#pragma once

#include <set>

#include "node/storage/rebuild_queue.h"
#include "node/storage/replica_restorer.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

// Recreates the committed replicas and mirror layers that this slot lacks. The same steps rebuild a spare and catch up
// a stale disk. Queued work needs no head-end.
class Rebuilder {
 public:
  Rebuilder(const StorageContext& context, Scrubber& scrubber);

  // Queues whatever the replica's commit marker names and the store lacks.
  void QueueMissingLayers(ReplicaId id, double popularity);

  // Returns whether everything that was queued is stored, apart from what cannot be recovered.
  [[nodiscard]] bool IsComplete() const { return queue_.job_count() == lost_jobs_.size(); }
  // Makes each loss unconfirmed until its next attempt. Call it when a source may have returned.
  void ReconsiderLosses() { confirmed_lost_jobs_.clear(); }
  [[nodiscard]] bool HasUnconfirmedLoss() const { return confirmed_lost_jobs_.size() < lost_jobs_.size(); }
  [[nodiscard]] bool IsLost(ReplicaId id) const { return confirmed_lost_jobs_.contains({id, false}); }
  // Sets the progress, and adds the replicas that cannot be recovered at present.
  void FillStatus(proto::StorageStatus& status) const;

 private:
  [[nodiscard]] bool IsJobNeeded(RebuildJob job) const;
  void QueueJob(RebuildJob job, double popularity, uint64_t estimated_bytes);
  Task<> RunWorker();
  Task<> RunJob(RebuildJob job);
  void RecordResult(RebuildJob job, const Result<>& result);
  void RecordFailure(const Error& error);
  void RecordProgress(size_t length);
  void RecordRecoverable(ReplicaId id);

  const StorageContext& context_;
  prometheus::Counter& rebuild_bytes_;
  prometheus::Counter& rebuild_seconds_;
  prometheus::Counter& catch_up_bytes_;
  LayerBuilder builder_;
  ReplicaRestorer restorer_;
  RebuildQueue queue_;
  std::set<RebuildJob> lost_jobs_;
  std::set<RebuildJob> confirmed_lost_jobs_;  // A subset.
  // The first and the latest of the failures that StorageStatus.rebuild_failure_ms describes.
  std::optional<std::pair<TimePoint, TimePoint>> failure_times_;
  uint64_t total_bytes_ = 0;
  uint64_t done_bytes_ = 0;
  TimePoint progress_time_;
  TaskGroup workers_;
};

}  // namespace stripecast
