#pragma once

#include <deque>

#include "base/task.h"
#include "io/event_loop.h"

namespace stripecast {

// One stage of a pipeline: runs jobs on worker threads, one at a time and in order. After a job has failed, later jobs
// fail with its error without running.
class WorkerSequence {
 public:
  using Job = std::move_only_function<Result<>()>;

  explicit WorkerSequence(EventLoop& loop) : loop_(loop) {}

  // `job` must own its data.
  Task<> RunJob(Job job);

 private:
  Task<> RunQueuedJobs();

  EventLoop& loop_;
  std::deque<std::pair<Job, Completion<>>> queue_;
  Result<> status_;
  TaskGroup runner_;
};

}  // namespace stripecast
