#include "cli/worker/worker.h"

#include <spdlog/spdlog.h>

#include "cli/session/client_session.h"
#include "cli/worker/ingest_process.h"
#include "cli/worker/webhook.h"

namespace stripecast {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kCallTimeout = 5s;

// Returns whether the head-end has answered that the lease or its job does not exist any more.
bool IsLeaseLost(const Result<Json>& response) {
  return !response &&
         (response.error().code == ErrorCode::kFailedPrecondition || response.error().code == ErrorCode::kNotFound);
}

class Worker {
 public:
  explicit Worker(const WorkerConfig& config) : config_(config), session_(config.client, Role::kIngest) {}

  void Run() {
    try {
      while (true) RunNextTask();
    } catch (const InterruptedError&) {
      if (job_id_.empty()) return;
      if (ingest_) result_ = ingest_->StopChild();
      std::ignore = ReleaseLease();
    }
  }

 private:
  void RunNextTask() {
    // The id stays after a failed call, whose repetition then returns the job that it may have claimed.
    if (lease_id_ == 0) lease_id_ = session_.GetHeadends().GenerateRequestId() | 1;
    const Result<Json> claim = CallLeaseApi("/v1/job-leases", {{"lease_s", config_.lease_s}});
    if (!claim || !claim->contains("job")) return session_.Sleep(kPollInterval);
    const Json& job = claim->at("job");
    const Json& request = claim->at("request");
    const bool is_ingest = job.at("state") == "running";
    job_id_ = job.at("job_id");
    result_ = AttemptResult::MakeStop();
    try {
      result_ =
          is_ingest ? RunIngest(job, request) : SendWebhook(config_, request.at("webhook_url"), SerializeJson(job));
    } catch (const InterruptedError&) {
      throw;
    } catch (const std::system_error& error) {
      result_ = AttemptResult::MakeFailure(error.what(), /*is_temporary=*/true);
    } catch (const std::exception& error) {
      result_ = AttemptResult::MakeFailure(error.what(), /*is_temporary=*/false);
    }
    spdlog::info("job {}: the {} has {}", job_id_, is_ingest ? "ingest" : "webhook", result_.outcome);
    while (!ReleaseLease()) session_.Sleep(kPollInterval);
    ingest_.reset();
    job_id_.clear();
    lease_id_ = 0;
  }

  // The ingest continues while no head-end answers: its lease can be renewed until another worker claims the job.
  AttemptResult RunIngest(const Json& claimed_job, const Json& request) {
    if (const std::string url = request.at("webhook_url"); !url.empty()) CheckWebhook(config_, url);
    IngestProcess& ingest = ingest_.emplace(config_, claimed_job, request, session_.GetToken(), lease_id_);
    while (true) {
      if (std::optional<AttemptResult> result = ingest.PollResult()) return *result;
      const Result<Json> job =
          CallLeaseApi(fmt::format("/v1/job-leases/{}/renew", job_id_),
                       {{"lease_s", config_.lease_s}, {"stage", ingest.stage()}, {"progress", ingest.progress()}});
      if (IsLeaseLost(job) || (job && job->value("is_cancel_requested", false))) return ingest.StopChild();
      session_.Sleep(kPollInterval);
    }
  }

  // Returns false if the call must be repeated.
  bool ReleaseLease() {
    const Result<Json> job = CallLeaseApi(fmt::format("/v1/job-leases/{}/release", job_id_),
                                          {{"outcome", result_.outcome}, {"error", result_.error.substr(0, 4096)}});
    return job || IsLeaseLost(job);
  }

  Result<Json> CallLeaseApi(std::string target, Json body) {
    session_.ReloadToken();
    body["lease_id"] = lease_id_;
    if (ingest_) body["warnings"] = ingest_->warnings();
    Result<Json> response = session_.TryCallApi(
        {.method = "POST", .target = std::move(target), .body = std::move(body), .timeout = kCallTimeout});
    const std::string error = response ? "" : response.error().message;
    if (std::exchange(last_error_, error) != error && !response) spdlog::warn("{}", error);
    return response;
  }

  const WorkerConfig& config_;
  ClientSession session_;
  uint64_t lease_id_ = 0;
  std::string job_id_;  // Empty without a lease.
  std::optional<IngestProcess> ingest_;
  AttemptResult result_;
  std::string last_error_;
};

}  // namespace

void RunWorker(const WorkerConfig& config) {
  spdlog::set_level(std::min(spdlog::get_level(), spdlog::level::info));
  Worker(config).Run();
}

}  // namespace stripecast
