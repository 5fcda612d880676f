#include "cli/worker/ingest_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/exceptions.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

// Shorter than the 10 s after which `cluster down` kills the worker.
constexpr Duration kStopTimeout = 4s;

std::vector<std::string> MakeArguments(const WorkerConfig& config, const Json& job, const Json& request,
                                       uint64_t lease_id) {
  std::vector<std::string> arguments = {"/proc/self/exe", "--tls=" + config.client.tls.mode};
  for (const std::string& url : config.client.headends) arguments.push_back("--headend=" + url);
  if (!config.client.tls.ca_file.empty()) arguments.push_back("--ca-file=" + config.client.tls.ca_file);
  arguments.insert(arguments.end(), {"ingest", fmt::format("--worker-pid={}", getpid()),
                                     fmt::format("--publish-query=?job_id={}&lease_id={}",
                                                 job.at("job_id").get<std::string>(), lease_id),
                                     "--published-version=" + job.at("published_version").dump(),
                                     "--title=" + request.at("title").get<std::string>()});
  for (const std::string& host : config.allowed_hosts) arguments.push_back("--allowed-host=" + host);
  for (const std::string flag : {"encode", "thumbnails", "replace"}) {
    if (request.at(flag).get<bool>()) arguments.push_back("--" + flag);
  }
  if (request.at("encode").get<bool>() && !config.profile_file.empty())
    arguments.push_back("--profile=" + config.profile_file);
  // The head-end has checked that each is a URL, so none is an option or a local path.
  for (const Json& source : request.at("sources")) {
    arguments.push_back(source.get<std::string>());
    if (arguments.back().starts_with("s3://") && config.s3.endpoint.empty())
      ThrowError("cannot read {}: the worker's configuration has no s3.endpoint", arguments.back());
  }
  return arguments;
}

}  // namespace

IngestProcess::TemporaryDirectory::TemporaryDirectory()
    : path(std::filesystem::temp_directory_path() / "stripecast-job-XXXXXX") {
  if (mkdtemp(path.data()) == nullptr) ThrowSystemError("cannot create {}; set TMPDIR to another directory", path);
}

IngestProcess::TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

IngestProcess::IngestProcess(const WorkerConfig& config, const Json& job, const Json& request, const std::string& token,
                             uint64_t lease_id) {
  const std::string events_path = directory_.path + "/events";
  const FileDescriptor output(events_path, O_WRONLY | O_CREAT, kSecretFileMode);
  events_.open(events_path);
  // Empty values hide the worker's own variables, so that only its configuration gives access to S3.
  const std::map<std::string, std::string> variables = {{"STRIPECAST_TOKEN", token},
                                                        {"TMPDIR", directory_.path},
                                                        {"AWS_ENDPOINT_URL", config.s3.endpoint},
                                                        {"AWS_REGION", config.s3.region},
                                                        {"AWS_ACCESS_KEY_ID", config.s3.access_key_id},
                                                        {"AWS_SECRET_ACCESS_KEY", config.s3.secret_access_key},
                                                        {"AWS_SESSION_TOKEN", config.s3.session_token},
                                                        {"AWS_CA_BUNDLE", config.s3.ca_file}};
  child_.emplace(MakeArguments(config, job, request, lease_id), variables, output.get());
}

std::optional<AttemptResult> IngestProcess::PollResult() {
  if (result_ || !child_) return result_;
  const Result<bool> has_succeeded = CatchError([&child = *child_] { return child.PollSuccess(); });
  ReadEvents();
  if (!has_succeeded) {
    result_ = reported_failure_.value_or(
        AttemptResult::MakeFailure("cannot ingest: " + has_succeeded.error().message, /*is_temporary=*/true));
  } else if (*has_succeeded) {
    result_ = AttemptResult::MakeSuccess();
  }
  return result_;
}

AttemptResult IngestProcess::StopChild() {
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  if (child_) child_->SendSignal(SIGTERM);
  std::optional<AttemptResult> result;
  while (!(result = PollResult())) {
    if (child_ && std::chrono::steady_clock::now() > deadline) child_->SendSignal(SIGKILL);
    std::this_thread::sleep_for(20ms);
  }
  return result->error.empty() ? *result : AttemptResult::MakeStop();
}

void IngestProcess::ReadEvents() {
  events_.clear();
  for (std::string text; std::getline(events_, text);) {
    partial_line_ += text;
    if (events_.eof()) return;
    const Json event = Json::parse(std::exchange(partial_line_, ""), nullptr, /*allow_exceptions=*/false);
    if (!event.is_object()) continue;
    stage_ = event.value("stage", stage_);
    progress_ = event.value("progress", progress_);
    warnings_ = event.value("warnings", warnings_);
    if (event.contains("error"))
      reported_failure_ = AttemptResult::MakeFailure(event.value("error", ""), event.value("is_temporary", false));
  }
}

}  // namespace stripecast
