#pragma once

#include <array>
#include <map>
#include <tuple>
#include <vector>

#include "base/token_bucket.h"
#include "node/scheduling/priority.h"

namespace stripecast {

// Which jobs may go before the scheduled ones while those have slack. Each value includes the ones above it.
enum class SlackUse : uint8_t {
  // Rebuild up to its reserved share, and then startup jobs.
  kStartup,
  // Deferred jobs, after those.
  kDeferred,
  // An overdue startup job goes first, and needs only half of the slack guard. The other half covers a failover, so
  // this suits a group in which no further failover is possible.
  kOverdueStartup,
};

// Decides which job may use a link or a disk next.
//
// The classes are served in the order of WorkClass, with one exception: while all scheduled jobs, served back to back,
// would still finish `slack_guard` before their deadlines, the jobs that SlackUse names go first. Deferred jobs run
// oldest admission first, and all others earliest deadline first.
//
// Scheduled bytes are also summed in bins of deadlines, so no method but the two for the cutoff visits every job.
// Not thread-safe.
class WorkQueue {
 public:
  // The base of whatever a scheduler queues. It must be removed before it is changed or destroyed.
  struct Job {
    Priority priority;
    size_t remaining_bytes = 0;
    uint64_t sequence = 0;  // Assigned by the first Insert; breaks ties.
    bool is_queued = false;
  };

  WorkQueue(double bytes_per_second, Duration slack_guard, TimePoint now);

  // Both are idempotent.
  void Insert(Job& job);
  void Remove(Job& job);
  // For both, `job` need not be queued.
  void SetPriority(Job& job, const Priority& priority);
  void SetRemainingBytes(Job& job, size_t byte_count);

  // Sets the rate from which all times are predicted.
  void set_bytes_per_second(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // Treats the scheduled and startup jobs of streams that were admitted after `cutoff` as deferred.
  void SetAdmissionCutoff(AdmissionTime cutoff);
  void set_slack_use(SlackUse slack_use) { slack_use_ = slack_use; }
  // Returns the latest cutoff with which the scheduled jobs would meet the deadlines at `rate_share` of the rate,
  // with `slack` to spare.
  [[nodiscard]] AdmissionTime FindAdmissionCutoff(double rate_share, TimePoint now, Duration slack = {}) const;

  // Returns the job to serve next, or nullptr if there is none. Background jobs are those from kRebuild on.
  [[nodiscard]] Job* SelectJob(TimePoint now, bool includes_background = true) const;
  void RecordService(const Job& job, size_t byte_count, TimePoint now);

  // Returns the time that the jobs of the class of `priority` need; for scheduled ones, up to its deadline.
  [[nodiscard]] Duration GetBacklog(const Priority& priority) const;
  // Returns whether GetBacklog is at least `backlog`, without the startup jobs that go after `priority`.
  [[nodiscard]] bool HasBacklogBefore(const Priority& priority, Duration backlog) const;
  // Returns whether a scheduled job would finish less than `slack` before its deadline because of a long queue.
  [[nodiscard]] bool IsBehindSchedule(Duration slack, TimePoint now) const;

 private:
  using JobKey = std::tuple<AdmissionTime, TimePoint, uint64_t>;

  struct ClassQueue {
    std::map<JobKey, Job*> jobs;
    int64_t byte_count = 0;
  };

  [[nodiscard]] WorkClass GetEffectiveClass(const Priority& priority) const;
  [[nodiscard]] JobKey GetKey(const Job& job) const;
  [[nodiscard]] const ClassQueue& GetQueue(WorkClass work_class) const;
  [[nodiscard]] ClassQueue& GetQueue(const Job& job);
  [[nodiscard]] Job* GetFirstJob(WorkClass work_class) const;
  // Returns the jobs that a cutoff can affect.
  [[nodiscard]] std::vector<Job*> ListReservedJobs() const;
  // Returns whether each scheduled job keeps `slack`, or finishes within `min_wait`.
  [[nodiscard]] bool HasSlack(Duration slack, Duration min_wait, TimePoint now) const;
  void CountBytes(const Job& job, int64_t byte_count);

  double bytes_per_second_;
  Duration slack_guard_;
  AdmissionTime cutoff_ = kNoCutoff;
  SlackUse slack_use_ = SlackUse::kStartup;
  TokenBucket rebuild_bytes_;
  std::array<ClassQueue, static_cast<size_t>(WorkClass::kIdle) + 1> queues_;
  std::map<TimePoint, int64_t> scheduled_bytes_;  // By the start of a bin of deadlines.
  uint64_t last_sequence_ = 0;
};

}  // namespace stripecast
