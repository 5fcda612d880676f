#include "io/io_threads.h"

#include <sched.h>

#include <algorithm>

namespace stripecast {
namespace {

constexpr size_t kMaxTransferThreadCount = 6;
constexpr size_t kMaxHandshakeThreadCount = 2;
// Waking a thread costs a good part of a job, so this many share one wakeup of a worker and one of the loop.
constexpr size_t kBatchJobCount = 4;

size_t CountCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(1, CPU_COUNT(&cores));
}

}  // namespace

IoThreads::IoThreads(EventLoop& loop, Duration inline_burst)
    : loop_(loop),
      inline_burst_(inline_burst),
      idle_surplus_(inline_burst),
      idle_end_time_(loop.Now()),
      transfers_{.workers = WorkerPool(std::min(CountCores(), kMaxTransferThreadCount), kBatchJobCount)},
      handshakes_{.workers = WorkerPool(std::min(CountCores(), kMaxHandshakeThreadCount), kBatchJobCount)} {}

void IoThreads::RecordIdleTime(TimePoint start_time, TimePoint end_time) {
  // The lower bound forgives a pause of the process.
  idle_surplus_ = std::max(idle_surplus_ - (start_time - idle_end_time_), -inline_burst_);
  idle_surplus_ = std::min(idle_surplus_ + (end_time - start_time), inline_burst_);
  idle_end_time_ = end_time;
  if (2 * idle_surplus_ >= inline_burst_) is_offloading_ = false;
}

bool IoThreads::TryRunInline(absl::FunctionRef<void()> work) {
  const TimePoint start_time = loop_.Now();
  if (start_time - idle_end_time_ >= idle_surplus_) is_offloading_ = true;
  if (is_offloading_) return false;
  work();
  inline_time_ += loop_.Now() - start_time;
  return true;
}

void IoThreads::Submit(Queue queue, Callback<> work, Callback<> on_done) {
  JobQueue& jobs = queue == Queue::kTransfer ? transfers_ : handshakes_;
  ++jobs.unstarted_count;
  jobs.workers.Submit([this, &jobs, job = Job{std::move(work), std::move(on_done)}]() mutable {
    --jobs.unstarted_count;
    job.work();
    FinishJob(jobs, std::move(job));
  });
}

void IoThreads::FinishJob(JobQueue& queue, Job job) {
  const std::scoped_lock lock(queue.mutex);
  queue.finished_jobs.push_back(std::move(job));
  if (queue.unstarted_count > 0 && queue.finished_jobs.size() < kBatchJobCount) return;
  loop_.Post([jobs = std::exchange(queue.finished_jobs, {})]() mutable {
    for (Job& finished_job : jobs) std::exchange(finished_job, {}).on_done();
  });
}

}  // namespace stripecast
