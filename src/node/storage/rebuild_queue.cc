#include "node/storage/rebuild_queue.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kMinRetryDelay = 250ms;
constexpr uint32_t kMaxDelayDoublingCount = 4;
// A job keeps its rank for this many attempts, which outlasts a short pause of a peer.
constexpr uint32_t kAttemptsPerRank = 6;

}  // namespace

bool RebuildQueue::AddJob(RebuildJob job, double popularity) {
  const bool is_new = jobs_.try_emplace(job).second;
  const bool is_ready = is_new || ready_jobs_.erase(GetRank(job)) > 0;
  jobs_[job].popularity = std::max(jobs_[job].popularity, popularity);
  if (is_ready) ready_jobs_.insert(GetRank(job));
  return is_new;
}

std::optional<RebuildJob> RebuildQueue::StartNextJob(TimePoint now) {
  while (!delayed_jobs_.empty() && delayed_jobs_.begin()->first <= now) {
    ready_jobs_.insert(GetRank(delayed_jobs_.extract(delayed_jobs_.begin()).mapped()));
  }
  if (ready_jobs_.empty()) return std::nullopt;
  return std::get<RebuildJob>(ready_jobs_.extract(ready_jobs_.begin()).value());
}

uint32_t RebuildQueue::RetryJob(RebuildJob job, TimePoint now) {
  uint32_t& failure_count = jobs_.at(job).failure_count;
  delayed_jobs_.emplace(now + (kMinRetryDelay * (1 << std::min(failure_count, kMaxDelayDoublingCount))), job);
  return ++failure_count;
}

RebuildQueue::Rank RebuildQueue::GetRank(RebuildJob job) const {
  const JobState& state = jobs_.at(job);
  return {state.failure_count / kAttemptsPerRank, job.is_mirror, -state.popularity, job};
}

}  // namespace stripecast
