#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "io/event_loop.h"
#include "io/worker_pool.h"

namespace stripecast {

// Decides where an event loop's CPU-bound I/O work runs: copies, checksums, encryption and handshakes. While the loop
// is idle for half of its time, that work runs inline, which saves two context switches and keeps the bytes in one
// core's cache. The rest goes to other threads, so a busy process uses several cores and its loop stays responsive. See
// journal/encrypted-data-path.md. Not thread-safe.
class IoThreads {
 public:
  // Each has its own threads, so that a burst of handshakes delays no transfer.
  enum class Queue : uint8_t { kTransfer, kHandshake };

  // `inline_burst` is the longest time for which a loop that was idle runs work inline without waiting again.
  explicit IoThreads(EventLoop& loop, Duration inline_burst = 20ms);

  // The loop has waited for events from `start_time` to `end_time`, and was busy since its previous wait.
  void RecordIdleTime(TimePoint start_time, TimePoint end_time);
  // Runs `work` inside this call unless the loop is too busy. Returns whether it has run.
  bool TryRunInline(absl::FunctionRef<void()> work);
  // Runs `work`, which must not block, on another thread, and then `on_done` on the loop. Both are destroyed on the
  // loop's thread.
  void Submit(Queue queue, Callback<> work, Callback<> on_done);

  // The total duration of the work that has run inline.
  [[nodiscard]] Duration inline_time() const { return inline_time_; }

 private:
  struct Job {
    Callback<> work;
    Callback<> on_done;
  };

  struct JobQueue {
    std::atomic<size_t> unstarted_count = 0;
    std::mutex mutex;
    std::vector<Job> finished_jobs;  // Guarded by mutex. They wait for a later job to finish.
    WorkerPool workers;
  };

  void FinishJob(JobQueue& queue, Job job);

  EventLoop& loop_;
  Duration inline_burst_;
  Duration idle_surplus_;  // Idle less busy time until idle_end_time_, within inline_burst_ of zero.
  TimePoint idle_end_time_;
  // From the exhaustion of the surplus until half of it is back. Deciding for each job would read most units on one
  // core and encrypt them on another.
  bool is_offloading_ = false;
  Duration inline_time_{};
  JobQueue transfers_;
  JobQueue handshakes_;
};

}  // namespace stripecast
