#pragma once

#include <functional>

#include "base/task.h"
#include "headend/jobs/job.h"
#include "metadata/key_value_store.h"

namespace stripecast {

// The jobs in etcd. It keeps no state, and each write is a compare-and-swap, so any head-end can serve any call. Jobs
// that have a task are under their own prefix, which is all that a polling worker reads.
class JobStore {
 public:
  static constexpr size_t kMaxJobCount = 1000;
  static constexpr int64_t kRetentionSeconds = int64_t{7} * 24 * 3600;
  // It may run several times. An error leaves the job unchanged.
  using JobEdit = std::function<Result<>(Job&)>;

  struct StoredJob {
    Job job;
    Revision revision = 0;
  };

  explicit JobStore(KeyValueStore& store) : store_(store) {}

  // Returns the existing job if `job_id` has the same request. Deletes expired jobs and, at kMaxJobCount, the oldest
  // finished one.
  Task<Job> AddJob(std::string job_id, JobRequest request, int64_t now_unix_s);
  // Returns the jobs that have not expired, from the oldest.
  Task<std::vector<Job>> ListJobs(int64_t now_unix_s);
  Task<StoredJob> ReadJob(std::string job_id, int64_t now_unix_s);
  // Returns the transaction that replaces `previous` with `job`, unless the job has changed since it was read.
  static Transaction MakeReplacement(const StoredJob& previous, const Job& job);
  // Writes nothing if `edit` changes nothing.
  Task<Job> UpdateJob(std::string job_id, JobEdit edit, int64_t now_unix_s);
  // Returns nullopt if no task is due.
  Task<std::optional<Job>> ClaimNextJob(uint64_t lease_id, uint32_t lease_s, int64_t now_unix_s);

 private:
  struct Snapshot {
    std::vector<Job> jobs;            // By sequence number.
    std::vector<Revision> revisions;  // Of each job.
    Revision creation_revision = 0;
  };

  Task<Snapshot> ReadJobs(std::string prefix);
  // Returns false if the job has changed since `previous` was read.
  Task<bool> ReplaceJob(StoredJob previous, Job job);
  // Returns false if a condition does not hold.
  Task<bool> CommitTransaction(Transaction transaction);

  KeyValueStore& store_;
};

}  // namespace stripecast
