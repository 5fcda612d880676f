#include "node/scheduling/work_queue.h"

#include <span>
#include <utility>

#include "protocol/capacity.h"

namespace stripecast {
namespace {

constexpr double kRebuildBurstSeconds = 0.5;
// A deferred unit keeps this much slack beyond the guard.
constexpr Duration kDeferralMargin = 1200ms;

}  // namespace

WorkQueue::WorkQueue(double bytes_per_second, Duration slack_guard, TimePoint now)
    : bytes_per_second_(bytes_per_second),
      slack_guard_(slack_guard),
      rebuild_bytes_(kRebuildShare * bytes_per_second, kRebuildShare * bytes_per_second * kRebuildBurstSeconds, now) {}

void WorkQueue::Insert(Job& job) {
  if (job.sequence == 0) job.sequence = ++last_sequence_;
  jobs_[std::to_underlying(job.priority.work_class)].emplace(std::pair(job.priority.deadline, job.sequence), &job);
}

void WorkQueue::Remove(const Job& job) {
  jobs_[std::to_underlying(job.priority.work_class)].erase({job.priority.deadline, job.sequence});
}

void WorkQueue::SetWorkClass(Job& job, WorkClass work_class) {
  JobMap& previous_jobs = jobs_[std::to_underlying(std::exchange(job.priority.work_class, work_class))];
  jobs_[std::to_underlying(work_class)].insert(previous_jobs.extract({job.priority.deadline, job.sequence}));
}

WorkQueue::Job* WorkQueue::SelectJob(TimePoint now) const {
  Job* const scheduled = GetFirstJob(WorkClass::kScheduled);
  Job* const rebuild = GetFirstJob(WorkClass::kRebuild);
  Job* preferred = GetFirstJob(WorkClass::kStartup);
  if (preferred == nullptr && rebuild_bytes_.GetBalance(now) > 0) preferred = rebuild;

  if (preferred != nullptr && HasSlack(now)) return preferred;
  if (scheduled != nullptr) return scheduled;
  return rebuild != nullptr ? rebuild : GetFirstJob(WorkClass::kIdle);
}

Duration WorkQueue::GetBacklog(const Priority& priority) const {
  size_t byte_count = 0;
  for (const auto& [key, job] : jobs_[std::to_underlying(priority.work_class)]) {
    if (job->priority.deadline > priority.deadline) break;
    byte_count += job->remaining_bytes;
  }
  return FromSeconds(static_cast<double>(byte_count) / bytes_per_second_);
}

bool WorkQueue::IsDeferrable(const Job& job, TimePoint now) const {
  switch (job.priority.work_class) {
    case WorkClass::kScheduled:
      return HasSlack(now + kDeferralMargin);
    case WorkClass::kRebuild:
      return rebuild_bytes_.GetBalance(now) <= 0;
    default:
      return job.priority.work_class == WorkClass::kIdle;
  }
}

void WorkQueue::RecordService(const Job& job, size_t byte_count, TimePoint now) {
  // Idle capacity is free, so that using it does not delay the reserved share later.
  if (job.priority.work_class == WorkClass::kRebuild && rebuild_bytes_.GetBalance(now) > 0) {
    rebuild_bytes_.Consume(static_cast<double>(byte_count), now);
  }
}

WorkQueue::Job* WorkQueue::GetFirstJob(WorkClass work_class) const {
  const JobMap& jobs = jobs_[std::to_underlying(work_class)];
  return jobs.empty() ? nullptr : jobs.begin()->second;
}

bool WorkQueue::HasSlack(TimePoint start_time) const {
  double backlog_bytes = 0;
  for (const auto& [key, job] : jobs_[std::to_underlying(WorkClass::kScheduled)]) {
    backlog_bytes += static_cast<double>(job->remaining_bytes);
    if (backlog_bytes > ToSeconds(job->priority.deadline - start_time - slack_guard_) * bytes_per_second_) return false;
  }
  return true;
}

}  // namespace stripecast
