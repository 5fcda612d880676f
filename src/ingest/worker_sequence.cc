#include "ingest/worker_sequence.h"

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

// The stage is idle between two calls to a worker, so each call takes several jobs.
constexpr size_t kMaxJobsPerCall = 4;

Task<> RunInOrder(EventLoop& loop, std::vector<WorkerSequence::Job> jobs) {
  return ComputeOnWorker(loop, [jobs = std::move(jobs)]() mutable {
    Result<> status;
    for (WorkerSequence::Job& job : jobs) {
      if (status) status = job();
    }
    return status;
  });
}

}  // namespace

Task<> WorkerSequence::RunJob(Job job) {
  return CallAsync([&](Completion<> done) {
    queue_.emplace_back(std::move(job), std::move(done));
    if (runner_.running_count() == 0) runner_.AddTask(RunQueuedJobs());
  });
}

Task<> WorkerSequence::RunQueuedJobs() {
  while (!queue_.empty()) {
    std::vector<Job> jobs;
    std::vector<Completion<>> completions;
    for (; !queue_.empty() && jobs.size() < kMaxJobsPerCall; queue_.pop_front()) {
      jobs.push_back(std::move(queue_.front().first));
      completions.push_back(std::move(queue_.front().second));
    }
    if (status_) status_ = co_await RunInOrder(loop_, std::move(jobs));
    for (Completion<>& done : completions) PostResult(loop_, std::move(done), status_);
  }
  co_return {};
}

}  // namespace stripecast
