// The record of an ingest job, and its transitions. See docs/ingest-jobs.md.
#pragma once

#include <span>

#include "protocol/api_error.h"

namespace stripecast {

enum class JobState : uint8_t { kQueued, kRunning, kSucceeded, kFailed, kCancelled };
enum class WebhookState : uint8_t { kNone, kPending, kDelivered, kFailed };
// How a worker's attempt at an ingest or at a webhook has ended.
enum class AttemptOutcome : uint8_t { kSucceeded, kFailed, kFailedTemporarily, kStopped };

// NOLINTBEGIN: the macros' code.
NLOHMANN_JSON_SERIALIZE_ENUM(JobState, {{JobState::kQueued, "queued"},
                                        {JobState::kRunning, "running"},
                                        {JobState::kSucceeded, "succeeded"},
                                        {JobState::kFailed, "failed"},
                                        {JobState::kCancelled, "cancelled"}})
NLOHMANN_JSON_SERIALIZE_ENUM(WebhookState, {{WebhookState::kNone, "none"},
                                            {WebhookState::kPending, "pending"},
                                            {WebhookState::kDelivered, "delivered"},
                                            {WebhookState::kFailed, "failed"}})
// NOLINTEND

struct JobRequest {
  bool operator==(const JobRequest&) const = default;

  std::string title;
  std::vector<std::string> sources;
  bool encode = false;
  bool thumbnails = false;
  bool replace = false;
  std::string webhook_url;
  uint32_t max_attempts = 3;
};

// A job has two tasks, its ingest and then its webhook. Workers lease and retry both in the same way. The names of the
// fields are part of the stored format.
struct Job {
  [[nodiscard]] bool HasEnded() const { return state != JobState::kQueued && state != JobState::kRunning; }
  [[nodiscard]] bool HasTask() const { return !HasEnded() || webhook_state == WebhookState::kPending; }

  std::string job_id;
  JobRequest request;
  int64_t sequence_number = 0;  // Rises in the order of creation.
  int64_t created_unix_s = 0;
  int64_t ended_unix_s = 0;
  JobState state = JobState::kQueued;
  bool is_cancel_requested = false;
  std::string stage;
  double progress = 0;  // Of the stage, from 0 to 1.
  uint32_t attempt_count = 0;
  std::string error;  // Of the last failed attempt.
  // These three are written in the catalog's transaction, so the job cannot disagree with the catalog.
  uint64_t published_version = 0;     // Of the title; 0 while the job has changed nothing.
  uint32_t published_attempt = 0;     // The attempt_count at the first publication.
  bool has_published_all = false;     // Also the thumbnails, if the request has them.
  std::vector<std::string> warnings;  // What the ingest has left out or removed.
  WebhookState webhook_state = WebhookState::kNone;
  uint32_t webhook_attempt_count = 0;
  std::string webhook_error;
  uint64_t lease_id = 0;         // 0 while no worker has the task.
  int64_t claimable_unix_s = 0;  // The end of the lease, or of the delay before a retry.
};

// NOLINTBEGIN
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobRequest, title, sources, encode, thumbnails, replace, webhook_url,
                                                max_attempts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Job, job_id, request, sequence_number, created_unix_s, ended_unix_s,
                                                state, is_cancel_requested, stage, progress, attempt_count, error,
                                                webhook_state, webhook_attempt_count, webhook_error, lease_id,
                                                claimable_unix_s, published_version, published_attempt,
                                                has_published_all, warnings)
// NOLINTEND

// Parses and validates the body of POST /v1/jobs.
Result<JobRequest> ParseJobRequest(const Json& body);
Result<AttemptOutcome> ParseAttemptOutcome(std::string_view text);

// Returns the job as the API and the webhook show it. Its URLs have neither query nor password.
Json DescribeJob(const Job& job);

// Returns the index of the job whose task a worker should get: the one that has `lease_id` already, or else the oldest
// ingest, unless a webhook has its first attempt or was due before that ingest was queued. The ingests of one title run
// in order. `jobs` must be sorted by sequence number.
std::optional<size_t> ChooseJob(std::span<const Job> jobs, uint64_t lease_id, int64_t now_unix_s);

// Starts an attempt at the task of a job that ChooseJob has returned. If another worker's lease has expired, it only
// records that failure.
void ClaimJob(Job& job, uint64_t lease_id, uint32_t lease_s, int64_t now_unix_s);
// Fails with kPermissionDenied if the job is cancelled or has another lease.
Result<> AuthorizePublication(const Job& job, uint64_t lease_id);
// Records that the running attempt publishes `version`. Later attempts then only complete that version, so they undo no
// later change of the title.
void RecordPublication(Job& job, uint64_t version, bool has_thumbnails);
// Records the warnings that the running attempt has had so far.
void RecordWarnings(Job& job, std::span<const std::string> warnings);
// Ends the attempt of the worker that has the lease. kStopped does not count as an attempt, and one that publishes
// and then fails temporarily is never the last.
void EndAttempt(Job& job, AttemptOutcome outcome, const std::string& error, int64_t now_unix_s);
// A running job ends when its worker has stopped the ingest, or its lease has expired. A job that has published all
// can no longer be cancelled.
void CancelJob(Job& job, int64_t now_unix_s);

}  // namespace stripecast
