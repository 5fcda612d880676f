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
  const bool is_new = jobs_.try_emplace(job, JobState{popularity}).second;
  if (is_new) MarkReady(job);
  return is_new;
}

std::optional<RebuildJob> RebuildQueue::StartNextJob(TimePoint now) {
  while (!delayed_jobs_.empty() && delayed_jobs_.begin()->first <= now) {
    MarkReady(delayed_jobs_.extract(delayed_jobs_.begin()).mapped());
  }
  if (ready_jobs_.empty()) return std::nullopt;
  return ready_jobs_.extract(ready_jobs_.begin()).mapped();
}

uint32_t RebuildQueue::RetryJob(RebuildJob job, TimePoint now) {
  uint32_t& failure_count = jobs_.at(job).failure_count;
  delayed_jobs_.emplace(now + (kMinRetryDelay * (1 << std::min(failure_count, kMaxDelayDoublingCount))), job);
  return ++failure_count;
}

void RebuildQueue::MarkReady(RebuildJob job) {
  const JobState& state = jobs_.at(job);
  ready_jobs_.emplace(std::tuple(state.failure_count / kAttemptsPerRank, job.is_mirror, -state.popularity), job);
}

}  // namespace stripecast
