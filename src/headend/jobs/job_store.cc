#include "headend/jobs/job_store.h"

#include "base/exceptions.h"

namespace stripecast {
namespace {

constexpr const char* kPrefix = "jobs/";
constexpr const char* kActivePrefix = "jobs/active/";
constexpr const char* kFinishedPrefix = "jobs/finished/";
// Each creation writes it, so that two head-ends cannot exceed kMaxJobCount together.
constexpr const char* kCreationKey = "jobs/creation";
constexpr int kMaxConflictCount = 50;

std::string MakeKey(const Job& job) { return (job.HasTask() ? kActivePrefix : kFinishedPrefix) + job.job_id; }

bool IsExpired(const Job& job, int64_t now_unix_s) {
  return !job.HasTask() && job.ended_unix_s + JobStore::kRetentionSeconds <= now_unix_s;
}

std::unexpected<Error> MakeConflictError() {
  return MakeError(ErrorCode::kUnavailable, "{} writes of a job have conflicted with others; retry", kMaxConflictCount);
}

}  // namespace

Task<Job> JobStore::AddJob(std::string job_id, JobRequest request, int64_t now_unix_s) {
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    const auto snapshot = co_await ReadJobs(kPrefix);
    if (!snapshot) co_return ForwardError(snapshot);
    Job job{.job_id = job_id, .request = request, .created_unix_s = now_unix_s};
    Transaction transaction;
    size_t job_count = snapshot->jobs.size();
    for (const Job& other : snapshot->jobs) {
      const bool is_expired = IsExpired(other, now_unix_s);
      if (other.job_id == job_id && !is_expired) {
        if (other.request == request) co_return other;
        co_return MakeError(ErrorCode::kAlreadyExists, "job {} has this \"request_id\" and other fields", job_id);
      }
      job.sequence_number = other.sequence_number + 1;
      const bool is_dropped = (is_expired && transaction.mutations.size() < kMaxTransactionOperations / 2) ||
                              (job_count >= kMaxJobCount && !other.HasTask()) || other.job_id == job_id;
      if (!is_dropped) continue;
      transaction.mutations.push_back({.key = MakeKey(other)});
      --job_count;
    }
    if (job_count >= kMaxJobCount) {
      co_return MakeError(ErrorCode::kResourceExhausted,
                          "cannot queue the job: {} jobs are unfinished; retry later, or add workers", job_count);
    }
    transaction.conditions.push_back({kCreationKey, snapshot->creation_revision});
    transaction.mutations.push_back({.key = kCreationKey, .value = job_id});
    transaction.mutations.push_back({.key = MakeKey(job), .value = SerializeJson(job)});
    const auto is_committed = co_await CommitTransaction(transaction);
    if (!is_committed) co_return ForwardError(is_committed);
    if (*is_committed) co_return job;
  }
  co_return MakeConflictError();
}

Task<std::vector<Job>> JobStore::ListJobs(int64_t now_unix_s) {
  auto snapshot = co_await ReadJobs(kPrefix);
  if (!snapshot) co_return ForwardError(snapshot);
  std::erase_if(snapshot->jobs, [now_unix_s](const Job& job) { return IsExpired(job, now_unix_s); });
  co_return std::move(snapshot->jobs);
}

Task<JobStore::StoredJob> JobStore::ReadJob(std::string job_id, int64_t now_unix_s) {
  const std::string active_key = kActivePrefix + job_id;
  const std::string finished_key = kFinishedPrefix + job_id;
  // A job moves only from the first key to the second, so this order of reads cannot miss it.
  auto snapshot = co_await ReadJobs(active_key);
  if (snapshot && snapshot->jobs.empty()) snapshot = co_await ReadJobs(finished_key);
  if (!snapshot) co_return ForwardError(snapshot);
  if (snapshot->jobs.empty() || snapshot->jobs[0].job_id != job_id || IsExpired(snapshot->jobs[0], now_unix_s))
    co_return MakeError(ErrorCode::kNotFound, "job {} does not exist, or has expired", job_id);
  co_return StoredJob{std::move(snapshot->jobs[0]), snapshot->revisions[0]};
}

Transaction JobStore::MakeReplacement(const StoredJob& previous, const Job& job) {
  Transaction transaction;
  transaction.conditions.push_back({MakeKey(previous.job), previous.revision});
  transaction.mutations.push_back({.key = MakeKey(job), .value = SerializeJson(job)});
  if (MakeKey(previous.job) != MakeKey(job)) transaction.mutations.push_back({.key = MakeKey(previous.job)});
  return transaction;
}

Task<Job> JobStore::UpdateJob(std::string job_id, JobEdit edit, int64_t now_unix_s) {
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    const auto previous = co_await ReadJob(job_id, now_unix_s);
    if (!previous) co_return ForwardError(previous);
    Job job = previous->job;
    if (const Result<> edited = edit(job); !edited) co_return ForwardError(edited);
    const auto is_committed = co_await ReplaceJob(*previous, job);
    if (!is_committed) co_return ForwardError(is_committed);
    if (*is_committed) co_return job;
  }
  co_return MakeConflictError();
}

Task<std::optional<Job>> JobStore::ClaimNextJob(uint64_t lease_id, uint32_t lease_s, int64_t now_unix_s) {
  for (int write_count = 0; write_count < kMaxConflictCount; ++write_count) {
    const auto snapshot = co_await ReadJobs(kActivePrefix);
    if (!snapshot) co_return ForwardError(snapshot);
    const std::optional<size_t> index = ChooseJob(snapshot->jobs, lease_id, now_unix_s);
    if (!index) break;
    const StoredJob previous{snapshot->jobs[*index], snapshot->revisions[*index]};
    Job job = previous.job;
    ClaimJob(job, lease_id, lease_s, now_unix_s);
    const auto is_committed = co_await ReplaceJob(previous, job);
    if (!is_committed) co_return ForwardError(is_committed);
    if (*is_committed && job.lease_id == lease_id) co_return std::optional(job);
  }
  co_return std::optional<Job>();
}

Task<JobStore::Snapshot> JobStore::ReadJobs(std::string prefix) {
  const RangeRequest request = MakePrefixRange(prefix);
  const auto range = co_await CallAsync<RangeResult>(&KeyValueStore::ReadAllPages, store_, request);
  if (!range) co_return MakeError(ErrorCode::kUnavailable, "cannot read the jobs: {}", range.error().message);
  Snapshot snapshot;
  std::vector<std::pair<Job, Revision>> entries;
  for (const KeyValue& entry : range->entries) {
    if (entry.key == kCreationKey) {
      snapshot.creation_revision = entry.revision;
      continue;
    }
    Result<Job> job = CatchError([&entry] { return Json::parse(entry.value).get<Job>(); });
    if (!job) co_return MakeError(ErrorCode::kDataLoss, "cannot parse etcd's {}: {}", entry.key, job.error().message);
    entries.emplace_back(std::move(*job), entry.revision);
  }
  std::ranges::sort(entries, {}, [](const auto& entry) { return entry.first.sequence_number; });
  for (auto& [job, revision] : entries) {
    snapshot.jobs.push_back(std::move(job));
    snapshot.revisions.push_back(revision);
  }
  co_return snapshot;
}

Task<bool> JobStore::ReplaceJob(StoredJob previous, Job job) {
  if (SerializeJson(job) == SerializeJson(previous.job)) co_return true;
  const Transaction transaction = MakeReplacement(previous, job);
  co_return co_await CommitTransaction(transaction);
}

Task<bool> JobStore::CommitTransaction(Transaction transaction) {
  const auto revision = co_await CallAsync<Revision>(&KeyValueStore::Commit, store_, transaction);
  if (!revision && revision.error().code != ErrorCode::kFailedPrecondition) co_return ForwardError(revision);
  co_return revision.has_value();
}

}  // namespace stripecast
