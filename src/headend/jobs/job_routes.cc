#include "headend/jobs/job_routes.h"

#include <absl/strings/ascii.h>

#include "base/sha256.h"

namespace stripecast {
namespace {

constexpr size_t kJobIdLength = 16;
constexpr size_t kMaxStageSize = 32;

Task<> ReplyWithResult(ApiCall call, Task<Json> task) {
  Result<Json> response = co_await task;
  if (response) {
    call.Reply(std::move(*response));
  } else {
    call.Fail(ForwardError(response));
  }
  co_return {};
}

Result<uint64_t> GetLeaseId(const ApiCall& call) {
  Result<uint64_t> lease_id = call.GetField<uint64_t>("lease_id");
  if (lease_id && *lease_id == 0) return MakeError(ErrorCode::kInvalidArgument, "the field \"lease_id\" must not be 0");
  return lease_id;
}

}  // namespace

JobRoutes::JobRoutes(HeadendContext context) : loop_(context.runtime.loop), store_(context.store) {
  const auto add_route = [&](const char* method, const ApiEndpoint& endpoint, auto handler) {
    context.api.AddRoute(method, endpoint, Role::kIngest, [this, handler](const ApiCall& call) {
      calls_.AddTask(ReplyWithResult(call, std::invoke(handler, this, call)));
    });
  };
  context.api.AddRoute(
      "POST",
      {"/v1/jobs",
       {"title", "sources", "encode", "thumbnails", "replace", "webhook_url", "max_attempts", "request_id"}},
      Role::kIngest, [this](const ApiCall& call) {
        creations_.push_back(call);
        if (creations_.size() == 1) calls_.AddTask(DrainCreations());
      });
  add_route("GET", "/v1/jobs", &JobRoutes::ListJobs);
  add_route("GET", "/v1/jobs/{job_id}", &JobRoutes::GetJob);
  add_route("POST", "/v1/jobs/{job_id}/cancel", &JobRoutes::RequestCancellation);
  add_route("POST", {"/v1/job-leases", {"lease_id", "lease_s"}}, &JobRoutes::ClaimLease);
  add_route("POST", {"/v1/job-leases/{job_id}/renew", {"lease_id", "lease_s", "stage", "progress", "warnings"}},
            &JobRoutes::RenewLease);
  add_route("POST", {"/v1/job-leases/{job_id}/release", {"lease_id", "outcome", "error", "warnings"}},
            &JobRoutes::ReleaseLease);
}

Task<> JobRoutes::DrainCreations() {
  for (; !creations_.empty(); creations_.pop_front()) {
    const ApiCall call = creations_.front();
    const Task<> reply = ReplyWithResult(call, CreateJob(call));
    co_await reply;
  }
  co_return {};
}

Task<Json> JobRoutes::CreateJob(ApiCall call) {
  const auto request = ParseJobRequest(call.body());
  if (!request) co_return ForwardError(request);
  const auto request_id = call.GetField<std::string>("request_id", "");
  if (!request_id) co_return ForwardError(request_id);
  if (call.IsAborted()) co_return MakeError(ErrorCode::kUnavailable, "the client has closed its connection");
  std::string job_id = fmt::format("{:016x}", loop_.GenerateRandom());
  if (!request_id->empty()) job_id = ComputeSha256(AsBytes(*request_id)).substr(0, kJobIdLength);
  const auto job = co_await store_.AddJob(job_id, *request, GetUnixSeconds());
  if (!job) co_return ForwardError(job);
  co_return DescribeJob(*job);
}

Task<Json> JobRoutes::ListJobs(ApiCall /*call*/) {
  const auto jobs = co_await store_.ListJobs(GetUnixSeconds());
  if (!jobs) co_return ForwardError(jobs);
  Json response;
  response["jobs"] = Json::array();
  for (const Job& job : *jobs) response["jobs"].push_back(DescribeJob(job));
  co_return response;
}

Task<Json> JobRoutes::GetJob(ApiCall call) {
  return EditJob(std::move(call), [](Job& /*job*/) { return Result<>(); });
}

Task<Json> JobRoutes::RequestCancellation(ApiCall call) {
  return EditJob(std::move(call), [this](Job& job) {
    CancelJob(job, GetUnixSeconds());
    return Result<>();
  });
}

Task<Json> JobRoutes::ClaimLease(ApiCall call) {
  const auto lease_id = GetLeaseId(call);
  if (!lease_id) co_return ForwardError(lease_id);
  const auto lease_s = call.GetField<uint16_t>("lease_s");
  if (!lease_s) co_return ForwardError(lease_s);
  // A poll that has waited for a paused head-end would lease the job to nobody, and cost it an attempt.
  if (call.IsAborted()) co_return MakeError(ErrorCode::kUnavailable, "the client has closed its connection");
  const auto job = co_await store_.ClaimNextJob(*lease_id, *lease_s, GetUnixSeconds());
  if (!job) co_return ForwardError(job);
  Json response = Json::object();
  if (const std::optional<Job>& claimed = *job) {
    response["job"] = DescribeJob(*claimed);
    response["request"] = claimed->request;
  }
  co_return response;
}

Task<Json> JobRoutes::RenewLease(ApiCall call) {
  const auto lease_s = call.GetField<uint16_t>("lease_s");
  if (!lease_s) co_return ForwardError(lease_s);
  const auto stage = call.GetField<std::string>("stage");
  if (!stage) co_return ForwardError(stage);
  const auto progress = call.GetField<double>("progress");
  if (!progress) co_return ForwardError(progress);
  const std::function<void(Job&)> renew_lease = [&](Job& job) {
    job.claimable_unix_s = std::max(job.claimable_unix_s, GetUnixSeconds() + *lease_s);
    job.stage = stage->substr(0, kMaxStageSize);
    job.progress = std::clamp(*progress, 0.0, 1.0);
  };
  co_return co_await EditLeasedJob(call, renew_lease);
}

Task<Json> JobRoutes::ReleaseLease(ApiCall call) {
  const auto outcome = ParseAttemptOutcome(call.GetField<std::string>("outcome").value_or(""));
  if (!outcome) co_return ForwardError(outcome);
  const auto error = call.GetField<std::string>("error", "");
  if (!error) co_return ForwardError(error);
  const std::function<void(Job&)> end_attempt = [&](Job& job) { EndAttempt(job, *outcome, *error, GetUnixSeconds()); };
  co_return co_await EditLeasedJob(call, end_attempt);
}

Task<Json> JobRoutes::EditJob(ApiCall call, JobStore::JobEdit edit) {
  const std::string job_id = call.GetParameter("job_id");
  if (job_id.size() != kJobIdLength || !std::ranges::all_of(job_id, absl::ascii_isxdigit))
    co_return MakeError(ErrorCode::kInvalidArgument, "a job's id must have {} hexadecimal digits", kJobIdLength);
  const auto job = co_await store_.UpdateJob(job_id, edit, GetUnixSeconds());
  if (!job) co_return ForwardError(job);
  co_return DescribeJob(*job);
}

Task<Json> JobRoutes::EditLeasedJob(ApiCall call, std::function<void(Job&)> edit) {
  const auto lease_id = GetLeaseId(call);
  if (!lease_id) co_return ForwardError(lease_id);
  const auto warnings = call.GetField<std::vector<std::string>>("warnings", std::vector<std::string>());
  if (!warnings) co_return ForwardError(warnings);
  const JobStore::JobEdit edit_if_leased = [&](Job& job) -> Result<> {
    if (job.lease_id != *lease_id)
      return MakeError(ErrorCode::kFailedPrecondition, "the lease {} of job {} has ended", *lease_id, job.job_id);
    if (call.body().contains("warnings")) RecordWarnings(job, *warnings);
    edit(job);
    return {};
  };
  co_return co_await EditJob(call, edit_if_leased);
}

int64_t JobRoutes::GetUnixSeconds() const { return loop_.GetWallTime().time_since_epoch() / 1s; }

}  // namespace stripecast
