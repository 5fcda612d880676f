#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/time.h"
#include "base/token_bucket.h"

namespace stripecast {

// The numeric values cross the network.
enum class WorkClass : uint8_t {
  kScheduled = 0,  // Units of playing streams, and their partial XORs.
  kStartup = 1,    // The first units of seeks and starts.
  kRebuild = 2,
  kIdle = 3,
};

struct Priority {
  WorkClass work_class = WorkClass::kIdle;
  TimePoint deadline;  // Orders the jobs of one class; a real deadline only for kScheduled.
  auto operator<=>(const Priority&) const = default;
};

// Decides which job may use a link or a disk next.
//
// Scheduled jobs run earliest deadline first. While all of them, served back to back, would still finish `slack_guard`
// before their deadlines, startup jobs go first, and then rebuild up to its reserved share. Not thread-safe.
class WorkQueue {
 public:
  // The base of whatever a scheduler queues. It must be removed before it is destroyed.
  struct Job {
    Priority priority;
    size_t remaining_bytes = 0;
    uint64_t sequence = 0;  // Assigned by the first Insert; breaks ties.
  };

  WorkQueue(double bytes_per_second, Duration slack_guard, TimePoint now);

  // Both are idempotent.
  void Insert(Job& job);
  void Remove(const Job& job);
  // `job` need not be queued.
  void SetWorkClass(Job& job, WorkClass work_class);

  // Returns the job to serve next, or nullptr if there is none.
  [[nodiscard]] Job* SelectJob(TimePoint now) const;
  // Returns the time that the jobs with the class of `priority` and no later deadline need.
  [[nodiscard]] Duration GetBacklog(const Priority& priority) const;
  // Returns whether the scheduled jobs, served from `start_time` on, keep the slack guard.
  [[nodiscard]] bool HasSlack(TimePoint start_time) const;
  // Returns whether `job` can wait without cost to a viewer or to the reserved share of a rebuild.
  [[nodiscard]] bool IsDeferrable(const Job& job, TimePoint now) const;
  void RecordService(const Job& job, size_t byte_count, TimePoint now);

 private:
  using JobMap = std::map<std::pair<TimePoint, uint64_t>, Job*>;

  [[nodiscard]] Job* GetFirstJob(WorkClass work_class) const;

  double bytes_per_second_;
  Duration slack_guard_;
  TokenBucket rebuild_bytes_;
  std::array<JobMap, 4> jobs_;
  uint64_t last_sequence_ = 0;
};

}  // namespace stripecast
