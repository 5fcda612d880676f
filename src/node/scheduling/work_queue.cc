#include "node/scheduling/work_queue.h"

#include <algorithm>
#include <span>
#include <utility>

#include "protocol/capacity.h"

namespace stripecast {
namespace {

constexpr double kRebuildBurstSeconds = 0.5;
constexpr Duration kBinDuration = 50ms;
// A job that waits less than this is not late because of the queue: a hedged request may be almost due on arrival.
constexpr Duration kShortWait = 500ms;
// Half of the wait for a first frame that counts as a stall.
constexpr Duration kOverdueStartupWait = 5s;

}  // namespace

WorkQueue::WorkQueue(double bytes_per_second, Duration slack_guard, TimePoint now)
    : bytes_per_second_(bytes_per_second),
      slack_guard_(slack_guard),
      rebuild_bytes_(kRebuildShare * bytes_per_second, kRebuildShare * bytes_per_second * kRebuildBurstSeconds, now) {}

void WorkQueue::Insert(Job& job) {
  if (std::exchange(job.is_queued, true)) return;
  if (job.sequence == 0) job.sequence = ++last_sequence_;
  GetQueue(job).jobs.emplace(GetKey(job), &job);
  CountBytes(job, static_cast<int64_t>(job.remaining_bytes));
}

void WorkQueue::Remove(Job& job) {
  if (!std::exchange(job.is_queued, false)) return;
  GetQueue(job).jobs.erase(GetKey(job));
  CountBytes(job, -static_cast<int64_t>(job.remaining_bytes));
}

void WorkQueue::SetPriority(Job& job, const Priority& priority) {
  const bool was_queued = job.is_queued;
  Remove(job);
  job.priority = priority;
  if (was_queued) Insert(job);
}

void WorkQueue::SetRemainingBytes(Job& job, size_t byte_count) {
  if (job.is_queued) CountBytes(job, static_cast<int64_t>(byte_count - job.remaining_bytes));
  job.remaining_bytes = byte_count;
}

void WorkQueue::SetAdmissionCutoff(AdmissionTime cutoff) {
  if (cutoff == cutoff_) return;
  std::vector<Job*> jobs = ListReservedJobs();
  std::erase_if(jobs, [&](const Job* job) {
    return (job->priority.admission_time > cutoff) == (job->priority.admission_time > cutoff_);
  });
  for (Job* job : jobs) Remove(*job);
  cutoff_ = cutoff;
  for (Job* job : jobs) Insert(*job);
}

AdmissionTime WorkQueue::FindAdmissionCutoff(double rate_share, TimePoint now, Duration slack) const {
  std::vector<Job*> jobs = ListReservedJobs();
  std::erase_if(jobs, [](const Job* job) { return job->priority.work_class != WorkClass::kScheduled; });
  std::vector<Job*> candidates = jobs;
  std::ranges::sort(jobs, {}, [](const Job* job) { return job->priority; });
  std::ranges::sort(candidates, {}, [](const Job* job) { return job->priority.admission_time; });
  const auto first_shed = std::ranges::partition_point(candidates, [&](const Job* newest) {
    double byte_count = 0;
    return std::ranges::all_of(jobs, [&](const Job* job) {
      if (job->priority.admission_time > newest->priority.admission_time) return true;
      byte_count += static_cast<double>(job->remaining_bytes);
      return byte_count <=
             rate_share * bytes_per_second_ * ToSeconds(std::max(job->priority.deadline - now - slack, kShortWait));
    });
  });
  return first_shed == candidates.end() ? kNoCutoff : (*first_shed)->priority.admission_time - 1;
}

WorkQueue::Job* WorkQueue::SelectJob(TimePoint now, bool includes_background) const {
  Job* const startup = GetFirstJob(WorkClass::kStartup);
  if (slack_use_ == SlackUse::kOverdueStartup && startup != nullptr &&
      now - startup->priority.deadline > kOverdueStartupWait && HasSlack(slack_guard_ / 2, 0s, now)) {
    return startup;
  }
  Job* preferred =
      includes_background && rebuild_bytes_.GetBalance(now) > 0 ? GetFirstJob(WorkClass::kRebuild) : nullptr;
  if (preferred == nullptr) preferred = startup;
  if (preferred == nullptr && slack_use_ >= SlackUse::kDeferred) preferred = GetFirstJob(WorkClass::kDeferred);
  if (preferred != nullptr && HasSlack(slack_guard_, 0s, now)) return preferred;
  const size_t class_count = includes_background ? queues_.size() : std::to_underlying(WorkClass::kRebuild);
  for (const ClassQueue& queue : std::span(queues_).first(class_count)) {
    if (!queue.jobs.empty()) return queue.jobs.begin()->second;
  }
  return nullptr;
}

void WorkQueue::RecordService(const Job& job, size_t byte_count, TimePoint now) {
  // Idle capacity is free, so that using it does not delay the reserved share later.
  if (job.priority.work_class == WorkClass::kRebuild && rebuild_bytes_.GetBalance(now) > 0) {
    rebuild_bytes_.Consume(static_cast<double>(byte_count), now);
  }
}

Duration WorkQueue::GetBacklog(const Priority& priority) const {
  const WorkClass work_class = GetEffectiveClass(priority);
  int64_t byte_count = GetQueue(work_class).byte_count;
  if (work_class == WorkClass::kScheduled) {
    for (auto bin = scheduled_bytes_.upper_bound(priority.deadline); bin != scheduled_bytes_.end(); ++bin) {
      byte_count -= bin->second;
    }
  }
  return FromSeconds(static_cast<double>(byte_count) / bytes_per_second_);
}

bool WorkQueue::HasBacklogBefore(const Priority& priority, Duration backlog) const {
  if (GetEffectiveClass(priority) != WorkClass::kStartup) return GetBacklog(priority) >= backlog;
  double byte_count = 0;
  for (const auto& [key, job] : GetQueue(WorkClass::kStartup).jobs) {
    if (job->priority.deadline > priority.deadline) break;
    byte_count += static_cast<double>(job->remaining_bytes);
    if (byte_count >= ToSeconds(backlog) * bytes_per_second_) return true;
  }
  return false;
}

bool WorkQueue::IsBehindSchedule(Duration slack, TimePoint now) const { return !HasSlack(slack, kShortWait, now); }

WorkClass WorkQueue::GetEffectiveClass(const Priority& priority) const {
  return priority.admission_time > cutoff_ ? std::max(priority.work_class, WorkClass::kDeferred) : priority.work_class;
}

WorkQueue::JobKey WorkQueue::GetKey(const Job& job) const {
  const bool is_deferred = GetEffectiveClass(job.priority) == WorkClass::kDeferred;
  return {is_deferred ? job.priority.admission_time : 0, job.priority.deadline, job.sequence};
}

const WorkQueue::ClassQueue& WorkQueue::GetQueue(WorkClass work_class) const {
  return queues_[std::to_underlying(work_class)];
}

WorkQueue::ClassQueue& WorkQueue::GetQueue(const Job& job) {
  return queues_[std::to_underlying(GetEffectiveClass(job.priority))];
}

WorkQueue::Job* WorkQueue::GetFirstJob(WorkClass work_class) const {
  const auto& jobs = GetQueue(work_class).jobs;
  return jobs.empty() ? nullptr : jobs.begin()->second;
}

std::vector<WorkQueue::Job*> WorkQueue::ListReservedJobs() const {
  std::vector<Job*> jobs;
  for (const WorkClass work_class : {WorkClass::kScheduled, WorkClass::kStartup, WorkClass::kDeferred}) {
    for (const auto& [key, job] : GetQueue(work_class).jobs) jobs.push_back(job);
  }
  return jobs;
}

bool WorkQueue::HasSlack(Duration slack, Duration min_wait, TimePoint now) const {
  double backlog_bytes = 0;
  for (const auto& [deadline, byte_count] : scheduled_bytes_) {
    backlog_bytes += static_cast<double>(byte_count);
    if (backlog_bytes > ToSeconds(std::max(deadline - now - slack, min_wait)) * bytes_per_second_) return false;
  }
  return true;
}

void WorkQueue::CountBytes(const Job& job, int64_t byte_count) {
  GetQueue(job).byte_count += byte_count;
  if (GetEffectiveClass(job.priority) != WorkClass::kScheduled) return;
  const TimePoint deadline = job.priority.deadline;
  const auto bin = scheduled_bytes_.try_emplace(deadline - (deadline.time_since_epoch() % kBinDuration)).first;
  bin->second += byte_count;
  if (bin->second == 0) scheduled_bytes_.erase(bin);
}

}  // namespace stripecast
