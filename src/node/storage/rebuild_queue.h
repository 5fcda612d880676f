#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "base/ids.h"
#include "base/time.h"

namespace stripecast {

struct RebuildJob {
  ReplicaId id{};
  bool is_mirror = false;  // The replica's mirror layers, as opposed to its layer 0.
  auto operator<=>(const RebuildJob&) const = default;
};

// Decides the order of a rebuild: layer 0 of every replica before any mirror layer, and the most popular first. A job
// that fails is retried after a delay that doubles; one that keeps failing yields to all others. Not thread-safe.
class RebuildQueue {
 public:
  // Returns false, and at most raises its popularity, if the job is already queued or running.
  bool AddJob(RebuildJob job, double popularity);
  // Returns the next job that may run at `now`. End it with RemoveJob or RetryJob.
  std::optional<RebuildJob> StartNextJob(TimePoint now);
  void RemoveJob(RebuildJob job) { jobs_.erase(job); }
  // Returns how often the job has failed.
  uint32_t RetryJob(RebuildJob job, TimePoint now);

  // Includes the jobs that are running or waiting for a retry.
  [[nodiscard]] size_t job_count() const { return jobs_.size(); }

 private:
  struct JobState {
    double popularity = 0;
    uint32_t failure_count = 0;
  };

  using Rank = std::tuple<uint32_t, bool, double, RebuildJob>;

  [[nodiscard]] Rank GetRank(RebuildJob job) const;

  std::map<RebuildJob, JobState> jobs_;
  std::set<Rank> ready_jobs_;
  std::multimap<TimePoint, RebuildJob> delayed_jobs_;
};

}  // namespace stripecast
