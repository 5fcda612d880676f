#pragma once

#include <memory>

#include "base/callback.h"

namespace stripecast {

// Runs blocking jobs. A job that finds no idle thread starts one, up to `max_thread_count`, and idle threads exit, so
// an idle process has no workers. Destruction waits for all jobs and joins all threads.
class WorkerPool {
 public:
  // With `jobs_per_thread` above 1, that many jobs share a thread, which saves wakeups. Such jobs must not block.
  explicit WorkerPool(size_t max_thread_count, size_t jobs_per_thread = 1);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  void Submit(Callback<> job);

 private:
  struct State;
  static void RunJobs(State& state);

  size_t max_thread_count_;
  size_t jobs_per_thread_;
  std::unique_ptr<State> state_;
};

}  // namespace stripecast
