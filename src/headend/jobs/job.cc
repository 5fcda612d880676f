#include "headend/jobs/job.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <map>
#include <set>

#include "base/quote.h"
#include "io/http/lenient_url.h"
#include "protocol/json_fields.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr size_t kMaxSourceCount = 32;
constexpr size_t kMaxRequestSize = 8192;
constexpr size_t kMaxErrorSize = 1000;
constexpr uint32_t kMaxAttemptCount = 10;
constexpr uint32_t kMaxWebhookAttemptCount = 10;
constexpr int64_t kFirstRetryDelaySeconds = 4;
constexpr size_t kMaxWarningCount = 16;
constexpr size_t kMaxWarningSize = 500;
constexpr const char* kOverflowWarning = "the worker's log has further warnings";
constexpr const char* kMissingReportWarning =
    "the ingest has not reported its warnings; compare `stripecast tracks list` with the sources";
// A worker does not renew its lease during the 10 s for which it waits for the receiver.
constexpr uint32_t kMinWebhookLeaseSeconds = 15;
constexpr std::string_view kS3Prefix = "s3://";

bool IsHttpUrl(const std::string& text) {
  return (text.starts_with("http://") || text.starts_with("https://")) && ParseLenientUrl(text);
}

// `ingest` names a source by its decoded path, and takes any argument without these schemes for a local file.
bool IsSourceUrl(const std::string& text) {
  if (!text.starts_with(kS3Prefix) && !IsHttpUrl(text)) return false;
  const std::string path = text.starts_with(kS3Prefix) ? text : ParseLenientUrl(text)->path;
  const std::vector<std::string> segments = absl::StrSplit(path, '/');
  return std::ranges::count(segments, "..") == 0 && std::ranges::none_of(path, absl::ascii_iscntrl);
}

// Returns the index of the "@" in s3://KEY:SECRET@BUCKET/OBJECT. The secret may contain "/", but a bucket no ":".
std::optional<size_t> FindS3CredentialsEnd(const std::string& text) {
  if (!text.starts_with(kS3Prefix)) return std::nullopt;
  const size_t separator_index = text.find_first_of(":@/", kS3Prefix.size());
  const size_t end_index = text.find('@', separator_index);
  return end_index == std::string::npos || text[separator_index] == '/' ? std::nullopt : std::optional(end_index);
}

std::string RedactUrl(const std::string& text) {
  if (const auto end_index = FindS3CredentialsEnd(text)) return std::string(kS3Prefix) + text.substr(*end_index + 1);
  if (!IsHttpUrl(text)) return text;
  const UrlParts url = *ParseLenientUrl(text);
  return fmt::format("{}://{}{}", url.scheme, url.host_and_port, url.encoded_path);
}

void EndJob(Job& job, JobState state, int64_t now_unix_s) {
  job.state = state;
  job.ended_unix_s = now_unix_s;
  job.claimable_unix_s = 0;
  if (!job.request.webhook_url.empty()) job.webhook_state = WebhookState::kPending;
  if (state == JobState::kSucceeded) job.progress = 1;
}

}  // namespace

Result<JobRequest> ParseJobRequest(const Json& body) {
  JobRequest request;
  Result<> status;
  const auto read_field = [&]<typename Field>(const char* key, Field& field, bool is_required = false) {
    Result<Field> value = GetJsonField<Field>(body, key, is_required ? std::nullopt : std::optional(field));
    if (value) field = std::move(*value);
    if (!value && status) status = ForwardError(value);
  };
  read_field("title", request.title, /*is_required=*/true);
  read_field("sources", request.sources, /*is_required=*/true);
  read_field("encode", request.encode);
  read_field("thumbnails", request.thumbnails);
  read_field("replace", request.replace);
  read_field("webhook_url", request.webhook_url);
  read_field("max_attempts", request.max_attempts);
  if (status) status = ValidateTitleName(request.title);
  if (!status) return ForwardError(status);

  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  if (const size_t size = SerializeJson(body).size(); size > kMaxRequestSize)
    return MakeError(kCode, "the job has {} bytes; the limit is {}", size, kMaxRequestSize);
  if (request.sources.empty() || request.sources.size() > kMaxSourceCount)
    return MakeError(kCode, "the field \"sources\" has {} URLs; expected 1 to {}", request.sources.size(),
                     kMaxSourceCount);
  if (const auto source = std::ranges::find_if_not(request.sources, IsSourceUrl); source != request.sources.end()) {
    return MakeError(kCode, R"(sources[{}] must be a valid https://, http:// or s3:// URL without ".." in its path)",
                     source - request.sources.begin());
  }
  if (std::ranges::any_of(request.sources,
                          [](const std::string& url) { return FindS3CredentialsEnd(url).has_value(); }))
    return MakeError(kCode, "an s3:// URL in \"sources\" has credentials; put them in the worker's configuration");
  if (!request.webhook_url.empty() && !IsHttpUrl(request.webhook_url))
    return MakeError(kCode, "the field \"webhook_url\" must be a valid https:// or http:// URL");
  if (request.max_attempts == 0 || request.max_attempts > kMaxAttemptCount)
    return MakeError(kCode, "the field \"max_attempts\" is {}; expected 1 to {}", request.max_attempts,
                     kMaxAttemptCount);
  return request;
}

Result<AttemptOutcome> ParseAttemptOutcome(std::string_view text) {
  using enum AttemptOutcome;
  if (text == "succeeded") return kSucceeded;
  if (text == "failed") return kFailed;
  if (text == "failed_temporarily") return kFailedTemporarily;
  if (text == "stopped") return kStopped;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the field \"outcome\" is {}; expected succeeded, failed, failed_temporarily or stopped",
                   QuoteText(text.substr(0, 100)));
}

Json DescribeJob(const Job& job) {
  Json description = job;
  for (const char* key : {"request", "sequence_number", "lease_id", "claimable_unix_s", "webhook_attempt_count",
                          "published_attempt", "has_published_all"})
    description.erase(key);
  description["title"] = job.request.title;
  std::map<std::string, std::string> redacted_urls;
  for (const std::string& source : job.request.sources)
    description["sources"].push_back(redacted_urls[source] = RedactUrl(source));
  description["error"] = absl::StrReplaceAll(job.error, redacted_urls);
  return description;
}

std::optional<size_t> ChooseJob(std::span<const Job> jobs, uint64_t lease_id, int64_t now_unix_s) {
  std::optional<size_t> webhook_index;
  std::optional<size_t> ingest_index;
  std::set<std::string> earlier_titles;
  for (size_t index = 0; index < jobs.size(); ++index) {
    const Job& job = jobs[index];
    if (job.lease_id == lease_id) return index;
    if (!job.HasTask() || (!job.HasEnded() && !earlier_titles.insert(NormalizeTitleName(job.request.title)).second))
      continue;
    std::optional<size_t>& chosen_index = job.HasEnded() ? webhook_index : ingest_index;
    if (job.claimable_unix_s > now_unix_s) continue;
    if (!chosen_index || (job.HasEnded() && job.claimable_unix_s < jobs[*chosen_index].claimable_unix_s))
      chosen_index = index;
  }
  if (!webhook_index || !ingest_index) return webhook_index ? webhook_index : ingest_index;
  // Each attempt at a silent receiver occupies a worker for its timeout, so retries must not precede all ingests.
  return jobs[*webhook_index].claimable_unix_s < jobs[*ingest_index].created_unix_s ? webhook_index : ingest_index;
}

void ClaimJob(Job& job, uint64_t lease_id, uint32_t lease_s, int64_t now_unix_s) {
  if (job.lease_id == lease_id) return;
  if (job.lease_id != 0)
    return EndAttempt(job, AttemptOutcome::kFailedTemporarily, "the worker's lease has expired", now_unix_s);
  job.lease_id = lease_id;
  job.claimable_unix_s = now_unix_s + (job.HasEnded() ? std::max(lease_s, kMinWebhookLeaseSeconds) : lease_s);
  ++(job.HasEnded() ? job.webhook_attempt_count : job.attempt_count);
  if (!job.HasEnded()) job.state = JobState::kRunning;
}

Result<> AuthorizePublication(const Job& job, uint64_t lease_id) {
  if (job.is_cancel_requested) return MakeError(ErrorCode::kPermissionDenied, "job {} is cancelled", job.job_id);
  if (job.state != JobState::kRunning || job.lease_id != lease_id)
    return MakeError(ErrorCode::kPermissionDenied, "the lease {} of job {} has ended", lease_id, job.job_id);
  return {};
}

void RecordPublication(Job& job, uint64_t version, bool has_thumbnails) {
  if (job.published_version == 0) {
    job.published_attempt = job.attempt_count;
    job.warnings = {kMissingReportWarning};
  }
  job.published_version = version;
  job.has_published_all = has_thumbnails || !job.request.thumbnails;
}

void RecordWarnings(Job& job, std::span<const std::string> warnings) {
  // Only the attempt that has read the sources knows what it has left out.
  if (job.published_version == 0 || job.published_attempt == job.attempt_count) job.warnings.clear();
  for (const std::string& warning : warnings) {
    std::string text = job.warnings.size() < kMaxWarningCount ? warning.substr(0, kMaxWarningSize) : kOverflowWarning;
    if (std::ranges::count(job.warnings, text) == 0) job.warnings.push_back(std::move(text));
  }
}

void EndAttempt(Job& job, AttemptOutcome outcome, const std::string& error, int64_t now_unix_s) {
  const bool is_webhook = job.HasEnded();
  const bool has_succeeded = outcome == AttemptOutcome::kSucceeded;
  uint32_t& attempt_count = is_webhook ? job.webhook_attempt_count : job.attempt_count;
  bool is_retried = true;
  job.lease_id = 0;
  if (outcome == AttemptOutcome::kStopped) {
    // The attempt that has published keeps its number, which tells it from later ones.
    if (is_webhook || attempt_count != job.published_attempt) --attempt_count;
    job.claimable_unix_s = 0;
  } else {
    (is_webhook ? job.webhook_error : job.error) = has_succeeded ? "" : error.substr(0, kMaxErrorSize);
    is_retried = outcome == AttemptOutcome::kFailedTemporarily &&
                 attempt_count < (is_webhook ? kMaxWebhookAttemptCount
                                             : std::max(job.request.max_attempts, job.published_attempt + 1));
    job.claimable_unix_s = now_unix_s + (kFirstRetryDelaySeconds << (attempt_count - 1));
  }
  if (is_webhook) {
    if (!is_retried) job.webhook_state = has_succeeded ? WebhookState::kDelivered : WebhookState::kFailed;
  } else if (has_succeeded) {
    EndJob(job, JobState::kSucceeded, now_unix_s);
  } else if (job.is_cancel_requested || !is_retried) {
    EndJob(job, job.is_cancel_requested ? JobState::kCancelled : JobState::kFailed, now_unix_s);
  } else {
    job.state = JobState::kQueued;
    job.stage.clear();
    job.progress = 0;
  }
}

void CancelJob(Job& job, int64_t now_unix_s) {
  if (job.HasEnded() || job.has_published_all) return;
  job.is_cancel_requested = true;
  if (job.lease_id != 0 && job.claimable_unix_s > now_unix_s) return;
  job.lease_id = 0;
  EndJob(job, JobState::kCancelled, now_unix_s);
}

}  // namespace stripecast
