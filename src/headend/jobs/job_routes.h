#pragma once

#include <deque>

#include "headend/headend_context.h"
#include "headend/jobs/job_store.h"

namespace stripecast {

// The routes below /v1/jobs for backends, and below /v1/job-leases for workers. Not thread-safe.
class JobRoutes {
 public:
  explicit JobRoutes(HeadendContext context);

 private:
  Task<Json> CreateJob(ApiCall call);
  Task<Json> ListJobs(ApiCall call);
  Task<Json> GetJob(ApiCall call);
  Task<Json> RequestCancellation(ApiCall call);
  Task<Json> ClaimLease(ApiCall call);
  Task<Json> RenewLease(ApiCall call);
  Task<Json> ReleaseLease(ApiCall call);

  // Creates jobs one at a time, because concurrent creations conflict.
  Task<> DrainCreations();
  // Applies `edit` to the job that the call's path names, and returns its description.
  Task<Json> EditJob(ApiCall call, JobStore::JobEdit edit);
  // As above, but fails with kFailedPrecondition unless the job has the call's "lease_id".
  Task<Json> EditLeasedJob(ApiCall call, std::function<void(Job&)> edit);
  [[nodiscard]] int64_t GetUnixSeconds() const;

  EventLoop& loop_;
  JobStore store_;
  std::deque<ApiCall> creations_;  // The first one is in progress.
  TaskGroup calls_;
};

}  // namespace stripecast
